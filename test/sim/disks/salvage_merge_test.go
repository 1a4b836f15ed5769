package disks

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// findAllLosses requires that each shard can be salvaged. The result is indexed by shard.
func findAllLosses(t *testing.T, c *sim.Cluster) []salvage.ShardLoss {
	for _, p := range c.GetNodes() {
		p.Storage.State.StartScrub()
	}
	c.RunFor(sim.RepairRoundDuration)
	losses := make([]salvage.ShardLoss, c.Options.ShardCount)
	for _, p := range c.GetNodes() {
		for _, loss := range p.FindLosses() {
			losses[loss.Shard] = loss
		}
	}
	for _, loss := range losses {
		require.NoError(t, loss.Refusal)
		require.NotZero(t, loss.Plan.Replica)
	}
	return losses
}

func salvageAndSettle(t *testing.T, c *sim.Cluster, losses []salvage.ShardLoss) {
	require.NoError(t, c.NewSalvageCoordinator().SalvageShards(losses))
	c.RunFor(sim.RepairRoundDuration)
	c.WaitUntilSettled()
	c.CheckReplicas()
}

func getStoredItems(t *testing.T, store *kv.Store, shard base.ShardID, key []byte) []command.Item {
	page, err := store.Query(shard, &command.Query{Kind: command.QueryGet, Key: key})
	require.NoError(t, err)
	return page.Items
}

// Each replica gets its own damage, and stops at the first transaction that needs a damaged key.
func TestRandomSalvages(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: seed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}
			simtest.RunScenario(t, options, func(c *sim.Cluster) { runRandomSalvage(t, c) })
		})
	}
}

const salvageKeyCount = 20

func getSalvageKey(c *sim.Cluster, index int) []byte {
	return fmt.Appendf(c.GetKey(0, 0), "/%02d", index)
}

// damageRandomKeys returns the keys that no replica can read afterwards.
func damageRandomKeys(c *sim.Cluster) (isLost [salvageKeyCount]bool) {
	var readerCounts [salvageKeyCount]int
	damageRate := sim.DrawItem(c, []float64{0.1, 0.4, 0.6})
	for slot, p := range c.GetLayout(0) {
		keys := p.ListStateKeys([]byte{'d'})
		first := c.Random.IntN(salvageKeyCount - 3)
		for index, key := range keys {
			if index == slot || c.DrawChance(damageRate) {
				p.Storage.State.DamageValue(key)
			}
		}
		if c.DrawChance(0.5) {
			p.Storage.State.DamageRange(engine.KeyRange{Start: keys[first], End: keys[first+3]})
		}
		p.Storage.State.StartScrub()
		for index, key := range keys {
			if _, _, err := p.Storage.State.GetEngine().Get(key, nil); err == nil {
				readerCounts[index]++
			}
		}
	}
	for index, count := range readerCounts {
		isLost[index] = count == 0
	}
	return isLost
}

