package catchup

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// The test cluster has one node for each slot, and every shard has the same layout.
const (
	leaderNode base.NodeID = iota + 1
	followerNode
	voterNode
	learnerNode

	crossSiteDelay = 750 * time.Microsecond
	taskDuration   = 100 * time.Microsecond
	flushDuration  = 50 * time.Millisecond
)

type testEvent struct {
	at  env.Instant
	run func()
}

// linkRecord is one response that crossed the link.
type linkRecord struct {
	at   env.Instant
	to   base.NodeID
	size int
}

// testCluster runs Managers on a virtual clock, over real Raft groups and in-memory stores. The groups
// are all followers: the test commits entries by passing them to AppendCommitted.
type testCluster struct {
	minImageTerm base.Term
	t            require.TestingT
	now          env.Instant
	random       *rand.Rand
	events       []testEvent // Sorted by time.
	topology     *topology.Topology
	nodes        map[base.NodeID]*testNode
	link         []linkRecord
	lossRate     float64
	// linkBytesPerSecond, unless it is zero, limits the responses that cross the link. linkIdleAt is when those so far have left.
	linkBytesPerSecond float64
	linkIdleAt         env.Instant
	// dropsNotices discards every kindNotice payload.
	dropsNotices bool
	hasSpareLink bool
}

type testNode struct {
	env.Environment // The Manager uses only the methods below.
	cluster         *testCluster
	id              base.NodeID
	store           *kv.Store
	manager         *Manager
	groups          []*raft.Group
	wakeAt          env.Instant
	isDown          bool
	isBackpressured bool
	// extraTaskDuration slows the bulk queue.
	extraTaskDuration time.Duration
	// pausedUntil delays the node's frames, which are then all delivered at once.
	pausedUntil              env.Instant
	installCount, flushCount int
	pullCount                int // In the requests that the node has sent.
	finishedShards           []base.ShardID
	flushWaiters             []func()
}

// silentRaftHost discards the output of a group.
type silentRaftHost struct{}

func (silentRaftHost) GetStateID() base.StateID               { return base.InitialStateID }
func (silentRaftHost) HasBacklog(base.ReplicaID) bool         { return false }
func (silentRaftHost) IsReachable(base.ReplicaID) bool        { return true }
func (silentRaftHost) SendMessage(*raft.Message)              {}
func (silentRaftHost) SendMessageAfterSync(*raft.Message)     {}
func (silentRaftHost) SaveHardState(raft.HardState)           {}
func (silentRaftHost) SaveEntries(raft.EntryID, []raft.Entry) {}
func (silentRaftHost) ConfirmRead(uint64, base.LogIndex)      {}
func (silentRaftHost) RequestCatchUp()                        {}

func makeReplicaID(node base.NodeID) base.ReplicaID {
	return base.MakeReplicaID(base.MakeStoreID(node, 1), uint32(node))
}

// newTestCluster bootstraps shardCount shards. The replicas on emptyNodes have no state.
func newTestCluster(t require.TestingT, shardCount int, emptyNodes ...base.NodeID) *testCluster {
	c := &testCluster{t: t, now: env.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 2)), nodes: map[base.NodeID]*testNode{}}
	c.topology = &topology.Topology{Layouts: slices.Repeat([]topology.Layout{{leaderNode, followerNode, voterNode, learnerNode}}, shardCount)}
	c.topology.ClusterVersion = version.V6
	meta := raft.ImageMeta{EntryID: raft.EntryID{Index: 1, Term: 1}, Config: &raft.Config{NextSerial: 5}}
	for id := leaderNode; id <= learnerNode; id++ {
		site := base.SiteID((id - 1) / 2)
		c.topology.Nodes = append(c.topology.Nodes, topology.Node{ID: id, Site: site, StoreSerial: 1})
		meta.Config.Members = append(meta.Config.Members, raft.Member{ID: makeReplicaID(id), Site: site, Voter: id != learnerNode})
	}
	for id := leaderNode; id <= learnerNode; id++ {
		store, err := kv.Open(enginetest.NewOpenDisk(kv.ListEngineKinds()).GetEngine(), kv.Options{})
		require.NoError(t, err)
		store.RaiseVersion(version.Latest)
		node := &testNode{cluster: c, id: id, store: store}
		for shard := range base.ShardID(shardCount) {
			var state raft.InitialState
			if !slices.Contains(emptyNodes, id) {
				state.Applied = meta
				node.updateStore(func(batch *kv.Batch) error { return batch.CreateShard(shard, meta) })
			}
			node.groups = append(node.groups, raft.NewGroup(makeReplicaID(id), silentRaftHost{}, state))
		}
		node.restartManager(1 << 30)
		c.nodes[id] = node
	}
	return c
}

