package removaldriver

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// testNode implements Host.
type testNode struct {
	t          *testing.T
	store      *kv.Store
	driver     *Driver
	leaders    []*testLeader
	tasks      []func()
	usedQueues map[env.Queue]bool
	isReleased bool
}

func newTestNode(t *testing.T) *testNode {
	store, err := kv.Open(enginetest.NewOpenDisk(kv.ListEngineKinds()).GetEngine(), kv.Options{})
	require.NoError(t, err)
	node := &testNode{t: t, store: store, usedQueues: map[env.Queue]bool{}}
	node.driver = NewDriver(node, store, 4<<10, env.RemovalQueueCount)
	return node
}

func (n *testNode) SubmitTask(queue env.Queue, work func() error, finish func()) {
	n.usedQueues[queue] = true
	n.tasks = append(n.tasks, func() {
		require.NoError(n.t, work())
		finish()
	})
}

func (n *testNode) IsReleased(Release) bool { return n.isReleased }

// testLeader implements Leadership.
type testLeader struct {
	*Shard
	entries              []raft.Entry
	hasEnded, isRefusing bool
}

func (l *testLeader) HasEnded() bool { return l.hasEnded }
func (l *testLeader) MarkDamaged()   { panic("the store is intact") }

func (l *testLeader) ProposeCommand(data []byte) base.LogIndex {
	if l.isRefusing {
		return 0
	}
	entry := l.entries[len(l.entries)-1]
	entry.Index, entry.Kind, entry.Data = entry.Index+1, raft.EntryNormal, data
	l.entries = append(l.entries, entry)
	return entry.Index
}

// addLeader adds a shard whose unapplied log writes keyCount keys, and then starts their removal.
func (n *testNode) addLeader(keyCount int) *testLeader {
	leader, shard := &testLeader{entries: []raft.Entry{{Index: 1, Term: 1, Epoch: 2, Kind: raft.EntryNoop}}}, base.ShardID(len(n.leaders))
	for index := range keyCount {
		leader.ProposeCommand(command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: fmt.Append(nil, index)}}}))
	}
	config := &raft.Config{NextSerial: 2, Members: []raft.Member{{ID: base.MakeReplicaID(base.MakeStoreID(1, 1), 1), Voter: true}}}
	lastIndex := leader.ProposeCommand(codec.AppendBytes(raft.AppendConfig(nil, config), command.AppendUndo(nil, command.Undo{Target: 2, IsHeld: true})))
	leader.entries[lastIndex-1].Kind, leader.entries[lastIndex-1].Term = raft.EntryConfig, base.MakeRecoveryTerm(base.RecoveriesPerGeneration)
	batch := n.store.NewBatch()
	require.NoError(n.t, batch.CreateShard(shard, raft.ImageMeta{}))
	require.NoError(n.t, batch.Commit())
	leader.Shard, n.leaders = n.driver.WatchShard(shard, leader, lastIndex, true), append(n.leaders, leader)
	return leader
}

func (n *testNode) runTicks(count int) {
	for range count {
		for _, leader := range n.leaders {
			if _, appliedIndex := n.store.GetRemovalState(leader.id); int(appliedIndex) < len(leader.entries) && !leader.hasEnded {
				batch := n.store.NewBatch()
				require.NoError(n.t, batch.Apply(leader.id, leader.entries[appliedIndex:], nil))
				require.NoError(n.t, batch.Commit())
				n.driver.AdvanceShard(leader.Shard)
			}
		}
		n.driver.RunTick()
		for n.driver.SubmitPlanning(); len(n.tasks) > 0; n.tasks = n.tasks[1:] {
			n.tasks[0]()
		}
		require.LessOrEqual(n.t, len(n.listPlanningLeaders()), maxPlannerCount)
	}
}

func (n *testNode) listPlanningLeaders() []*testLeader {
	return slices.DeleteFunc(slices.Clone(n.leaders), func(leader *testLeader) bool { return leader.plan.planner == nil })
}

func TestShortRemovalPassesLongOnes(t *testing.T) {
	node := newTestNode(t)
	for range 3 * maxPlannerCount {
		node.addLeader(200)
	}
	short := node.addLeader(1)
	node.runTicks(10)
	for _, leader := range node.leaders {
		require.Equal(t, leader != short, leader.IsLocked())
	}
	for _, leader := range node.listPlanningLeaders() {
		leader.hasEnded = true
	}
	node.runTicks(1000)
	require.Empty(t, node.listPlanningLeaders())
	for _, leader := range node.leaders {
		require.Equal(t, leader.hasEnded, leader.IsLocked())
	}
}

func TestRefusedProposalsAreRepeated(t *testing.T) {
	node := newTestNode(t)
	leader := node.addLeader(1)
	countSetsAfterTicks := func(isRefusing bool) int {
		leader.isRefusing = isRefusing
		node.runTicks(10)
		state, _ := node.store.GetRemovalState(0)
		return len(state.ListSets())
	}
	require.Equal(t, []int{0, 1}, []int{countSetsAfterTicks(true), countSetsAfterTicks(false)})
	node.isReleased = true
	require.Equal(t, []int{1, 0}, []int{countSetsAfterTicks(true), countSetsAfterTicks(false)})
}

func TestRemovalsArePlannedOnAllLanes(t *testing.T) {
	for _, keyCount := range []int{1, 200} {
		node := newTestNode(t)
		for range 4 * maxPlannerCount {
			node.addLeader(keyCount)
		}
		node.runTicks(5)
		require.Len(t, node.usedQueues, env.RemovalQueueCount, "keyCount=%d", keyCount)
	}
}
