package recovery

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/test/sim"
)

const (
	overwriteFlag       = "--overwrite"
	deleteExtraKeysFlag = "--delete-extra-keys"
	// maxSnapshotAge is the documented limit of how much older than --as-of a snapshot can be.
	maxSnapshotAge = 10 * time.Second
)

// backupChain is a directory with a full backup and its incremental backups.
type backupChain struct {
	directory  string
	clusterID  base.ClusterID
	generation base.Generation
	backups    []backupRecord
	// attemptCount includes the refused backups.
	attemptCount int
}

// backupRecord is the output of `backup` or `restore`.
type backupRecord struct {
	SnapshotTime       time.Time `json:"snapshot_time"`
	ScannedShardCount  int       `json:"scanned_shard_count"`
	path               string
	startedAt, endedAt time.Duration
	// reachableStores are those of the nodes that ran throughout the backup. Each has registered it, and was asked for its base.
	reachableStores []base.StoreID
}

// runBackup adds a backup to chain if the command succeeds. Clients may write meanwhile.
func (s *scenario) runBackup(chain *backupChain, flags ...string) commandResult {
	stopTraffic := func() {}
	if s.DrawChance(0.5) {
		stopTraffic = s.startTraffic()
	}
	record := backupRecord{path: fmt.Sprintf("%s/%02d", chain.directory, chain.attemptCount), startedAt: s.GetTime()}
	chain.attemptCount++
	instances := map[*sim.Process]*node.Node{}
	for _, p := range s.GetNodes() {
		instances[p] = p.GetNode()
	}
	result := s.runWithFaults(append([]string{"backup", record.path}, flags...)...)
	stopTraffic()
	s.waitForCalls()
	if record.endedAt = s.GetTime(); result.exitCode == 0 {
		s.decodeJSON(result.stdout, &record)
		for _, p := range s.GetNodes() {
			if p.IsRunning() && p.GetNode() == instances[p] {
				record.reachableStores = append(record.reachableStores, p.GetNode().GetIdentity().Store)
			}
		}
		chain.backups = append(chain.backups, record)
	}
	return result
}

func (s *scenario) takeFullBackup() {
	current := s.GetTopology()
	chain := &backupChain{directory: fmt.Sprint("./chain-", len(s.chains)), clusterID: current.ClusterID, generation: current.Generation}
	s.requireSuccess(s.runBackup(chain), nil)
	s.chains = append(s.chains, chain)
	s.counts["full backup"]++
}

func (s *scenario) takeIncrementalBackup() {
	sim.DrawItem(s.Cluster, []func(){func() {}, s.runTraffic, s.runTraffic, s.skipTime})()
	chain, current := s.chains[len(s.chains)-1], s.GetTopology()
	previous := chain.backups[len(chain.backups)-1]
	result := s.runBackup(chain, "--incremental-from", previous.path)
	if chain.clusterID != current.ClusterID || chain.generation != current.Generation {
		s.checkRefusal("incremental backup in another generation", result, "take a full backup")
		s.takeFullBackup()
		return
	}
	var record backupRecord
	if s.requireSuccess(result, &record); record.ScannedShardCount > 0 {
		knowsBase := func(store base.StoreID) bool { return slices.Contains(previous.reachableStores, store) }
		if s.hasHistory(convertTime(previous.SnapshotTime)) && slices.ContainsFunc(chain.backups[len(chain.backups)-1].reachableStores, knowsBase) {
			s.Failf("the history since the previous backup is within history_retention, but shards were scanned: %s", result)
		}
		s.counts["incremental backup without history"]++
	}
	s.counts["incremental backup"]++
	s.requireSuccess(s.runCommand("backup", "verify", chain.backups[len(chain.backups)-1].path), nil)
	s.isClusterLost = s.DrawChance(0.15) // The restore then checks the backup.
}

// hasHistory reports whether every shard must be able to read the last snapshot before at.
func (s *scenario) hasHistory(at time.Duration) bool {
	return at >= s.historyStartedAt && s.GetTime()-at < s.Options.Settings.HistoryRetention
}