func (n *testNode) restartManager(budget int64) {
	if n.manager != nil {
		for shard := range n.groups {
			n.manager.Cancel(base.ShardID(shard))
		}
	}
	n.manager = New(n, n, n.store, Options{
		Self: *n.cluster.topology.FindNode(n.id), Logger: slog.New(slog.DiscardHandler), Scheduler: &maintenance.Scheduler{},
	})
	n.manager.SetBudget(budget)
}

func (n *testNode) updateStore(update func(*kv.Batch) error) {
	batch := n.store.NewBatch()
	require.NoError(n.cluster.t, update(batch))
	require.NoError(n.cluster.t, batch.Commit())
}

// scheduleEvent runs an input of the node after delay, and then advances its Manager.
func (n *testNode) scheduleEvent(delay time.Duration, run func()) {
	c := n.cluster
	at := c.now.Add(delay)
	index, _ := slices.BinarySearchFunc(c.events, at+1, func(event testEvent, at env.Instant) int { return cmp.Compare(event.at, at) })
	c.events = slices.Insert(c.events, index, testEvent{at: at, run: func() {
		run()
		if deadline := n.manager.Advance(); deadline != env.Never && (deadline < n.wakeAt || n.wakeAt <= c.now) {
			n.wakeAt = deadline
			n.scheduleEvent(deadline.Sub(c.now), func() {})
		}
	}})
}

// runUntil processes events until isDone holds or timeout has passed, and returns the virtual duration.
func (c *testCluster) runUntil(timeout time.Duration, isDone func() bool) time.Duration {
	start := c.now
	for !isDone() {
		if len(c.events) == 0 || c.events[0].at > start.Add(timeout) {
			c.now = start.Add(timeout)
			break
		}
		event := c.events[0]
		c.now, c.events = event.at, c.events[1:]
		event.run()
	}
	return c.now.Sub(start)
}

func (c *testCluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return false })
}

// startCatchUp delivers the leader's MessageCatchUp for every shard to each node.
func (c *testCluster) startCatchUp(ids ...base.NodeID) {
	for _, id := range ids {
		node := c.nodes[id]
		node.scheduleEvent(0, func() {
			for shard := range base.ShardID(len(node.groups)) {
				node.receiveCatchUpMessage(shard)
			}
		})
	}
	c.runFor(0)
}

func (n *testNode) receiveCatchUpMessage(shard base.ShardID) {
	source := n.cluster.nodes[followerNode].groups[shard]
	n.groups[shard].Step(&raft.Message{
		Type: raft.MessageCatchUp, From: makeReplicaID(leaderNode), To: makeReplicaID(n.id),
		Term: source.GetTerm(), Commit: source.GetCommitIndex(),
	})
	n.manager.Start(shard)
}

// requireCaughtUp waits for the transfers of the nodes, compares their state with that of followerNode,
// and returns the virtual duration.
func (c *testCluster) requireCaughtUp(ids ...base.NodeID) time.Duration {
	isDone := func() bool {
		return !slices.ContainsFunc(ids, func(id base.NodeID) bool { return len(c.nodes[id].manager.puller.transfers) > 0 })
	}
	duration := c.runUntil(10*time.Minute, isDone)
	require.True(c.t, isDone(), "transfers did not finish")
	for shard := range base.ShardID(len(c.topology.Layouts)) {
		expected := c.nodes[followerNode].computeChecksum(shard)
		for _, id := range ids {
			require.Equal(c.t, expected, c.nodes[id].computeChecksum(shard), "node=%d, shard=%d", id, shard)
		}
	}
	return duration
}

