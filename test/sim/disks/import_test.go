package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/feedlog"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestImportRefusesLogThatChangedAfterPlanning(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		layout := c.GetLayout(0)
		earlierCopies := []sim.Storage{{State: layout[0].Storage.State.Clone()}, {State: layout[1].Storage.State.Clone()}}
		simtest.RunPuts(c, 2)
		simtest.HoldDownNodes(layout[2:]...)
		c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))

		var stores []shardrecovery.StoppedStore
		for index, earlierCopy := range earlierCopies {
			copies := []sim.Storage{layout[index].Storage, earlierCopy}
			stopped, err := reconcile.ReadStoppedStore(offline.Source{
				Open: func() (disk.FS, engine.Engine, func(), error) { return copies[0].OpenCopy() },
			})
			require.NoError(t, err)
			stores, copies = append(stores, stopped), copies[1:]
		}
		options := c.MakeImportOptions()
		options.Stores = stores
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.ErrorContains(t, err, "does not have the log that was chosen")

		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
		c.RunFor(sim.RecordDelay)
		require.Empty(t, c.CheckPromotion(c.ReadPlan().Report))
	})
}

// requireDrainWaitsForImport drains target, which has yet to import shard 0.
func requireDrainWaitsForImport(t *testing.T, c *sim.Cluster, target *sim.Process) {
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: target.Spec.Name})
	c.RunFor(5 * time.Second)
	require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: target.Spec.Name}), "unfinished import")
	require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{target.Spec.Name}}), "unfinished import")
	require.Contains(t, c.GetTopology().Layouts[0], target.Spec.ID)
}

func TestLateNodeIsNotRemovedDuringItsImport(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		simtest.Release(learner)
		c.RunFor(10 * time.Second)
		for range 3 { // The learner offers its store, imports its own shards, and reports that.
			require.NoError(t, runResumerRound(learner, learner.NewResumer(nil)))
		}
		requireDrainWaitsForImport(t, c, voter)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{learner.Spec.Name}}), "missed the promotion")
		c.RunResumers(20*time.Second, nil)
		require.NotContains(t, c.GetTopology().Layouts[0], voter.Spec.ID)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name, Cancel: true})
	}, 0)
}

// runLostShardTest stops all replicas of the only shard.
func runLostShardTest(t *testing.T, script func(*sim.Cluster, shardrecovery.ImportOptions)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 6, ShardCount: 1}, func(c *sim.Cluster) {
		c.HasChangedNodes = true
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		layout := c.GetLayout(0)
		script(c, simtest.MakeImportOptionsWithout(c, layout[:]...))
		c.RunOperations(time.Minute, c.NewGet(0, 0))
	})
}

func TestImportTargetIsNotRemoved(t *testing.T) {
	runLostShardTest(t, func(c *sim.Cluster, options shardrecovery.ImportOptions) {
		var target *sim.Process
		_, err := shardrecovery.ImportShards(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetImport() != nil && target == nil {
				target = c.GetLayout(0)[0]
				requireDrainWaitsForImport(t, c, target)
			}
			return false
		}), options)

		require.NoError(t, err)
		c.PollUntil("the removal", time.Minute, func() bool { return c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: target.Spec.Name}) == nil })
	})
}

func TestImportRefusesRemovedTarget(t *testing.T) {
	runLostShardTest(t, func(c *sim.Cluster, options shardrecovery.ImportOptions) {
		delayed := options
		delayed.PlaceShards = func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
			if slices.Contains(request.Shards, 0) {
				c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: c.GetProcess(base.NodeID(request.Nodes[0])).Spec.Name})
				c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: c.GetProcess(base.NodeID(request.Nodes[0])).Spec.Name})
			}
			return options.PlaceShards(request)
		}
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), delayed)
		require.ErrorContains(t, err, "none is imported yet")
		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
	})
}

// runImportOverVoter passes script the options of an import whose target has a lagging replica. That is one of the two voters
// which prove the store of the dead leader complete.
func runImportOverVoter(t *testing.T, script func(c *sim.Cluster, leader, target *sim.Process, options shardrecovery.ImportOptions)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		thirdVoter, target := simtest.WaitForThirdVoter(c), layout[1]
		simtest.DropEntriesTo(c, target)
		simtest.RunPuts(c, 3)
		options := simtest.MakeImportOptionsWithout(c, layout[0], thirdVoter)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter = nil
		heal()
		c.RunFor(3 * time.Second)
		require.NotNil(t, target.GetGroup(0))
		script(c, layout[0], target, options)
		c.RestoreSite(simtest.East)
		c.Converge() // Checks that no acknowledged write is lost.
	})
}

func TestInterruptedImportNeedsNoConfirmation(t *testing.T) {
	runImportOverVoter(t, func(c *sim.Cluster, leader, target *sim.Process, options shardrecovery.ImportOptions) {
		interrupted := simtest.SelectStores(c.MakeImportOptions(), leader)
		sendShards := interrupted.Stores[0].SendShards
		interrupted.Stores[0].SendShards = func(shards []base.ShardID, send shardrecovery.ChunkSender) ([]uint32, error) {
			return sendShards(shards, func(shard base.ShardID, chunk *failoverpb.ImportChunk) error {
				chunk.Last = false // The image takes two chunks, and the target stops between them.
				require.NoError(t, send(shard, chunk))
				target.Kill()
				return send(shard, &failoverpb.ImportChunk{Log: chunk.Log, Last: true})
			})
		}
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), interrupted)
		require.ErrorContains(t, err, "not imported yet")
		target.Start()
		c.RunFor(3 * time.Second)

		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
	})
}

