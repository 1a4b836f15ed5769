package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestImportDoesNotCountRolledBackStore(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		heal := c.Network.CutLink()
		simtest.RunPuts(c, 3)
		backup := layout[0].CopyDisk()
		simtest.RunPuts(c, 3)
		c.RunFor(time.Second)
		simtest.HoldDownNodes(layout[:2]...)
		layout[0].RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), simtest.SelectStores(c.MakeImportOptions(), layout[0]))
		require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete)
		require.Empty(t, report.Shards)

		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.RestoreSite(simtest.East)
		c.Converge()
	})
}

// Only shard 0 has writes that the given store lacks, so the store would suffice for its other shards.
func TestImportRetiresNoDiskThatThirdVoterNeeds(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 12}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		simtest.WaitForThirdVoter(c)
		c.RunFor(10 * time.Second)
		layout[1].Kill()
		simtest.RunPuts(c, 3)
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), simtest.SelectStores(simtest.MakeImportOptionsWithout(c, layout[0]), layout[1]))
		require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete)

		layout[1].Start()
		c.RunOperations(30*time.Second, c.NewScan(0))
		heal()
		c.RestoreSite(simtest.East)
		c.Converge()
	})
}

// The shard leaves its importing node, which is therefore the target of the second import too.
func TestSecondImportToSameStoreReusesNoVersion(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 6, ShardCount: 1}, func(c *sim.Cluster) {
		c.HasChangedNodes = true
		c.WaitUntilSettled()
		var stores []shardrecovery.StoppedStore
		importShard := func() (*sim.Process, base.Version) {
			layout := c.GetLayout(0)
			options := simtest.MakeImportOptionsWithout(c, layout[:]...)
			if stores == nil {
				stores = options.Stores
			}
			options.Stores, options.ConfirmDataLoss = stores, sim.ClusterName
			_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
			require.NoError(t, err)
			write := c.NewPut(0, 0)
			c.RunOperations(time.Minute, write)
			return c.FindLeader(0), write.Response.Result.Version
		}
		firstTarget, _ := importShard()
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: firstTarget.Spec.Name})
		c.PollUntil("the drain", time.Minute, func() bool { return firstTarget.GetGroup(0) == nil })
		c.WaitUntilSettled()
		write := c.NewPut(0, 0)
		c.RunOperations(time.Minute, write)
		secondTarget, secondVersion := importShard()
		require.Same(t, firstTarget, secondTarget)
		require.Greater(t, secondVersion, write.Response.Result.Version)
	})
}

func TestLateNodeWithEmptyDiskDoesNotBlockResumption(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *sim.Cluster, outdated []*sim.Process, _ []string) {
		c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
		outdated[0].WipeDisk()
		c.RestoreSite(simtest.West)
		c.RunResumers(20*time.Second, nil)
		require.NotNil(t, c.FindLeader(0))
		require.Empty(t, c.CheckPromotion(c.ReadPlan().Report))
	})
}

// The volumes of both current replicas may only be unmounted.
func TestEmptyDisksDoNotLetOutdatedReplicasResumeShard(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *sim.Cluster, _ []*sim.Process, _ []string) {
		current := c.GetLayout(0)
		c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
		current[2].WipeDisk()
		current[3].WipeDisk()
		c.RestoreSite(simtest.West)
		c.RunResumers(20*time.Second, nil)
		require.Nil(t, c.FindLeader(0))
	})
}

func TestRolledBackLateStoresDoNotResumeShard(t *testing.T) {
	for name, rolledBackCount := range map[string]int{"one": 1, "both": 2} {
		t.Run(name, func(t *testing.T) {
			runOutdatedReplicaTest(t, func(c *sim.Cluster, outdated []*sim.Process, successorNames []string) {
				current := c.GetLayout(0)
				c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
				c.RestoreSite(simtest.West)
				c.RunFor(10 * time.Second)
				for range 10 {
					for index, p := range slices.Concat(current[2:], outdated) {
						resumer := p.NewResumer(nil)
						resumer.Sources[0].IsRolledBack = index < rolledBackCount
						_, err := resumer.RunRound(p.GetNode().GetTopology())
						require.NoError(t, err)
					}
					c.RunFor(time.Second)
				}
				require.Nil(t, c.FindLeader(0))
				c.RunAdmin(&twinkvv1.PlaceShardsRequest{
					LateNodes: successorNames, RunningNodes: []uint32{uint32(current[2].Spec.ID)}, ConfirmDataLoss: sim.ClusterName,
				})
				c.RunResumers(10*time.Second, nil)
				require.NotNil(t, c.FindLeader(0))
				require.Empty(t, c.CheckPromotion(c.ReadPlan().Report))
			})
		})
	}
}

func TestInterruptedImportKeepsEarlierStoresSuperseded(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 6, ShardCount: 1}, func(c *sim.Cluster) {
		c.HasChangedNodes = true
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		first := simtest.MakeImportOptionsWithout(c, layout[:]...)
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), first)
		require.NoError(t, err)
		c.PollUntil("the repair", time.Minute, func() bool {
			layout = c.GetLayout(0)
			return !slices.ContainsFunc(layout[:], func(p *sim.Process) bool { return !p.IsRunning() })
		})
		c.WaitUntilSettled()
		simtest.RunPuts(c, 3)

		second := simtest.MakeImportOptionsWithout(c, layout[:]...)
		_, err = shardrecovery.ImportShards(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetImport() == nil {
				return false
			}
			request.GetImport().Last = false
			return true
		}), second)

		require.ErrorContains(t, err, "not imported yet")
		first.DeadNodes = second.DeadNodes
		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), first)
		require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete)
		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), second)
		require.NoError(t, err)
		c.RunOperations(time.Minute, c.NewScan(0))
	})
}

func TestPromotionEventListsCurrentStores(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		store := layout[0].GetNode().GetIdentity().Store
		c.CheckPromotion(c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East)))
		c.RunFor(sim.RecordDelay)
		events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
		index := slices.IndexFunc(events, func(event *twinkvv1.AuditEvent) bool { return event.Kind == controlpb.EventPromotion })
		require.Contains(t, events[index].CurrentStores, uint32(store)+uint32(base.StoreSerialGap))
	})
}