func (n *testNode) computeChecksum(shard base.ShardID) kv.Checksum {
	image, err := n.store.OpenImage(shard)
	require.NoError(n.cluster.t, err)
	defer image.Close()
	checksum, err := image.ComputeChecksum()
	require.NoError(n.cluster.t, err)
	return checksum
}

// makeEntries returns entries of term after previous. Each puts a random value; some also delete a key.
func (c *testCluster) makeEntries(previous raft.EntryID, term base.Term, count, valueSize int) []raft.Entry {
	entries := make([]raft.Entry, count)
	for i := range entries {
		index, value := previous.Index+base.LogIndex(i+1), make([]byte, valueSize)
		for j := range value {
			value[j] = byte(c.random.Uint32())
		}
		writes := []command.Write{{Key: fmt.Appendf(nil, "key-%d", index), Value: value}}
		if index%16 == 0 {
			writes = append(writes, command.Write{Key: fmt.Appendf(nil, "key-%d", index/2), Delete: true})
		}
		entries[i] = raft.Entry{Index: index, Term: term, Data: command.AppendCommand(nil, &command.Command{Writes: writes})}
	}
	return entries
}

// commitEntries commits count writes in the primary site, and returns their data size.
func (c *testCluster) commitEntries(shard base.ShardID, count, valueSize int) (size int) {
	previous := c.nodes[followerNode].groups[shard].GetLastID()
	entries := c.makeEntries(previous, 3, count, valueSize)
	for _, id := range []base.NodeID{leaderNode, followerNode} {
		require.NoError(c.t, c.nodes[id].AppendCommitted(shard, 3, 0, previous, entries))
	}
	for i := range entries {
		size += len(entries[i].Data)
	}
	return size
}

// archiveLog moves the in-memory log of shard to the archive, on the shard's apply queue.
func (n *testNode) archiveLog(shard base.ShardID) {
	previous, entries := n.GetMemoryEntries(shard, n.groups[shard].GetFirstIndex(), math.MaxInt)
	n.groups[shard].Compact(n.groups[shard].GetCommitIndex())
	n.SubmitOrdered(shard, func() error {
		n.updateStore(func(batch *kv.Batch) error { return batch.Archive(shard, previous, entries, kv.ArchiveSequential) })
		return nil
	}, func() {})
}

func (n *testNode) discardLog(shard base.ShardID) {
	commit := n.groups[shard].GetCommitIndex()
	n.groups[shard].Compact(commit)
	n.updateStore(func(batch *kv.Batch) error { return batch.TrimArchive(shard, commit) })
}

// sumLinkSize returns the bytes of the responses that crossed the link to the nodes.
func (c *testCluster) sumLinkSize(ids ...base.NodeID) (size int) {
	for _, record := range c.link {
		if slices.Contains(ids, record.to) {
			size += record.size
		}
	}
	return size
}

// computeMaxWindowSize returns the most bytes that crossed the link in any one second.
func (c *testCluster) computeMaxWindowSize() (maxSize int) {
	first, size := 0, 0
	for _, record := range c.link {
		for size += record.size; record.at.Sub(c.link[first].at) > time.Second; first++ {
			size -= c.link[first].size
		}
		maxSize = max(maxSize, size)
	}
	return maxSize
}

func (n *testNode) GetInstant() env.Instant         { return n.cluster.now }
func (n *testNode) GetRandom() *rand.Rand           { return n.cluster.random }
func (n *testNode) GetTopology() *topology.Topology { return n.cluster.topology }
func (n *testNode) IsBackpressured() bool           { return n.isBackpressured }
func (n *testNode) HasSpareLink() bool              { return n.cluster.hasSpareLink }

func (n *testNode) BeginInstall(base.ShardID, raft.EntryID, bool) bool { return true }

func (n *testNode) IsReachable(store base.StoreID) bool {
	return !n.cluster.nodes[store.GetNode()].isDown
}

func (n *testNode) ChooseParallelism(int) int  { return 1 }
func (n *testNode) RunParallel(int, func(int)) { panic("catch-up has no parallel steps") }