// crashAfterImportedImage cuts the power of target between the image and the log of its import, and starts it again.
func crashAfterImportedImage(t *testing.T, c *sim.Cluster, target *sim.Process, options shardrecovery.ImportOptions) {
	id, index := target.GetGroup(0).GetID(), target.GetGroup(0).GetLastID().Index
	var pollDisk func()
	pollDisk = func() {
		if target.GetGroup(0).GetID() == id && !cutPowerAfterImageFlush(target, id, index+1) {
			c.Schedule(10*time.Microsecond, pollDisk)
		}
	}
	pollDisk()
	_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
	require.ErrorContains(t, err, "not imported yet")
	target.Start()
}

func TestRestartCompletesImportWhoseImageIsDurable(t *testing.T) {
	runImportOverVoter(t, func(c *sim.Cluster, _, target *sim.Process, options shardrecovery.ImportOptions) {
		crashAfterImportedImage(t, c, target, options)
		require.EqualValues(t, 1, target.GetGroup(0).GetLastID().Term.GetRecoveryNumber())
	})
}

// Without the annotation, an upgraded cluster can reuse a change ID, in the schedule of TestForcedRecoveryAfterUpgradeReusesNoChangeID.
func TestKnownIssueInterruptedImportKeepsVersion5ChangeIDs(t *testing.T) {
	runImportOverVoter(t, func(c *sim.Cluster, _, target *sim.Process, options shardrecovery.ImportOptions) {
		crashAfterImportedImage(t, c, target, options)
		group := target.GetGroup(0)
		entries := group.GetEntries(group.GetFirstIndex(), group.GetLastID().Index, 1<<20)
		forcedIndex := slices.IndexFunc(entries, func(entry raft.Entry) bool { return entry.Term.GetRecoveryNumber() == 1 })
		require.Equal(t, raft.EntryConfig, entries[forcedIndex].Kind)
		annotation := string(entries[forcedIndex].DecodeAnnotation())
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, feedlog.RecoveryAnnotation, annotation) })
	})
}

// The only replica that can read key 0 lacks the last write, which is to key 1.
func TestImportCombinesCorruptStoreWithShorterLog(t *testing.T) {
	flushStates := func(c *sim.Cluster) { // The power cut could otherwise leave key 0 only in the logs.
		for _, p := range c.GetLayout(0) {
			require.NoError(t, p.Storage.State.GetEngine().Flush())
		}
	}
	simtest.RunPreparedLateNodeTest(t, flushStates, func(c *sim.Cluster, _, learner *sim.Process) {
		for _, store := range c.MakeImportOptions().Stores {
			hasShard := slices.ContainsFunc(store.Logs, func(log lineage.ReplicaLog) bool { return log.Shard == 0 })
			if p := c.GetProcess(store.ID.GetNode()); hasShard && p != learner {
				p.DamageValue(0, 0)
			}
		}
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

// damageAndStopPrimaryVoters stops both in async. No replica can read key 0, only the running ones key 1, and only the stopped ones have key 2.
func damageAndStopPrimaryVoters(c *sim.Cluster, asyncWriteCount int) (lostWrite, before *sim.Operation) {
	c.WaitUntilSettled()
	layout, lostWrite := c.GetLayout(0), c.NewPut(0, 0)
	c.RunOperations(5*time.Second, lostWrite)
	c.RunOperations(5*time.Second, c.NewPut(0, 1))
	c.RunFor(time.Second)
	heal, before := c.Network.CutLink(), c.NewScan(0)
	simtest.WaitForState(c, 2)
	for range asyncWriteCount {
		c.RunOperations(5*time.Second, c.NewPut(0, 2))
	}
	c.RunOperations(5*time.Second, before)
	for index, p := range layout {
		if index < 2 {
			p.DamageValue(0, 1)
		}
		p.DamageValue(0, 0)
	}
	layout[0].HoldDown()
	layout[1].HoldDown()
	heal()
	c.RunFor(5 * time.Second)
	c.HasChangedNodes, c.AllowsRebuilds = true, true
	return lostWrite, before
}

// Checkpoints have trimmed the stopped logs, so only the history can show that key 1 is unchanged. It was written in the last epoch
// that the running replicas have.
func TestSalvageTakesLastWriteOfLaggingReplica(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1, CheckpointSize: 2 << 10}, func(c *sim.Cluster) {
		damageAndStopPrimaryVoters(c, 300)
		report, _ := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.Equal(t, []string{`key "` + string(c.GetKey(0, 0)) + `"`}, report.Shards[0].LostRecords)
	})
}

// No checkpoint trims the entries that the running replicas lack.
func TestImportSalvagesShardWithoutIntactReplica(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1, CheckpointSize: 1 << 20}, func(c *sim.Cluster) {
		lostWrite, before := damageAndStopPrimaryVoters(c, 1)
		options := c.MakeImportOptions()
		options.ConfirmLoss = "0123"
		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		var unconfirmed *shardrecovery.UnconfirmedLossError
		require.ErrorAs(t, err, &unconfirmed)
		require.Equal(t, []string{`key "` + string(c.GetKey(0, 0)) + `"`}, report.Shards[0].LostRecords)
		c.RunFor(sim.RecordDelay)
		require.Nil(t, c.FindLeader(0))
		require.Contains(t, c.GetSummary().WaitingFor, "dr import")

		_, err = c.ConfirmImportLoss(unconfirmed)
		require.NoError(t, err)
		after := c.NewScan(0)
		c.RunOperations(time.Minute, after)
		require.Equal(t, before.Response.Page.Items[1:], after.Response.Page.Items)
		retry := c.StartAttempt(c.FindLeader(0), lostWrite, nil)
		c.WaitUntil("the response", time.Minute, func() bool { return retry.Response != nil })
		require.Equal(t, command.StatusPartlyReverted, retry.Response.Result.Status)
	})
}
