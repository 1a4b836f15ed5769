package recovery

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
)

const (
	unfinishedRewindMessage = "unfinished restore or revert"
	smallArchiveSize        = 2 << 10
)

func TestResolutionFinishesPartlyDroppedRewind(t *testing.T) {
	for _, name := range []string{"restore", "merged-restore", "revert"} {
		t.Run(name, func(t *testing.T) {
			counts := runChild(t, 1, "-script=resolved-"+name+"-with-lagging-shard").Counts
			assert.Positive(t, counts["conflict restore_dropped"])
			assert.Equal(t, name == "merged-restore", counts["merged conflict"] > 0)
		})
	}
}

func TestReappliedResolutionFinishesRestore(t *testing.T) {
	counts := runChild(t, 1, "-script=dropped-resolution-with-lagging-shard").Counts
	assert.Zero(t, counts[unfinishedRewindMessage])
}

func init() {
	scripts["dropped-resolution-with-lagging-shard"] = (*scenario).reapplyDroppedResolution
	for name, isRestore := range map[string]bool{"restore": true, "merged-restore": true, "revert": false} {
		scripts["resolved-"+name+"-with-lagging-shard"] = func(s *scenario) { s.resolvePartlyDroppedRewind(isRestore) }
	}
}

func (s *scenario) resolvePartlyDroppedRewind(isRestore bool) {
	expected := s.dropRewindInSomeShards(isRestore)
	s.resolveRewindConflicts()
	s.checkAccountValues(expected)
	s.requireSuccess(s.verifyNewBackup("resolved"), nil)
	s.requireSuccess(s.runCommand("export", ""), nil)
}

// reapplyDroppedResolution resolves a dropped restore in an outage, promotes the other site, and applies the export.
func (s *scenario) reapplyDroppedResolution() {
	expected := s.dropRewindInSomeShards(true)
	o := &outage{scenario: s, primarySite: s.getPrimarySite(), healLink: func() {}}
	s.AllowsRebuilds = true // The rejoin rebuilds the fenced stores.
	s.RestoreSite(o.primarySite.GetOther())
	s.requireSuccess(s.runCommand("dr", "rejoin"), nil)
	s.waitForReplicas()
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.sendRejectedWrites()
	s.WaitUntil("async", time.Minute, func() bool { return s.GetStateID().GetMode() == base.ModeAsync })
	s.resolveRewindConflicts()
	s.DestroySite(o.primarySite)
	s.promoteWithoutEvidence()
	s.exportAndApply(o.primarySite)
	s.checkAccountValues(expected)
	if result := s.verifyNewBackup("reapplied"); containsAny(result.stderr, unfinishedRewindMessage) {
		s.counts[unfinishedRewindMessage]++
	} else {
		s.requireSuccess(result, nil)
	}
}

func (s *scenario) promoteWithoutEvidence() {
	s.RunFor(6 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
}

// dropRewindInSomeShards runs a restore or a revert in async that reaches the secondary site in only some shards. It
// promotes that site, applies the export, and returns the accounts as the command had left them.
func (s *scenario) dropRewindInSomeShards(isRestore bool) map[*account]state {
	requireCommand := func(arguments ...string) { s.requireSuccess(s.runCommand(arguments...), nil) }
	requireCommand("backup", "original")
	restored := s.readAccounts()
	s.RunFor(3 * time.Second)
	rewind := []string{"revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of=" + formatTime(s.GetTime())}
	if isRestore {
		rewind = []string{"restore", "original", overwriteFlag, deleteExtraKeysFlag}
	}
	s.RunFor(3 * time.Second)
	s.runTraffic()
	requireCommand("put", s.accounts[0].prefix+"rewound", "100") // The random traffic may change no key of that shard.
	layout := s.GetLayout(s.computeShard(s.accounts[0]))
	stopped, oldSite := layout[topology.SlotSecondaryVoter:], s.getPrimarySite()
	for _, p := range stopped {
		p.Kill()
	}
	s.sendRejectedWrites() // Only a shard with an uncommitted entry starts async.
	s.WaitUntil("async", time.Minute, func() bool { return s.GetStateID().GetMode() == base.ModeAsync })
	requireCommand(rewind...)
	if s.Options.MaxArchiveSize == smallArchiveSize {
		s.compactLog(s.accounts[0].prefix + "filler")
	}
	s.RunFor(2 * time.Second)
	s.DestroySite(oldSite)
	for _, p := range stopped {
		s.Schedule(4*time.Second, p.Start)
	}
	s.promoteWithoutEvidence()
	laterKey := s.accounts[0].prefix + "later"
	requireCommand("put", laterKey, "100") // A client's write makes the revert of its shard a conflict.
	requireCommand("delete", laterKey)
	s.exportAndApply(oldSite)
	return restored
}

// resolveRewindConflicts applies the open conflicts, which belong to one rewind. Until then, a backup must have it unfinished.
func (s *scenario) resolveRewindConflicts() {
	var output struct{ Conflicts []struct{ ID string } }
	list := s.runCommand("dr", "conflicts", "list")
	s.requireSuccess(list, nil)
	s.decodeJSON(list.stdout, &output)
	resolve := []string{"dr", "conflicts", "resolve", "--apply", "--reason=simulation", "--operator=simulation"}
	for index, conflict := range output.Conflicts {
		id, _ := reconcile.ParseConflictID(conflict.ID)
		if id.IsMerged {
			s.counts["merged conflict"]++
		}
		if id.IsMerged || index == 0 { // The command extends to the others.
			resolve = append(resolve, conflict.ID)
		}
	}
	if result := s.verifyNewBackup("partial"); !containsAny(result.stderr, unfinishedRewindMessage) {
		s.Failf("expected an unfinished rewind before the resolution: %s", result)
	}
	s.requireSuccess(s.runCommand(resolve...), nil)
}

func (s *scenario) checkAccountValues(expected map[*account]state) {
	for a, actual := range s.readAccounts() {
		if !maps.Equal(actual.values, expected[a].values) {
			s.Failf("prefix=%s has %v after the resolution, expected %v", a.prefix, actual, expected[a])
		}
	}
}

// compactLog overwrites and deletes key, so that the earlier entries of its shard exceed smallArchiveSize.
func (s *scenario) compactLog(key string) {
	for range 40 {
		s.requireSuccess(s.runCommand("put", key, strings.Repeat("x", smallArchiveSize)), nil)
		s.RunFor(500 * time.Millisecond)
	}
	s.requireSuccess(s.runCommand("delete", key), nil)
}

// verifyNewBackup creates a backup in directory, and returns the result of `backup verify`.
func (s *scenario) verifyNewBackup(directory string) commandResult {
	s.requireSuccess(s.runCommand("backup", directory), nil)
	return s.runCommand("backup", "verify", directory)
}
