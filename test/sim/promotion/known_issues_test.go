package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The secondary site moves to copies of its directories. The copies and the primary site are lost, and the originals start.
func TestKnownIssuePromotionTrustsOriginalOfMovedDirectory(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		for _, p := range c.Processes {
			p.Kill()
		}
		var restorations []func()
		for _, p := range c.GetSite(simtest.West) {
			original, watermarkRecord := p.CopyDisk(), p.Watermark
			p.CutPower() // The copy runs on another host.
			restorations = append(restorations, func() {
				p.RestoreDisk(original)
				p.Watermark = watermarkRecord
			})
		}
		sim.MakeGroupStart(c.Processes)()
		c.WaitUntilSettled()
		simtest.RequireSyncWrite(c, t)
		evidence := c.DestroySite(simtest.East)
		for _, restoreOriginal := range restorations {
			restoreOriginal()
		}
		c.RunFor(2 * sim.MaxRetransmissionTime)
		sim.MakeGroupStart(c.GetSite(simtest.West))()
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, verdict.PossibleDataLoss, report.Verdict) })
	})
}

// Only the learner gets the first attempt of an insert. It and two idle nodes miss its removal, and are promoted.
func TestKnownIssuePromotionRevivesWriteFromRemovedLearner(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		c.RunFor(time.Second)
		layout, key := c.GetLayout(0), c.GetKey(0, 1)
		leader, learner := layout[0], layout[3]
		idle := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.West)), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
		promoted := []*sim.Process{learner, idle[0], idle[1]}
		simtest.EndRelay(leader)
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.From != leader || frame.To == learner
		}
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
		first := c.SubmitAttempt(leader, insert)
		c.RunFor(100 * time.Millisecond)
		simtest.HoldDownNodes(append(promoted, leader)...)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: learner.Spec.Name})
		c.RunFor(20 * time.Second)
		rejection := simtest.RunSingleAttempt(c, insert).Response
		require.Equal(t, command.StatusConditionFailed, rejection.Result.Status)

		c.DestroySite(simtest.East)
		simtest.HoldDownNodes(c.GetSite(simtest.West)...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter = nil
		for _, p := range promoted {
			simtest.Release(p)
		}
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		isRevived := sim.FindAffectedShard(report.Shards, 0).GetLastRetainedVersion() >= uint64(base.ComputeVersion(first.Entry.Term, first.Entry.Index))
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isRevived && !rejection.MayBeRevived) })
	})
}
