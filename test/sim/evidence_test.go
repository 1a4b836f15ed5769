package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

// A refused fence has seen state 2 on the primary site. The same evidence stays refused once that site is gone.
func TestRefusedFenceStoresPrimaryStateID(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		defer c.loseWriteBehindCutLink()()
		_, err := c.NewCoordinator(nil).FencePrimary(staleStateID)
		require.ErrorIs(t, err, failover.ErrEvidenceRefused)
		c.DestroySite(east)
		for _, p := range c.GetSiteNodes(west) {
			p.Kill()
			p.Start()
		}
		_, err = c.NewCoordinator(nil).FencePrimary(staleStateID)
		require.ErrorIs(t, err, failover.ErrEvidenceRefused)
		report, _ := c.Promote(noEvidence)
		requireVerdict(t, report, 2)
	})
}

// A refused fence has seen the primary site serve after the stated stop time, but still in state 1.
func TestRefusedFenceStoresPrimaryServingTime(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		cutTime := failover.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		defer c.Network.CutLink()()
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(cutTime)
		require.ErrorIs(t, err, failover.ErrEvidenceRefused)
		defer c.loseWriteBehindCutLink()()
		trueStopTime := c.DestroySite(east)
		_, err = c.NewCoordinator(nil).FencePrimary(cutTime)
		require.ErrorIs(t, err, failover.ErrEvidenceRefused)
		report, _ := c.Promote(trueStopTime)
		requireVerdict(t, report, 2)
	})
}

// No client has written since state 2, so that evidence is true although the secondary site has later states.
func TestHighestAckedStateIDOfIdleClientsIsAccepted(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		c.loseWriteBehindCutLink()()
		c.WaitUntilSettled()
		c.DestroySite(east)
		evidence := c.MakeClientEvidence()
		require.EqualValues(t, 2, evidence.HighestAckedStateID)
		report, _ := c.Promote(evidence)
		requireVerdict(t, report, 5) // A copy of an old status would look the same.
	})
}

// The secondary nodes give up a long lease, and their old disks still claim it.
func TestReleasedLeaseOnRolledBackDiskProvesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		setAsyncAfter := func(duration time.Duration) {
			settings := &twinkvv1.Settings{AsyncAfterMs: duration.Milliseconds(), MaxWriteStallMs: 3 * duration.Milliseconds()}
			c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: settings})
			c.RunFor(3 * time.Second)
		}
		setAsyncAfter(time.Hour)
		rollBack := c.scheduleRollback(0)
		setAsyncAfter(4 * time.Second)
		c.loseWriteBehindCutLink()
		trueStopTime := c.DestroySite(east)
		rollBack(west)
		c.RunFor(time.Second)
		report, lost := c.Promote(trueStopTime)
		require.Len(t, lost, 1)
		require.Contains(t, report.PossiblyMissingStateIds, uint64(2))
	})
}

func TestClientReportOfImpossibleGenerationIsIgnored(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		c.ReportState(west, 0, 2)
		c.ReportState(west, math.MaxUint32, 2)
		report, _ := c.Promote(c.DestroySite(east))
		requireVerdict(t, report)
	})
}

// The old disks of the whole secondary site know nothing of three outages, and its controllers are down.
func TestHighestAckedStateIDExceedsRolledBackDisks(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		rollBack := c.scheduleRollback(0)
		for range 3 {
			c.cutLinkUntilAsync()()
			c.WaitUntilSettled()
		}
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.DestroySite(east)
		cutPowerOfAll(c.GetControllers())
		c.RunFor(2 * maxRetransmissionTime)
		rollBack(west)
		report, lost := c.Promote(c.MakeClientEvidence())
		require.Len(t, lost, 1)
		require.Contains(t, report.PossiblyMissingStateIds, uint64(10))
	})
}

// The rolled-back disks have state 1, so only the client's report refutes the stated state ID 2.
func TestVerdictUsesClientReportAboveRolledBackDisks(t *testing.T) {
	t.Parallel()
	for _, outageCount := range []int{1, 3} {
		runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
			c.WaitUntilSettled()
			rollBack := c.scheduleRollback(0)
			for range outageCount {
				c.cutLinkUntilAsync()()
				c.WaitUntilSettled()
			}
			c.RunOperations(time.Second, c.NewPut(0, 0))
			c.DestroySite(east)
			cutPowerOfAll(c.GetControllers())
			c.RunFor(2 * maxRetransmissionTime)
			rollBack(west)
			c.ReportState(west, 1, c.MakeClientEvidence().HighestAckedStateID)
			_, err := c.NewCoordinator(nil).FencePrimary(failover.FenceOptions{ClusterName: ClusterName, HighestAckedStateID: 2})
			require.ErrorIs(t, err, failover.ErrEvidenceRefused)
			require.ErrorContains(t, err, "a client has told")
			report, _ := c.Promote(noEvidence)
			require.True(t, report.LaterStatesPossiblyMissing)
		})
	}
}
