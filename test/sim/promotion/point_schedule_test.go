package promotion

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// pointOutcome is the expected result of a consistent promotion. checkRefusal must also justify every refusal.
type pointOutcome int

const (
	succeedsWithoutAnyNode pointOutcome = iota
	succeedsWithWholeSite
	// lacksOrderProof expects proof.ErrUnprovenOrder from the whole site.
	lacksOrderProof
)

type pointStep struct {
	name     string
	run      func(*simtest.PointCluster)
	expected pointOutcome
}

// runPointSchedule promotes after each prefix of steps, with the whole secondary site and without each of its nodes. A
// step that exposes A is tried with every ExposureKind.
func runPointSchedule(t *testing.T, steps ...pointStep) {
	t.Parallel()
	for last, step := range steps {
		hasExposure := false
		runVariant := func(missingIndex int, exposure simtest.ExposureKind) {
			t.Run(fmt.Sprintf("%d %s/missing node %d/exposure %d", last, step.name, missingIndex, exposure), func(t *testing.T) {
				simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 6}, func(c *sim.Cluster) {
					s := simtest.NewPointCluster(t, c, exposure)
					for _, step := range steps[:last+1] {
						s.HasExposure = false
						step.run(s)
					}
					hasExposure = s.HasExposure
					checkOutcome(s, missingIndex, step.expected)
				})
			})
		}
		for missingIndex := range 3 {
			runVariant(missingIndex, simtest.ExposureKind(last+missingIndex)%simtest.ExposureKindCount)
		}
		for exposure := range simtest.ExposureKindCount {
			if exposure == simtest.ExposeByWrite || hasExposure {
				runVariant(-1, exposure)
			}
		}
	}
}

// checkOutcome destroys the primary site, and the secondary node of missingIndex unless that is negative.
func checkOutcome(s *simtest.PointCluster, missingIndex int, expected pointOutcome) {
	if missingIndex >= 0 {
		s.GetSiteNodes(simtest.West)[missingIndex].HoldDown()
	}
	_, err := promoteWithoutEvidence(s.Cluster)
	switch {
	case missingIndex >= 0 && expected != succeedsWithoutAnyNode:
	case expected == lacksOrderProof:
		require.ErrorIs(s.T, err, proof.ErrUnprovenOrder)
	default:
		require.NoError(s.T, err)
	}
}

// fenceDelay is how long frames of the destroyed primary site can still arrive in promoteWithoutEvidence.
const fenceDelay = 100 * time.Millisecond

// promoteWithoutEvidence destroys the primary site, runs a consistent promotion that no verdict can help, and verifies
// its result or its refusal.
func promoteWithoutEvidence(c *sim.Cluster) (*twinkvv1.PromotionReport, error) {
	c.DestroySite(simtest.East)
	c.Network.Filter, c.Network.GetExtraDelay = nil, nil
	c.RunFor(fenceDelay)
	if _, err := promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName}); err != nil {
		c.Failf("fence: %v", err)
	}
	removals, startedAt := sim.RemovalRecorder{}, c.GetTime()
	report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{CreateExport: removals.CreateExport})
	if err != nil {
		c.CheckRefusal(simtest.West, startedAt, err)
		if c.RunFor(time.Second); c.Generation != 1 {
			c.Failf("I14: generation=%d has started despite the refusal %q", c.Generation, err)
		}
		return nil, err
	}
	if !report.Consistent {
		c.Failf("I14: a consistent promotion succeeded with {%v}", report)
	}
	c.RunFor(time.Second) // The new leaders commit their logs.
	removals.CheckExport(c, report)
	c.CheckConsistentPromotion(report)
	return report, nil
}

// sendB has leaderB append B, and returns once the secondary site can have received it.
func sendB(s *simtest.PointCluster) *sim.Attempt {
	s.RunFor(time.Microsecond)
	attempt := s.SubmitAttempt(s.LeaderB, s.NewPut(s.ShardB, 0))
	require.NotZero(s.T, attempt.Entry.Index)
	s.RunFor(60 * time.Millisecond)
	return attempt
}

func writeBoth(s *simtest.PointCluster) {
	s.ExposeA()
	sendB(s)
}

// listPrimaryWithout returns the processes of the primary site except excluded.
func listPrimaryWithout(s *simtest.PointCluster, excluded *sim.Process) []*sim.Process {
	return slices.DeleteFunc(s.GetSite(simtest.East), func(p *sim.Process) bool { return p == excluded })
}

// addEmptyLearner returns the node of a new secondary member of shard 0, which receives no image while c.Network.Filter is set.
func addEmptyLearner(c *sim.Cluster, t *testing.T) *sim.Process {
	c.WaitUntilSettled()
	added := drainSecondaryVoter(c)
	c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != added || frame.Lane != env.LaneBulk }
	c.RunFor(2 * time.Second)
	require.Zero(t, added.GetGroup(0).GetLastID().Index)
	return added
}

// The node restarts after the disaster, so no leader can tell it again that its empty replica is a new member.
func TestConsistentPromotionAfterRestartWithEmptyLearner(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		added := addEmptyLearner(c, t)
		simtest.RequireSyncWrite(c, t)
		evidence := c.DestroySite(simtest.East)
		added.Kill()
		c.RunFor(2 * sim.MaxRetransmissionTime)
		added.Start()
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{CreateExport: sim.RemovalRecorder{}.CreateExport})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Empty(t, report.RestartedNodes)
		c.Network.Filter = nil
	})
}

func TestRollbackToEmptyLearnerIsNotTrusted(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		added := addEmptyLearner(c, t)
		backup := added.CopyDisk()
		c.Network.Filter = nil
		c.WaitUntilSettled()
		simtest.RequireSyncWrite(c, t)
		evidence := c.DestroySite(simtest.East)
		added.RestoreDisk(backup)
		added.Start()
		report, _ := c.Promote(evidence)
		require.Contains(t, append(report.RestartedNodes, report.RolledBackNodes...), added.Spec.Name)
	})
}
