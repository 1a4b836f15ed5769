package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

const skipLaggingShardsFlag = "--skip-lagging-shards"

func TestRevertFinishesBesideLaggingShard(t *testing.T) {
	assert.Equal(t, 2, runChild(t, 1, "-script=revert-with-lagging-shard").Counts["revert"])
}

// revertWithLaggingShard interrupts a revert to a time whose writes the secondary site lacks in some shards, and promotes that site.
func (s *scenario) revertWithLaggingShard() {
	listSecondaryNodes := func(a *account) []*sim.Process {
		layout := s.GetLayout(s.computeShard(a))
		return layout[topology.SlotSecondaryVoter:]
	}
	stopped := listSecondaryNodes(s.accounts[0])
	complete := slices.DeleteFunc(slices.Clone(s.accounts), func(a *account) bool {
		return !slices.ContainsFunc(listSecondaryNodes(a), func(p *sim.Process) bool { return !slices.Contains(stopped, p) })
	})
	for _, p := range stopped {
		p.Kill()
	}
	s.sendRejectedWrites() // Only a shard with an uncommitted entry starts async.
	s.WaitUntil("async", time.Minute, func() bool { return s.GetStateID().GetMode() == base.ModeAsync })
	for range 3 {
		s.runTraffic()
	}
	asOf := s.pastTimes[2]
	revert := []string{"revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of=" + formatTime(asOf)}
	s.interruptAtRewind(s.computeShard(complete[0]))
	if result := s.runCommand(revert...); result.exitCode == 0 || !containsAny(result.stderr, "undo it with --as-of=") {
		s.Failf("expected an interrupted revert that names its undo: %s", result)
	}
	s.RunFor(2 * time.Second)
	s.DestroySite(s.getPrimarySite())
	for _, p := range stopped {
		s.Schedule(4*time.Second, p.Start)
	}
	s.RunFor(6 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
	for a, promoted := range s.readAccounts() {
		promoted.isPartlyRewound = true
		a.history = append(a.history, revision{state: promoted, startedAt: s.GetTime(), endedAt: s.GetTime()})
	}
	otherTime := append(slices.Clone(revert[:4]), "--as-of="+formatTime(s.pastTimes[1]))
	otherPrefix := slices.Concat(revert[:3], []string{"--prefix={"}, revert[4:])
	for _, other := range [][]string{otherTime, otherPrefix} {
		s.checkRefusal("revert with a lagging shard", s.runCommand(other...), skipLaggingShardsFlag)
	}
	startedAt, repeated := s.GetTime(), s.runCommand(revert...)
	if repeated.exitCode != 1 || !containsAny(repeated.stderr, "the revert covers only the others") {
		s.Failf("expected exit code 1 and the skipped shards: %s", repeated)
	}
	repeated.exitCode = 0
	s.checkRevert(repeated, complete, startedAt, asOf)
	s.checkRefusal("revert with a lagging shard", s.runCommand(revert...), skipLaggingShardsFlag)
	s.checkRevert(s.runCommand(append(revert, skipLaggingShardsFlag)...), complete, startedAt, asOf)
}

// interruptAtRewind interrupts the next command once shard has stored the start of a restore or a revert.
func (s *scenario) interruptAtRewind(shard base.ShardID) {
	view, err := s.FindLeader(shard).GetNode().GetStore().OpenView(shard)
	if err != nil {
		s.Failf("open shard=%d: %v", shard, err)
	}
	defer view.Close()
	if rewinds, _ := view.ListRewinds(base.MaxEpoch); len(rewinds) > 0 {
		s.bridge.ready = append(s.bridge.ready, s.bridge.interruptCommand)
	} else {
		s.Schedule(100*time.Microsecond, func() { s.interruptAtRewind(shard) })
	}
}

func TestFinishedRevertDoesNotExcuseLaggingShard(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=finished-revert-with-lagging-shard").Counts["revert"])
}

// repeatFinishedRevert makes a shard lag by a forced recovery, which follows a revert of all shards and precedes a promotion.
func (s *scenario) repeatFinishedRevert() {
	s.runTraffic()
	startedAt, asOf := s.GetTime(), s.pastTimes[0]
	revert := []string{"revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of=" + formatTime(asOf)}
	s.checkRevert(s.runCommand(revert...), s.accounts, startedAt, asOf)
	s.RunFor(2 * time.Second)
	layout := s.GetLayout(0)
	layout[topology.SlotLeader].ConfirmLoss()
	layout[topology.SlotPrimaryVoter].ConfirmLoss()
	s.RunFor(3 * time.Second)
	s.AllowsRebuilds = true
	deadNodes := "--dead-nodes=" + layout[topology.SlotLeader].Spec.Name + "," + layout[topology.SlotPrimaryVoter].Spec.Name
	s.requireSuccess(s.runCommand("dr", "recover", "--operator=simulation", deadNodes, "--confirm-nodes-dead", sim.ClusterName), nil)
	s.RunFor(10 * time.Second)
	s.DestroySite(s.getPrimarySite())
	s.RunFor(4 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
	s.checkRefusal("revert with a lagging shard", s.runCommand(revert...), skipLaggingShardsFlag)
}