func runRandomSalvage(t *testing.T, c *sim.Cluster) {
	c.WaitUntilSettled()
	var items [salvageKeyCount][]command.Item
	for index := range items {
		value := fmt.Append(nil, "first", index)
		put := c.NewWrite(0, command.Command{Writes: []command.Write{{Key: getSalvageKey(c, index), Value: value}}})
		c.RunOperations(time.Second, put)
		items[index] = []command.Item{{Value: value, Version: put.Response.Result.Version}}
	}
	c.CheckReplicas()
	for _, p := range c.GetNodes() {
		require.NoError(t, p.Storage.State.GetEngine().Flush()) // A restart would otherwise rewrite the damaged values from the log.
	}
	isLost := damageRandomKeys(c)
	c.RunFor(sim.RepairRoundDuration)
	for number := range c.Random.IntN(40) {
		// Nothing overwrites the first keys, so every replica stays damaged.
		read, written := c.Random.IntN(salvageKeyCount), topology.SlotCount+c.Random.IntN(salvageKeyCount-topology.SlotCount)
		condition := command.Condition{Key: getSalvageKey(c, read)}
		_, leaderErr := c.FindLeader(0).GetNode().GetStore().Query(0, &command.Query{Kind: command.QueryGet, Key: condition.Key})
		if leaderErr != nil && c.DrawChance(0.85) {
			continue
		}
		isApplied := len(items[read]) == 0 || c.DrawChance(0.7)
		if isApplied && len(items[read]) > 0 {
			condition.Version = items[read][0].Version
		}
		write := command.Write{Key: getSalvageKey(c, written), Delete: c.DrawChance(0.3)}
		if !write.Delete {
			write.Value = fmt.Append(nil, number)
		}
		operation := c.NewWrite(0, command.Command{Conditions: []command.Condition{condition}, Writes: []command.Write{write}})
		attempt := c.SubmitAttempt(c.FindLeader(0), operation)
		c.RunFor(300 * time.Millisecond)
		entry := attempt.Entry
		require.NotZero(t, entry.Index, "%+v", attempt.Response)
		isLost[written] = isLost[read] || isLost[written] && !isApplied
		if isApplied && write.Delete {
			items[written] = nil
		} else if isApplied {
			items[written] = []command.Item{{Value: write.Value, Version: base.ComputeVersion(entry.Term, entry.Index)}}
		}
		if leaderErr != nil {
			break // A leader that has stopped accepts no write.
		}
	}
	losses := findAllLosses(t, c)
	if c.DrawChance(0.3) { // The command is interrupted after it has stopped the replicas.
		_, err := sim.SalvageNode{Process: c.FindLeader(0)}.ProposeSalvage(0, &losses[0].Plan)
		require.NoError(t, err)
		c.RunFor(time.Second)
		restarted := sim.DrawItem(c, c.GetNodes())
		restarted.CutPower()
		restarted.Start()
		losses = findAllLosses(t, c)
	}
	salvageAndSettle(t, c, losses)
	for index, expected := range items {
		key := getSalvageKey(c, index)
		require.Equal(t, isLost[index], losses[0].Plan.Loss.ContainsKey(key), "key=%s", key)
		if isLost[index] {
			expected = nil
		}
		require.Equal(t, expected, getStoredItems(t, c.FindLeader(0).GetNode().GetStore(), 0, key), "key=%s", key)
	}
}

// The intact replicas are further behind than the retained log. One of their keys is current, and one was deleted since.
// The confirmation takes longer than history_retention.
func TestSalvageTakesOnlyUnchangedKeysFromLaggingReplica(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10, Settings: topology.MakeDefaultSettings()}
	options.Settings.HistoryRetention = time.Minute
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		keys, layout := [][]byte{getSalvageKey(c, 0), getSalvageKey(c, 1), getSalvageKey(c, 2)}, c.GetLayout(0)
		for _, key := range keys {
			c.RunOperations(time.Second, c.NewWrite(0, command.Command{Writes: []command.Write{{Key: key, Value: key}}}))
		}
		c.RunFor(3 * time.Second) // The keys then belong to an earlier epoch than the last entry of the lagging replicas.
		c.RunOperations(time.Second, c.NewPut(0, 1))
		c.CheckReplicas()
		c.RunFor(time.Second)
		stored := layout[0].ListStateKeys([]byte{'d'})
		simtest.TrimLogWithTwoReplicasDown(c)
		c.RunOperations(time.Minute, c.NewWrite(0, command.Command{Writes: []command.Write{{Key: keys[1], Delete: true}}}))
		for _, p := range []*sim.Process{layout[0], layout[2]} {
			p.Storage.State.DamageRange(engine.KeyRange{Start: stored[0], End: stored[2]})
		}
		sim.MakeGroupStart(layout[:])()
		losses := findAllLosses(t, c)
		require.Equal(t, []string{fmt.Sprintf("key %q", keys[1])}, losses[0].Plan.Loss.DescribeRanges())
		c.RunFor(2 * options.Settings.HistoryRetention)
		salvageAndSettle(t, c, losses)
		store := layout[0].GetNode().GetStore()
		require.Equal(t, keys[0], getStoredItems(t, store, 0, keys[0])[0].Value)
		require.Empty(t, getStoredItems(t, store, 0, keys[1]))
	})
}

// Each node has one unreadable range across both shards, whose salvages run on different nodes.
func TestSalvagesThatShareRangesDoNotDeadlock(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 2}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		kept, lost := c.NewPut(0, 0), c.NewPut(0, 1)
		c.RunOperations(time.Minute, kept, lost, c.NewPut(1, 0), c.NewPut(1, 1))
		c.CheckReplicas()
		for _, p := range c.GetNodes() {
			keys := p.ListStateKeys([]byte{'d'})
			p.Storage.State.DamageRange(engine.KeyRange{Start: keys[1], End: keys[3]})
		}
		// Until the heartbeats have announced all damage, a leader could hand over to the leader of the other shard.
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Lane == env.LaneControl }
		c.RunFor(time.Second)
		c.Network.Filter = nil
		losses := findAllLosses(t, c)
		require.NotEqual(t, losses[0].Plan.Replica.GetNode(), losses[1].Plan.Replica.GetNode())
		salvageAndSettle(t, c, losses)
		for index, expected := range []command.Status{command.StatusApplied, command.StatusPartlyReverted} {
			request := command.Request{Command: []*sim.Operation{kept, lost}[index].Request.Command}
			var status command.Status
			request.Responder = sim.ResponderFunc(func(response *command.Response) { status = response.Result.Status })
			leader := c.FindLeader(0)
			leader.Call(func() { leader.GetNode().SubmitRequests(request) })
			c.RunFor(time.Second)
			require.Equal(t, expected, status)
		}
	})
}