func (n *testNode) SubmitTask(_ env.Queue, task env.Task) {
	n.scheduleEvent(taskDuration+n.extraTaskDuration, func() {
		task.Run()
		task.Finish()
	})
}

// SubmitOrdered is slower than SubmitTask, so that the bulk queue can overtake an apply queue.
func (n *testNode) SubmitOrdered(_ base.ShardID, run func() error, finish func()) {
	n.scheduleEvent(5*taskDuration, func() {
		require.NoError(n.cluster.t, run())
		finish()
	})
}

func (n *testNode) SubmitFlush(finish func()) {
	if n.flushWaiters = append(n.flushWaiters, finish); len(n.flushWaiters) > 1 {
		return
	}
	n.scheduleEvent(flushDuration, func() {
		waiters := n.flushWaiters
		n.flushWaiters = nil
		n.flushCount++
		for _, waiter := range waiters {
			waiter()
		}
	})
}

func (n *testNode) SendBulk(to base.NodeID, payload []byte) {
	payload = bytes.Clone(payload)
	c, receiver := n.cluster, n.cluster.nodes[to]
	isCrossSite := c.topology.FindNode(n.id).Site != c.topology.FindNode(to).Site
	delay := max(n.pausedUntil.Sub(c.now), 0)
	if isCrossSite {
		delay += crossSiteDelay
	}
	message, err := decodeEnvelope(payload)
	require.NoError(c.t, err)
	if message.kind == kindRequest {
		sent, err := decodeRequest(message)
		require.NoError(c.t, err)
		n.pullCount += len(sent.pulls)
	}
	if n.isDown || receiver.isDown || c.dropsNotices && message.kind == kindNotice || c.random.Float64() < c.lossRate {
		return
	}
	if isCrossSite && message.kind != kindRequest && c.linkBytesPerSecond > 0 {
		seconds := float64(wire.HeaderSize+len(payload)) / c.linkBytesPerSecond
		c.linkIdleAt = max(c.linkIdleAt, c.now).Add(time.Duration(seconds * float64(time.Second)))
		delay += c.linkIdleAt.Sub(c.now)
	}
	receiver.scheduleEvent(delay, func() {
		if isCrossSite && message.kind != kindRequest {
			c.link = append(c.link, linkRecord{at: c.now, to: to, size: wire.HeaderSize + len(payload)})
		}
		receiver.manager.ReceiveFrame(base.MakeStoreID(n.id, 1), payload)
	})
}

func (n *testNode) GetReplica(shard base.ShardID) (ReplicaView, bool) {
	if int(shard) >= len(n.groups) {
		return ReplicaView{}, false
	}
	view := MakeReplicaView(n.groups[shard])
	view.MinImageTerm = n.cluster.minImageTerm
	return view, true
}

func (n *testNode) GetMemoryEntries(shard base.ShardID, from base.LogIndex, maxBytes int) (raft.EntryID, []raft.Entry) {
	group := n.groups[shard]
	term, isInMemory := group.GetEntryTerm(from - 1)
	require.True(n.cluster.t, isInMemory)
	return raft.EntryID{Index: from - 1, Term: term}, group.GetEntries(from, group.GetCommitIndex(), maxBytes)
}

func (n *testNode) AppendCommitted(shard base.ShardID, term base.Term, retain base.LogIndex, previous raft.EntryID, entries []raft.Entry) error {
	err := n.groups[shard].AppendCommitted(term, retain, previous, entries)
	if committed := n.groups[shard].TakeCommitted(math.MaxInt); len(committed) > 0 {
		n.updateStore(func(batch *kv.Batch) error { return batch.Apply(shard, committed, nil) })
	}
	return err
}

func (n *testNode) FinishInstall(shard base.ShardID, term base.Term, _ base.LogIndex, meta *raft.ImageMeta) {
	n.installCount++
	n.groups[shard].InstallImage(term, *meta)
}

func (n *testNode) FinishCatchUp(shard base.ShardID) {
	n.finishedShards = append(n.finishedShards, shard)
}