// drawPrefix returns no prefix, that of several tags, or that of one account.
func (s *scenario) drawPrefix() (prefix string, selected []*account) {
	prefix = sim.DrawItem(s.Cluster, s.accounts).prefix
	prefix = sim.DrawItem(s.Cluster, []string{"", "", prefix[:2], prefix})
	if s.usesLedgers {
		prefix = ""
	}
	return prefix, slices.DeleteFunc(slices.Clone(s.accounts), func(a *account) bool { return !strings.HasPrefix(a.prefix, prefix) })
}

// replaceCluster starts the new, empty cluster at the time of lost, and restores a backup into it.
func (s *scenario) replaceCluster(lost *sim.Cluster) {
	lostAt := lost.GetTime()
	for site := range base.SiteID(base.SiteCount) {
		s.DestroySite(site)
		s.Schedule(lostAt, func() { s.RestoreSite(site) })
	}
	s.RunFor(lostAt)
	s.WaitUntilSettled()
	s.Bank.AdoptLedgers(lost.Bank)
	empty := map[*account]state{}
	for _, a := range s.accounts {
		empty[a] = makeState(nil)
	}
	s.checkAccounts("the start of a new cluster", s.GetTime(), empty)
	s.historyStartedAt = s.GetTime()
	if s.DrawChance(0.5) && !s.usesLedgers {
		s.rewindPartOfTag()
	}
	s.restoreBackup()
}

func (s *scenario) restoreInPlace() {
	flags := []string{overwriteFlag, deleteExtraKeysFlag}
	flagCount := sim.DrawItem(s.Cluster, []int{0, 1, 2, 2, 2, 2, 2})
	if s.usesLedgers {
		flagCount = len(flags)
	}
	s.restoreBackup(flags[:flagCount]...)
}

func (s *scenario) restoreBackup(flags ...string) {
	overwrites, deletesExtraKeys := slices.Contains(flags, overwriteFlag), slices.Contains(flags, deleteExtraKeysFlag)
	chain, startedAt := s.chains[len(s.chains)-1], s.GetTime()
	if s.DrawChance(0.4) {
		chain = sim.DrawItem(s.Cluster, s.chains)
	}
	paths, _ := filepath.Glob(chain.directory + "/*") // The pattern is valid.
	prefix, selected := s.drawPrefix()
	source, asOf := s.drawRestorePoint(chain)
	if prefix != "" {
		flags = append(flags, "--prefix="+prefix)
	}
	isBetweenBackups := asOf != convertTime(source.SnapshotTime)
	if isBetweenBackups {
		flags = append(flags, "--as-of="+formatTime(asOf))
	}
	run, earliest, split := s.runCommand, asOf, prediction{}
	if isBetweenBackups {
		earliest = s.snapshotTimes[asOf]
	}
	for _, a := range selected {
		next := s.predictRestoreSplit(a, a.findBounds(earliest, asOf+maxRoundDuration), prefix, deletesExtraKeys)
		split = prediction{split.isPermitted || next.isPermitted, split.isRequired || next.isRequired}
	}
	hasKeys := func(a *account) bool { return len(a.getState().values) > 0 }
	if deletesExtraKeys {
		run = s.drawRewindRunner(selected)
	} else if overwrites || !slices.ContainsFunc(selected, hasKeys) {
		run = s.runWithFaults
	}
	result := s.watchRewind(selected, run)(slices.Concat([]string{"restore"}, paths, flags)...)
	switch {
	case isBetweenBackups && source.ScannedShardCount > 0 && strings.Contains(result.stderr, "do not cover the time"):
		s.checkRefusal("restore to a time without history", result, "do not cover the time")
		return
	case !overwrites && slices.ContainsFunc(selected, hasKeys):
		s.checkRefusal("restore over existing keys", result, "not empty")
		return
	case s.checkSplit("restore that would split a transaction", result, split):
		return
	}
	var restored backupRecord
	s.requireSuccess(result, &restored)
	takenAt := convertTime(restored.SnapshotTime)
	if !deletesExtraKeys { // An account without a key in the snapshot stays as it is.
		states := s.readAccounts()
		selected = slices.DeleteFunc(selected, func(a *account) bool {
			return len(a.history[a.findBounds(takenAt, takenAt).first].values) == 0 && maps.Equal(states[a].versions, a.getState().versions)
		})
	}
	expected := s.findSnapshotStates(result, selected, asOf, takenAt)
	for _, next := range expected {
		for e, deadline := range next.deadlines {
			if deadline > source.endedAt { // The backup has the request ID.
				next.deadlines[e] = startedAt + deduplicationWindow
			}
		}
	}
	s.checkRewoundLedgers("a restore", takenAt)
	s.recordRestoredTransfers(takenAt)
	s.checkAccounts("a restore", startedAt, expected)
	for _, flag := range flags {
		s.counts["restore "+strings.Split(flag, "=")[0]]++
	}
	if !overwrites && prefix == "" {
		s.counts["restore into a new cluster"]++
	}
}

