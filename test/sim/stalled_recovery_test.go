package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A reboots as S loses its disk. The empty directory waits for a leader, and A waits for the disk of S.
func TestStatusNamesWaiverBeforeForcedRecovery(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, _, s, _ *Process) {
		a.CutPower()
		s.WipeDisk()
		c.startAllExcept()
		c.waitForDegradedReason("empty data directory", "first resolve any disk-unverified alarm")
		c.waitForDegradedReason("twinkv node trust-disk " + a.Spec.Name)
		require.Nil(t, c.FindLeader(0))
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: a.Spec.Name, ClusterName: ClusterName})
	})
}

// Two controllers have become voters on empty directories, one after the other. Mounting both disks hides a majority.
func TestControllersRecoverAfterMountsHideMajority(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		followers := slices.DeleteFunc(slices.Clone(c.GetControllers()[:controllerCount]), func(p *Process) bool {
			return p == c.GetControllerLeader()
		})
		var mounts []func()
		for _, p := range followers {
			mounts = append(mounts, p.UnmountDisk())
			p.Start()
			c.RunFor(3 * time.Second)
			require.True(t, p.Storage.isAdmitted)
		}
		hidden := followers[0].Storage
		for _, mount := range mounts {
			mount()
		}
		c.startAllExcept()
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.SetMaintenanceRequest{}), "no controller leader")
		followers[0].Kill()
		followers[0].replaceStorage(hidden)
		followers[0].Start()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	})
}

// The log of A reaches the first retained entry, but only with entries that never committed.
func TestSalvageWhileIntactReplicaHasDivergentLog(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		layout := c.GetLayout(0)
		a, b, s := layout[0], layout[1], layout[2]
		layout[3].Kill()
		c.Network.Filter = func(frame *Frame) bool { return frame.From != a }
		for range 100 {
			c.StartAttempt(a, c.NewPut(0, 1), nil)
		}
		c.RunFor(100 * time.Millisecond)
		a.Kill()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.writeBulkKeys(0, 200, 400)
		b.DamageValue(0, 0)
		s.DamageValue(0, 0)
		c.Network.Filter = nil
		makeGroupStart(layout[:])()
		require.GreaterOrEqual(t, a.GetGroup(0).GetLastID().Index, b.GetGroup(0).GetFirstIndex())
		c.Operations = nil // The history's model has no bulk keys.
		require.True(t, c.salvageLostCopies())
	})
}

// The running nodes of the secondary site know only the earlier addresses, so the controllers must dial them.
func TestBootstrapAfterPrimaryAddressesChanged(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		heal := c.Network.CutLink()
		c.RunFor(time.Second)
		for _, p := range c.GetSite(east) {
			p.ChangeAddresses()
		}
		c.RunFor(2 * maxRetransmissionTime)
		heal()
		c.RunFor(2 * maxRetransmissionTime)
		c.RestoreSite(east)
		c.Converge()
	})
}

// The link is fast, but one shard's writes alone are twice the budget.
func TestCatchUpFinishesWhileWritesExceedBudget(t *testing.T) {
	t.Parallel()
	options := Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	options.Settings.LinkBitsPerSecond, options.Settings.LinkBudgetPercent = 7e6, 10
	options.Settings.RecoverAfter = time.Second
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		heal := c.cutLinkUntilAsync()
		c.Schedule(5*time.Second, heal)
		c.PollUntil("sync", 30*time.Second, func() bool {
			c.StartAttempt(c.FindLeader(0), c.newLargePut(18_000), c.CompleteOperation)
			return c.IsSettled()
		})
	})
}
