package simtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
)

// RunLateNodeTest promotes without the two secondary nodes of shard 0. Only the voter has its last write.
func RunLateNodeTest(t *testing.T, script func(c *sim.Cluster, voter, learner *sim.Process), expectedLostCount int) {
	RunPreparedLateNodeTest(t, func(*sim.Cluster) {}, script, expectedLostCount)
}

// RunPreparedLateNodeTest is RunLateNodeTest that calls prepareNodes before the first fault.
func RunPreparedLateNodeTest(t *testing.T, prepareNodes func(*sim.Cluster), script func(c *sim.Cluster, voter, learner *sim.Process), expectedLostCount int) {
	t.Parallel()
	RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 8}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(time.Second)
		prepareNodes(c)
		layout[3].HoldDown()
		// A client could try the stopped node first, and other shards would swap their voters during that timeout.
		require.Equal(t, command.CodeOK, RunAttempt(c, c.NewPut(0, 1)))
		layout[2].HoldDown()
		evidence := c.DestroySite(East)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.ErrorIs(t, err, promotion.ErrShardsUncovered)
		require.False(t, slices.ContainsFunc(c.GetNodes(), func(p *sim.Process) bool { return p.InspectDisk().Identity.Fenced }))
		require.True(t, sim.FindAffectedShard(c.PromoteAfterRefusal(West, evidence).Shards, 0).Unavailable)
		c.RunFor(sim.RecordDelay)
		require.Contains(t, c.GetSummary().WaitingFor, "the return of")

		c.AllowsRebuilds = true
		script(c, layout[2], layout[3])
		c.RunFor(sim.RecordDelay)
		report := c.ReadPlan().Report
		require.Zero(t, report.UnavailableShardCount)
		lost := c.CheckPromotion(report)
		require.Len(t, lost, expectedLostCount)
		c.CheckExport(East, lost)
		c.RestoreSite(West)
		c.Rejoin(East)
		c.Converge()
	})
}

// ReadmitNode runs `dr readmit --confirm-data-loss`.
func ReadmitNode(c *sim.Cluster, node *sim.Process) error {
	return RunReadmission(c, node, sim.ClusterName)
}

// RunReadmission runs `dr readmit` with lossConfirmation, which may be empty.
func RunReadmission(c *sim.Cluster, node *sim.Process, lossConfirmation string) error {
	runningNodes, err := shardrecovery.CheckLateNodes(c.NewCoordinator(nil))
	if err != nil {
		return err
	}
	_, err = node.CallAdmin(&twinkvv1.PlaceShardsRequest{LateNodes: []string{node.Spec.Name}, RunningNodes: runningNodes, ConfirmDataLoss: lossConfirmation})
	return err
}

// SelectStores returns options with only the stores of p.
func SelectStores(options shardrecovery.ImportOptions, p *sim.Process) shardrecovery.ImportOptions {
	options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool { return store.ID.GetNode() != p.Spec.ID })
	return options
}

// RunRecoveryTest runs script on one settled shard that has a write.
func RunRecoveryTest(t *testing.T, script func(c *sim.Cluster, layout ShardLayout)) {
	t.Parallel()
	RunScenario(t, sim.Options{Seed: *FirstSeed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		RunPuts(c, 1)
		c.RunFor(time.Second)
		script(c, c.GetLayout(0))
	})
}

// RecoverShards runs `dr recover`, which must list shard 0. A verdict of no-data-loss must retain each write from before the first
// recovery.
func RecoverShards(c *sim.Cluster, t *testing.T, deadNodes []string) *twinkvv1.AffectedShard {
	report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
	require.NoError(t, err)
	require.Len(t, report.Shards, 1)
	if !report.Shards[0].Complete {
		require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
		return report.Shards[0]
	}
	require.Equal(t, verdict.NoDataLoss, report.Verdict)
	for _, operation := range c.Operations {
		if response := operation.Response; operation.Command != nil && response != nil && response.Code == command.CodeOK && !response.Result.Replayed {
			isLater := uint64(response.Result.Version) >= uint64(base.ComputeVersion(base.MakeRecoveryTerm(1), 0))
			require.True(t, isLater || sim.ContainsVersion(response, report.Shards[0].RetainedVersions...), "I8: %+v", response)
		}
	}
	return report.Shards[0]
}

// MakeImportOptionsWithout stops nodes before it calls MakeImportOptions.
func MakeImportOptionsWithout(c *sim.Cluster, nodes ...*sim.Process) shardrecovery.ImportOptions {
	HoldDownNodes(nodes...)
	c.RunFor(2 * time.Second)
	return c.MakeImportOptions()
}
