package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// The forced voters are in one site, so no write can commit in sync, and the policy leaves async to an operator.
func TestRecoveryUnderManualPolicyNamesForceAsync(t *testing.T) {
	for name, recoverShard := range map[string]func(*Cluster, shardLayout) (*twinkvv1.ShardRecoveryReport, error){
		"recover from two replicas": func(c *Cluster, layout shardLayout) (*twinkvv1.ShardRecoveryReport, error) {
			return c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(holdDownNodes(layout[:2]...)...))
		},
		"recover from the learner": func(c *Cluster, layout shardLayout) (*twinkvv1.ShardRecoveryReport, error) {
			return c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(holdDownNodes(layout[:3]...)...))
		},
		"import": func(c *Cluster, layout shardLayout) (*twinkvv1.ShardRecoveryReport, error) {
			return c.NewCoordinator(nil).ImportShards(c.makeImportOptionsWithout(layout[:]...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: *firstSeed, NodeCount: 5, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
			options.Settings.AsyncPolicy = topology.AsyncManual
			runScenario(t, options, func(c *Cluster) {
				c.AllowsRebuilds = true
				c.WaitUntilSettled()
				c.runPuts(20)
				c.RunFor(time.Second)
				report, err := recoverShard(c, c.GetLayout(0))
				require.NoError(t, err)
				require.Contains(t, report.Summary, "`twinkv dr force-async --confirm-no-promotion "+ClusterName+"`")
				c.RunFor(20 * time.Second)
				require.EqualValues(t, 1, c.GetStateID())
				require.True(t, c.GetSummary().AsyncBlocked)
				require.Contains(t, c.GetSummary().WaitingFor, "an operator")
				c.RunAdmin(forceRequest)
				c.RunOperations(10*time.Second, c.NewPut(0, 0))
				c.WaitUntilSettled()
				require.EqualValues(t, 4, c.GetStateID())
				promotion, _ := c.Promote(c.DestroySite(east))
				require.Equal(t, failover.VerdictNoDataLoss, promotion.Verdict)
			})
		})
	}
}