// drawRestorePoint returns a time between two backups with the later one, or else the last backup with its time.
func (s *scenario) drawRestorePoint(chain *backupChain) (source backupRecord, asOf time.Duration) {
	source = chain.backups[len(chain.backups)-1]
	times := slices.DeleteFunc(slices.Clone(s.pastTimes), func(at time.Duration) bool {
		return at < chain.backups[0].endedAt || at >= convertTime(source.SnapshotTime)
	})
	if len(times) == 0 || s.DrawChance(0.4) {
		return source, convertTime(source.SnapshotTime)
	}
	asOf = sim.DrawItem(s.Cluster, times)
	return chain.backups[slices.IndexFunc(chain.backups, func(b backupRecord) bool { return convertTime(b.SnapshotTime) > asOf })], asOf
}

// findSnapshotStates verifies that a command has returned the selected accounts to the snapshot of takenAt, and that this
// is a recent one at asOf. It returns copies of their states in that snapshot.
func (s *scenario) findSnapshotStates(result commandResult, selected []*account, asOf, takenAt time.Duration) map[*account]state {
	if takenAt > asOf || takenAt < asOf-maxSnapshotAge {
		s.Failf("the snapshot is of %s, expected the last one before %s: %s", takenAt, asOf, result)
	}
	operation := "twinkv " + strings.Join(result.arguments, " ")
	states, cuts, expected := s.readAccounts(), map[*account]cut{}, map[*account]state{}
	for _, a := range selected {
		cuts[a] = s.requireCut(operation, a, states[a], a.findBounds(takenAt, takenAt+maxRoundDuration))
		expected[a] = a.history[cuts[a].first].cloneState()
	}
	s.checkRealTimeOrder(operation, cuts)
	return expected
}

func (s *scenario) revertKeys() {
	startedAt, asOf := s.GetTime(), sim.DrawItem(s.Cluster, s.pastTimes[max(len(s.pastTimes)-3, 0):])
	prefix, selected := s.drawPrefix()
	selection := "--all-keys"
	if prefix != "" {
		selection = "--prefix=" + prefix
	}
	run := s.runWithFaults
	if s.hasHistory(asOf) && s.GetTime()-asOf+commandTimeout < s.Options.Settings.HistoryRetention {
		run = s.drawRewindRunner(selected)
	}
	result := s.watchRewind(selected, run)("revert", "--confirm", sim.ClusterName, "--as-of="+formatTime(asOf), selection)
	if result.exitCode != 0 && !s.hasHistory(asOf) {
		s.checkRefusal("revert to a time without history", result, "snapshot_expired", "no replica has the history", skipLaggingShardsFlag)
		return
	}
	s.checkRevert(result, selected, startedAt, asOf)
}

func (s *scenario) checkRevert(result commandResult, selected []*account, startedAt, asOf time.Duration) {
	var report struct {
		AsOf time.Time `json:"as_of"`
	}
	s.requireSuccess(result, &report)
	s.checkRewoundLedgers("a revert", convertTime(report.AsOf))
	s.checkAccounts("a revert", startedAt, s.findSnapshotStates(result, selected, asOf, convertTime(report.AsOf)))
	s.counts["revert"]++
}
