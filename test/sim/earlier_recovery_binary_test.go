package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// removeMinEpoch models a command of cluster version 3, which does not know that field.
func removeMinEpoch(request *failoverpb.Request) bool {
	if choices := request.GetForce(); choices != nil {
		choices.MinEpoch = 0
	}
	if chunk := request.GetImport(); chunk != nil {
		chunk.MinEpoch = 0
	}
	return false
}

// runAfterUnknownSnapshot calls script with a cut link, once the primary nodes have published a snapshot and died.
// A third primary node would survive with that snapshot and a log, and be forced instead of the secondary voter.
func runAfterUnknownSnapshot(t *testing.T, script func(c *Cluster, layout shardLayout, published base.Snapshot, heal func())) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, Versions: version.Range{Min: version.V3, Max: version.V3}}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		c.RunFor(20 * time.Second)
		published := layout[0].GetNode().GetSnapshotCatalog().GetNewest()
		holdDownNodes(layout[:2]...)
		c.RunFor(2 * maxRetransmissionTime)
		script(c, layout, published, heal)
	})
}

func TestEarlierCommandForcesShardAbovePublishedSnapshot(t *testing.T) {
	runAfterUnknownSnapshot(t, func(c *Cluster, layout shardLayout, published base.Snapshot, heal func()) {
		heal()
		c.WaitUntil("contact with a controller leader", time.Minute, layout[2].GetNode().GetAgent().HasControllerContact)
		_, err := c.NewCoordinator(removeMinEpoch).RecoverShards(c.MakeRecoverOptions(layout[0].Spec.Name, layout[1].Spec.Name))
		require.NoError(t, err)
		forced := layout[2].GetGroup(0)
		require.EqualValues(t, 1, forced.GetLastID().Term.GetRecoveryNumber())
		require.Greater(t, forced.GetEpoch(), published.Epoch)
	})
}

// The node of a third voter is the one that is forced, with its log alone or after a copy of the data.
func TestEarlierCommandForcesThirdVoterAbovePublishedSnapshot(t *testing.T) {
	for name, hasCopy := range map[string]bool{"log only": false, "after its copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1, Versions: version.Range{Min: version.V3, Max: version.V3}}, func(c *Cluster) {
				c.WaitUntilSettled()
				layout, heal := c.GetLayout(0), c.Network.CutLink()
				third := c.waitForThirdVoter()
				if hasCopy {
					replaceThirdVoter(c, third)
					third = c.GetProcess(c.getLeaderConfig().Members[len(layout)].ID.GetNode())
				}
				c.runPuts(3)
				c.RunFor(5 * time.Second)
				require.Equal(t, !hasCopy, third.GetGroup(0).IsLogOnly())
				healThird := c.Network.Block([]*Process{third}, c.Processes)
				c.RunFor(2 * time.Second)
				published := layout[0].GetNode().GetSnapshotCatalog().GetNewest()
				require.Greater(t, published.Epoch, third.GetNode().GetSnapshotCatalog().GetNewest().Epoch)
				deadNodes := holdDownNodes(layout[:2]...)
				c.RunFor(2 * maxRetransmissionTime)
				healThird()
				heal()
				c.RunFor(10 * time.Second)
				_, err := c.NewCoordinator(removeMinEpoch).RecoverShards(c.MakeRecoverOptions(deadNodes...))
				require.NoError(t, err)
				require.EqualValues(t, 1, third.GetGroup(0).GetLastID().Term.GetRecoveryNumber())
				require.Greater(t, third.GetGroup(0).GetEpoch(), published.Epoch)
				c.waitForRecoveryNumber(1)
				require.Greater(t, c.FindLeader(0).GetGroup(0).GetEpoch(), published.Epoch)
				c.RunOperations(30*time.Second, c.NewScan(0))
			})
		})
	}
}

func TestNodeWithoutControllerRefusesForceOfEarlierCommand(t *testing.T) {
	runAfterUnknownSnapshot(t, func(c *Cluster, layout shardLayout, published base.Snapshot, heal func()) {
		options := c.MakeRecoverOptions(layout[0].Spec.Name, layout[1].Spec.Name)
		heal()
		isCut := false
		_, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetForce() != nil && !isCut {
				heal, isCut = c.Network.CutLink(), true
				c.RunFor(5 * time.Second)
			}
			return removeMinEpoch(request)
		}).RecoverShards(options)
		require.ErrorContains(t, err, "reaches no controller leader")
		require.Zero(t, layout[2].GetGroup(0).GetLastID().Term.GetRecoveryNumber())
		heal()
		_, err = c.NewCoordinator(nil).RecoverShards(options)
		require.NoError(t, err)
		require.Greater(t, layout[2].GetGroup(0).GetEpoch(), published.Epoch)
	})
}

// Below cluster version 4, the retirement's reason includes the summary, which names any number of third voters.
func TestLongReasonDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1, Versions: version.Range{Min: version.V3, Max: version.V3}}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.runPuts(3)
		c.RunFor(time.Second)
		layout := c.GetLayout(0)
		options := c.MakeRecoverOptions(holdDownNodes(layout[:2]...)...)
		c.RunFor(10 * time.Second)
		coordinator := c.NewCoordinator(nil)
		coordinator.Operator = strings.Repeat("o", 900)
		report, err := coordinator.RecoverShards(options)
		require.NoError(t, err)
		require.Len(t, report.Shards, 1)
		c.waitForRecoveryNumber(1)
		c.RunOperations(30*time.Second, c.NewScan(0))
	})
}