func TestSalvageKeepsKeyOverwrittenSinceListing(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1))
		c.CheckReplicas()
		for _, p := range c.GetNodes() {
			p.DamageValue(0, 1)
			p.DamageValue(0, 0)
		}
		losses := findAllLosses(t, c)
		put := c.NewPut(0, 1)
		c.RunOperations(time.Minute, put)
		salvageAndSettle(t, c, losses)
		items := getStoredItems(t, c.FindLeader(0).GetNode().GetStore(), 0, c.GetKey(0, 1))
		require.Equal(t, []command.Item{{Value: put.Command.Writes[0].Value, Version: put.Response.Result.Version}}, items)
	})
}

// The first keys of the unreadable range are overwritten, so they adjoin the intact keys before it.
func TestSalvageReadsOverwrittenKeysAtStartOfUnreadableRange(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		keys := [][]byte{getSalvageKey(c, 0), getSalvageKey(c, 1), engine.MakeSuccessor(getSalvageKey(c, 1)), getSalvageKey(c, 2), getSalvageKey(c, 3)}
		putKeys := func(keys [][]byte) {
			for _, key := range keys {
				c.RunOperations(time.Minute, c.NewWrite(0, command.Command{Writes: []command.Write{{Key: key, Value: key}}}))
			}
		}
		putKeys(keys)
		c.CheckReplicas()
		for slot, p := range c.GetLayout(0) {
			stored := p.ListStateKeys([]byte{'d'})
			p.Storage.State.DamageRange(engine.KeyRange{Start: stored[slot/2], End: stored[4]})
		}
		putKeys(keys[1:3])
		salvageAndSettle(t, c, findAllLosses(t, c))
		for _, key := range keys[:3] {
			require.Equal(t, key, getStoredItems(t, c.FindLeader(0).GetNode().GetStore(), 0, key)[0].Value)
		}
	})
}

// damageFirstTwoKeys makes the range from the first key to the third unreadable on every node.
func damageFirstTwoKeys(s *simtest.ReconciledShard) {
	s.CheckReplicas()
	for _, p := range s.GetNodes() {
		stored := p.ListStateKeys([]byte{'d'})
		p.Storage.State.DamageRange(engine.KeyRange{Start: stored[0], End: stored[2]})
	}
}

// Later writes split the listed range into so many parts that the merge joins them, but not across the key that the
// listing has excluded.
func TestSalvageAfterManyWritesIntoUnreadableRange(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakePut("a0", 0), s.MakePut("y0", 0), s.MakePut("z0", 0))
		damageFirstTwoKeys(s)
		s.CommitTransaction(s.MakePut("b0", 0))
		losses := findAllLosses(t, s.Cluster)
		var writes []command.Write
		for index := range 120 {
			writes = append(writes, s.MakePut(fmt.Sprintf("c%d/0", index), 0))
		}
		s.CommitTransaction(writes...)
		salvageAndSettle(t, s.Cluster, losses)
		require.Len(t, s.ReadContents(), len(writes)+2)
	})
}

// The deleted key is in no table. Once the delete is applied, nothing distinguishes it from the unreadable ones around it.
func TestSalvageListsPendingDeleteInUnreadableRange(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakePut("a0", 0), s.MakePut("b0", 0), s.MakePut("z0", 0))
		damageFirstTwoKeys(s)
		findAllLosses(t, s.Cluster)
		leader := s.FindLeader(0)
		simtest.DropReplicationTo(s.Cluster, s.GetNodes()...)
		s.SubmitAttempt(leader, s.NewWrite(0, command.Command{Writes: []command.Write{{Key: s.MakeKey("c0"), Delete: true}}}))
		s.RunFor(10 * time.Millisecond)
		losses := leader.FindLosses()
		s.Network.Filter = nil
		salvageAndSettle(t, s.Cluster, losses)
		require.Len(t, s.ReadContents(), 1)
	})
}
