package recovery

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/test/sim"
)

// rewindPartOfTag restores or reverts some keys of one account. Each transaction writes a receipt, so only two results have
// whole transactions: with the receipts the account returns to the snapshot, and without them it stays as it is.
func (s *scenario) rewindPartOfTag() {
	a, startedAt := sim.DrawItem(s.Cluster, s.accounts), s.GetTime()
	prefix := a.prefix + sim.DrawItem(s.Cluster, []string{"item/", "item/1", "balance", "request/"})
	asOf := sim.DrawItem(s.Cluster, s.pastTimes[max(len(s.pastTimes)-3, 0):])
	arguments, refusals := []string{"revert", "--confirm", sim.ClusterName, "--as-of=" + formatTime(asOf)}, []string{}
	var bounds cut
	var expected prediction
	if len(s.chains) > 0 && s.DrawChance(0.4) {
		chain := sim.DrawItem(s.Cluster, s.chains)
		paths, _ := filepath.Glob(chain.directory + "/*") // The pattern is valid.
		flags := []string{overwriteFlag, deleteExtraKeysFlag}[:s.Random.IntN(3)]
		arguments, asOf = slices.Concat([]string{"restore"}, paths, flags), convertTime(chain.backups[len(chain.backups)-1].SnapshotTime)
		if len(flags) == 0 && len(selectValues(a.getState(), prefix)) > 0 {
			refusals = append(refusals, "not empty")
		}
		bounds = a.findBounds(asOf, asOf+maxRoundDuration)
		expected = s.predictRestoreSplit(a, bounds, prefix, slices.Contains(flags, deleteExtraKeysFlag))
	} else {
		if !s.hasHistory(asOf) {
			refusals = append(refusals, "snapshot_expired", "no replica has the history")
		}
		if bounds = a.findBounds(asOf-maxSnapshotAge, asOf+maxRoundDuration); s.findSnapshotTime(asOf) != 0 {
			bounds = a.findBounds(s.findSnapshotTime(asOf), s.findSnapshotTime(asOf)+maxRoundDuration)
		}
		expected = s.predictRevertSplit(a, bounds, prefix)
	}
	name, result := arguments[0]+" of a part of a tag", s.watchRewind([]*account{a}, s.runCommand)(append(arguments, "--prefix="+prefix)...)
	if containsAny(result.stderr, refusals...) {
		s.checkRefusal(name, result, refusals...)
	} else if !s.checkSplit(name, result, expected) {
		s.counts[name]++
		s.checkPartOfTag(result, a, prefix, bounds, startedAt)
	}
}

func (s *scenario) checkPartOfTag(result commandResult, a *account, prefix string, bounds cut, startedAt time.Duration) {
	actual, expected := s.readAccounts()[a], map[*account]state{}
	keepsExtraKeys := result.arguments[0] == "restore" && !slices.Contains(result.arguments, deleteExtraKeysFlag)
	if !slices.ContainsFunc(a.history[bounds.first:bounds.last+1], func(past revision) bool {
		values := selectValues(past.state, prefix)
		return maps.Equal(values, selectValues(actual, prefix)) || keepsExtraKeys && len(values) == 0
	}) {
		s.Failf("I14: the keys %v equal none of the revisions %v after %s", selectValues(actual, prefix), bounds, result)
	}
	if !maps.Equal(actual.values, a.getState().values) {
		expected[a] = a.history[s.requireCut(result.String(), a, actual, bounds).first].cloneState()
	} else if !maps.Equal(actual.versions, a.getState().versions) {
		expected[a] = a.getState()
	}
	pasts := a.history[bounds.first : bounds.last+1]
	if keepsExtraKeys && slices.ContainsFunc(pasts, func(past revision) bool { return len(selectValues(past.state, prefix)) == 0 }) {
		pasts = append(slices.Clone(pasts), a.history[len(a.history)-1]) // The restore may have left the tag alone.
	}
	if partial := s.predictPartialTransactions(a, pasts, prefix, result.arguments[0] == "restore"); len(partial) > 0 {
		next, isChanged := expected[a]
		if !isChanged {
			next = a.getState()
		}
		next.partlyReverted = partial
		expected[a] = next
	}
	s.checkAccounts(result.String(), startedAt, expected)
}

func selectValues(from state, prefix string) map[string]string {
	values := maps.Clone(from.values)
	maps.DeleteFunc(values, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
	return values
}
