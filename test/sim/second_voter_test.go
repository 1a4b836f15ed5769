package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/storage/space"
)

// blockPrimaryCopies keeps every new primary replica empty.
func (c *Cluster) blockPrimaryCopies() {
	c.Network.Filter = func(frame *Frame) bool { return frame.Lane != env.LaneBulk || frame.To.Spec.Site != east }
}

// requireWriteOnTwoPrimaryDisks runs a put in shard 0.
func (c *Cluster) requireWriteOnTwoPrimaryDisks(t *testing.T) *Operation {
	put := c.NewPut(0, 0)
	c.RunOperations(20*time.Second, put)
	entry := put.Attempts[len(put.Attempts)-1].Entry
	holders := slices.DeleteFunc(c.GetSiteNodes(east), func(p *Process) bool { return !p.IsRunning() || !p.holdsEntry(0, entry) })
	require.GreaterOrEqual(t, len(holders), 2)
	return put
}

// findSecondVoter returns the running node with a log-only replica of shard 0, or nil.
func (c *Cluster) findSecondVoter() *Process {
	for _, p := range c.GetNodes() {
		if p.GetGroup(0) != nil && p.GetGroup(0).IsLogOnly() {
			return p
		}
	}
	return nil
}

func TestRecoveredShardKeepsMajorityAfterLinkCut(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[1:topology.SlotLearner]...)
		c.RunFor(2 * time.Second)
		c.recoverShards(t, deadNodes)
		heal := c.Network.CutLink()
		c.requireWriteOnTwoPrimaryDisks(t)
		heal()
		c.RestoreSite(east)
		c.RestoreSite(west)
		c.Converge()
		require.Nil(t, c.findSecondVoter())
	})
}

func TestRecoveredShardWithVoterInEachSiteStaysInSync(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[1:topology.SlotLearner]...)
		c.RunFor(time.Second)
		c.recoverShards(t, deadNodes)
		put := c.NewPut(0, 0)
		c.RunOperations(2*time.Second, put)
		require.Equal(t, base.InitialStateID, put.Response.StateID)
	})
}

func TestRecoveryBehindCutLinkResumesShard(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		c.cutLinkUntilAsync()
		thirdVoter := c.waitForThirdVoter()
		c.runPuts(1)
		deadNodes := holdDownNodes(layout[topology.SlotPrimaryVoter], thirdVoter)
		c.RunFor(5 * time.Second)
		c.recoverShards(t, deadNodes)
		c.requireWriteOnTwoPrimaryDisks(t)
	})
}

// No other primary node is left, so the survivor must be the only voter.
func TestRecoveryBehindCutLinkResumesShardOnLastNode(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 3, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		partner := c.GetLayout(0)[topology.SlotPrimaryVoter]
		c.cutLinkUntilAsync()
		thirdVoter := c.waitForThirdVoter()
		c.runPuts(1)
		deadNodes := holdDownNodes(partner, thirdVoter)
		c.RunFor(5 * time.Second)
		c.recoverShards(t, deadNodes)
		c.RunOperations(20*time.Second, c.NewPut(0, 0))
	})
}

func TestImportedShardKeepsMajorityAfterLinkCut(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		options := c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...)
		c.blockPrimaryCopies()
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RunFor(10 * time.Second)
		c.Network.CutLink()
		c.requireWriteOnTwoPrimaryDisks(t)
	})
}

func TestOnlySurvivorAcknowledgesNoWriteAlone(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[1:]...)
		c.RunFor(2 * time.Second)
		c.blockPrimaryCopies()
		c.recoverShards(t, deadNodes)
		c.requireWriteOnTwoPrimaryDisks(t)
	})
}

func TestSecondVoterAvoidsUnfitHost(t *testing.T) {
	fillDisk := func(p *Process) {
		p.DiskUsage.Level = space.LevelLow
		p.cluster.RunFor(2 * time.Second)
	}
	for name, impairHost := range map[string]func(*Process){"hung": (*Process).Pause, "full": fillDisk} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
				deadNodes := holdDownNodes(layout[1:topology.SlotLearner]...)
				spares := slices.DeleteFunc(c.GetSiteNodes(east), func(p *Process) bool { return slices.Contains(layout[:], p) })
				if spares[0].Spec.Rack == layout[0].Spec.Rack {
					slices.Reverse(spares)
				}
				c.RunFor(2 * time.Second)
				requestCount := 0
				_, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
					if request.GetSecondVoters() != nil {
						if requestCount++; requestCount == 1 {
							impairHost(spares[0])
						}
					}
					return false
				}).RecoverShards(c.MakeRecoverOptions(deadNodes...))
				require.Equal(t, name == "hung", err != nil, "every node must confirm the last step: %v", err)
				require.Equal(t, 2, requestCount)
				require.True(t, layout[0].GetGroup(0).GetConfig().FindNode(spares[1].Spec.ID).Voter)
			})
		})
	}
}

// The second voter of the interrupted import starts after the end of the secondary replicas' logs, but holds no entry.
func TestUnusedSecondVoterNeedsNoConfirmation(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		c.Network.Filter = func(frame *Frame) bool { return frame.Lane != env.LaneForeground || frame.To.Spec.Site == east }
		layout[0].submitRequest(c.NewPut(0, 0).request, func(*command.Response) {})
		c.RunFor(100 * time.Millisecond)
		options := c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...)
		c.RunFor(2 * maxRetransmissionTime)
		c.Network.Filter = nil
		for index := range options.Stores {
			options.Stores[index].SendShards = func([]base.ShardID, failover.ChunkSender) ([]uint32, error) { return nil, errCommandKilled }
		}
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.ErrorIs(t, err, errCommandKilled)
		require.True(t, layout[topology.SlotSecondaryVoter].GetGroup(0).GetLastID().IsBehind(c.findSecondVoter().GetGroup(0).GetLastID()))
		c.recoverShards(t, options.DeadNodes)
		c.RestoreSite(east)
		c.Converge()
		require.Nil(t, c.findSecondVoter())
	})
}

// The command succeeds before the primary site has any copy of the shard.
func TestKnownIssueRecoveryFromSecondaryReplicasNeedsLink(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[:topology.SlotSecondaryVoter]...)
		c.RunFor(2 * time.Second)
		c.recoverShards(t, deadNodes)
		heal := c.Network.CutLink()
		c.RunFor(time.Minute)
		leader := c.FindLeader(0)
		isServing := leader != nil && leader.GetGroup(0).HasCommittedInTerm()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isServing) })
		heal()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}
