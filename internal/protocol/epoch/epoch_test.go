package epoch

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	selfNode base.NodeID = 1
	peerNode base.NodeID = 2
)

// testNode has one replica, which is the only voter of shard 0. It is the Host of a Machine.
type testNode struct {
	commitSaveCount int
	unfinishedEpoch base.Epoch
	machine         *Machine
	replica         Replica
	// records are durable, and pendingSaves become so at syncRecords.
	records      map[string][]byte
	pendingSaves []func()
	sent         []message
	incarnation  base.IncarnationID
	// changeCount is added to the replica version. visitCount counts the requests for the replica.
	changeCount uint64
	visitCount  int
}

type raftHost struct {
	raft.Host
	messages []raft.Message
}

func (*raftHost) GetStateID() base.StateID               { return 0 }
func (*raftHost) SaveHardState(raft.HardState)           {}
func (*raftHost) SaveEntries(raft.EntryID, []raft.Entry) {}
func (h *raftHost) SendMessageAfterSync(m *raft.Message) { h.messages = append(h.messages, *m) }

func (*testNode) GetWallTime() time.Time  { return time.Unix(0, 0) }
func (n *testNode) HasTransactions() bool { return n.unfinishedEpoch != 0 }
func (n *testNode) FindUnfinishedEpoch(*Replica) base.Epoch {
	return cmp.Or(n.unfinishedEpoch, base.MaxEpoch)
}
func (n *testNode) SaveCommitIndexes()                                 { n.commitSaveCount++ }
func (*testNode) HasUnfinishedChange() bool                            { return false }
func (*testNode) GetStateID() base.StateID                             { return base.InitialStateID }
func (*testNode) ListReachableNodes() []base.NodeID                    { return nil }
func (*testNode) ListRelayTargets() []base.NodeID                      { return nil }
func (*testNode) IsNodeReachable(base.NodeID) bool                     { return true }
func (*testNode) ReleaseResponses()                                    {}
func (*testNode) PublishSnapshot(base.Snapshot, uint64, []base.NodeID) {}
func (n *testNode) GetReplicaVersion() uint64                          { return 1 + n.changeCount }
func (n *testNode) LoadRecord(key string) []byte                       { return n.records[key] }

func (n *testNode) IterateLeaders(yield func(*Replica) bool) { yield(n.FindReplica(0)) }

func (n *testNode) FindReplica(base.ShardID) *Replica {
	n.visitCount++
	return &n.replica
}

func (n *testNode) SendMessage(_ base.NodeID, data []byte) {
	sent, _ := decodeMessage(slices.Clone(data))
	n.sent = append(n.sent, sent)
}

func (n *testNode) SaveRecord(key string, value []byte, done func()) {
	n.pendingSaves = append(n.pendingSaves, func() { n.records[key] = value })
	if done != nil {
		n.pendingSaves = append(n.pendingSaves, done)
	}
}

func (n *testNode) syncRecords() {
	for _, finishSave := range n.pendingSaves {
		finishSave()
	}
	n.pendingSaves = nil
	n.machine.Advance(1, 0)
}

// restartNode loses the unsynced records, and elects the replica.
func (n *testNode) restartNode(t *testing.T) *testNode {
	host, id := &raftHost{}, base.MakeReplicaID(base.MakeStoreID(selfNode, 1), 1)
	config := &raft.Config{Members: []raft.Member{{ID: id, Voter: true}}, NextSerial: 2}
	group := raft.NewGroup(id, host, raft.InitialState{Applied: raft.ImageMeta{EntryID: raft.EntryID{Index: 1, Term: 1}, Config: config}})
	for group.Campaign(); len(host.messages) > 0; host.messages = host.messages[1:] {
		group.Step(&host.messages[0])
	}
	var err error
	n.machine, err = Open(n, n, selfNode)
	require.NoError(t, err)
	n.replica, n.pendingSaves = n.machine.MakeReplica(0, group), nil
	n.incarnation++
	n.machine.SetIdentity(1, 1, n.incarnation)
	n.machine.ResetReplicas(n.IterateLeaders)
	return n
}

func startNode(t *testing.T) *testNode {
	return (&testNode{records: map[string][]byte{}}).restartNode(t)
}

// deliverMessages returns the messages that the node sends in response to the last one.
func (n *testNode) deliverMessages(t *testing.T, messages ...message) []message {
	for _, delivered := range messages {
		n.sent = nil
		require.NoError(t, n.machine.ReceiveMessage(1, peerNode, appendMessage(nil, &delivered)))
		n.machine.Advance(1, 0)
	}
	return n.sent
}

func (n *testNode) beginEpoch(t *testing.T, epoch base.Epoch) []message {
	return n.deliverMessages(t, message{kind: kindPoll}, message{kind: kindBegin, epoch: epoch, count: 1e6})
}

func TestLeaderReportsOnlyOnceEpochIsDurable(t *testing.T) {
	n := startNode(t)
	require.Equal(t, kindBegun, n.beginEpoch(t, 5)[0].kind)
	require.True(t, n.machine.MustHold(5))
	require.False(t, n.machine.MustHold(4))
	require.Empty(t, n.deliverMessages(t, message{kind: kindRelease, epoch: 5, id: 1}))
	require.False(t, n.machine.MustHold(5))
	n.syncRecords()
	require.EqualValues(t, 1, n.sent[0].count)

	refusal := n.restartNode(t).beginEpoch(t, 5)[0]
	require.Equal(t, kindReport, refusal.kind)
	require.Zero(t, refusal.count)
}

func TestExpiredHoldFailsRound(t *testing.T) {
	n := startNode(t)
	n.beginEpoch(t, 5)
	n.machine.Advance(env.Instant(1).Add(timing.MaxResponseHold), 0)
	require.False(t, n.machine.MustHold(5))
	n.deliverMessages(t, message{kind: kindRelease, epoch: 5, id: 1})
	n.syncRecords()
	require.Empty(t, n.sent)
}

func TestReleaseForEarlierProcessFailsRound(t *testing.T) {
	n := startNode(t)
	n.beginEpoch(t, 5)
	require.Equal(t, kindBegun, n.restartNode(t).beginEpoch(t, 5)[0].kind)
	n.deliverMessages(t, message{kind: kindRelease, epoch: 5, id: 1})
	n.syncRecords()
	require.Empty(t, n.sent)
}

func TestMemberRejectsClaimsOfEarlierTermsAndReplicas(t *testing.T) {
	n := startNode(t)
	term := n.replica.Group.GetTerm()
	var list []byte
	for _, c := range []claim{{serial: 1, term: term}, {serial: 1, term: term - 1}, {serial: 2, term: term}} {
		list = appendClaim(list, c)
	}
	require.Equal(t, kindClaimsUnknown, n.deliverMessages(t, message{kind: kindClaims, epoch: 5, id: 7})[0].kind)
	require.Empty(t, n.deliverMessages(t, message{kind: kindClaims, epoch: 5, id: 7, data: list}))
	n.syncRecords()
	require.Equal(t, []byte{0b110}, n.sent[0].data)
}

func TestProgressSurvivesRestart(t *testing.T) {
	n := startNode(t)
	n.deliverMessages(t,
		message{kind: kindClaims, epoch: 6, id: 7, data: appendClaim(nil, claim{serial: 1, term: 9})},
		message{kind: kindClosure, epoch: 6, id: 7},
		message{kind: kindRecords, data: appendRecords(nil, []record{{5, 100, 1}, {7, 200, 2}})})
	for range 2 {
		n.machine.UpdateProgress(1, &topology.Topology{Layouts: []topology.Layout{{2: selfNode}, {3: selfNode}}}, func(shard base.ShardID) *Replica {
			return []*Replica{&n.replica, nil}[shard]
		})
		require.Zero(t, n.machine.GetProgress())
		n.syncRecords()
		expected := Progress{Snapshot: base.Snapshot{Cluster: 1, Generation: 1, Epoch: 5, UnixMilli: 100}, Missing: Bitmap{0b10}}
		require.Equal(t, expected, n.machine.GetProgress())
		n.restartNode(t)
	}
}

func TestProgressEndsAtUnfinishedPrepare(t *testing.T) {
	n := startNode(t)
	n.deliverMessages(t,
		message{kind: kindClaims, epoch: 8, id: 7, data: appendClaim(nil, claim{serial: 1, term: 9})},
		message{kind: kindClosure, epoch: 8, id: 7},
		message{kind: kindRecords, data: appendRecords(nil, []record{{5, 100, 1}, {7, 200, 2}})})
	// The last epoch is that of a replay, during which the replica still holds the stored snapshot.
	for index, epochs := range []struct{ unfinished, expected base.Epoch }{{6, 5}, {7, 7}, {2, 7}} {
		n.unfinishedEpoch = epochs.unfinished
		now := env.Instant(1).Add(time.Duration(index) * time.Second)
		n.machine.UpdateProgress(now, &topology.Topology{Layouts: []topology.Layout{{2: selfNode}}}, n.FindReplica)
		n.syncRecords()
		require.Equal(t, epochs.expected, n.machine.GetProgress().Snapshot.Epoch)
		require.Empty(t, n.machine.GetProgress().Missing)
		require.Equal(t, index+1, n.commitSaveCount)
	}
}

func TestSecondarySnapshotNeedsOneCompleteReplicaOfEachShard(t *testing.T) {
	layouts := []topology.Layout{{2: 1, 3: 2}, {2: 3, 3: 1}}
	progress := []Progress{1: {Snapshot: base.Snapshot{Epoch: 4}}, 2: {Snapshot: base.Snapshot{Epoch: 9}}, 3: {Snapshot: base.Snapshot{Epoch: 7}}}
	require.EqualValues(t, 7, FindSecondarySnapshot(layouts, progress).Epoch)
	progress[2].Missing.Add(0)
	require.EqualValues(t, 4, FindSecondarySnapshot(layouts, progress).Epoch)
	progress[1].Missing.Add(0)
	require.Zero(t, FindSecondarySnapshot(layouts, progress))
}

func TestCatalogSurvivesWrapAroundAndPromotion(t *testing.T) {
	n := startNode(t)
	catalog := n.machine.GetCatalog()
	requireStored := func() {
		n.syncRecords()
		var loaded Catalog
		require.NoError(t, loaded.loadChunks(n))
		require.True(t, slices.Equal(catalog.records, loaded.records))
		require.Equal(t, catalog.firstChunk, loaded.firstChunk)
	}
	var records []record
	for epoch := range base.Epoch(chunkCount*chunkLength + 1000) {
		records = append(records, record{epoch + 1, int64(epoch+1) * 1000, base.StateID(epoch)})
	}
	for added := range slices.Chunk(records, 300) {
		catalog.addRecords(n, added)
	}
	n.machine.ExpireSnapshots(catalog.FindOldestRetained(time.Unix(1<<40, 0), time.Hour))
	requireStored()
	require.Zero(t, catalog.FindByTime(900_000))
	require.EqualValues(t, 5000, catalog.FindByTime(5_000_999).Epoch)
	farFuture := time.Unix(1<<40, 0)
	require.Equal(t, catalog.GetNewest().Epoch-3600, catalog.FindOldestRetained(farFuture, time.Hour))

	n.machine.SetIdentity(1, 2, n.incarnation)
	catalog.addRecords(n, []record{{3, 50, 1}, {4, 40, 1}})
	requireStored()
	require.Equal(t, base.Snapshot{Cluster: 1, Generation: 2, Epoch: 4, UnixMilli: 40}, catalog.FindByTime(45))
}

func TestSnapshotTimesIncreaseWithinMaxClockSkew(t *testing.T) {
	newest := time.Unix(1_800_000_000, 0)
	catalog := Catalog{records: []record{{1, newest.UnixMilli(), 1}}}
	for clockOffset, expectedOffset := range map[time.Duration]time.Duration{
		time.Second: time.Second, 0: time.Millisecond, -59 * time.Second: time.Millisecond, -time.Hour: -time.Hour,
	} {
		require.Equal(t, newest.Add(expectedOffset).UnixMilli(), catalog.computeNextUnixMilli(newest.Add(clockOffset)))
	}
}

func FuzzReceiveMessage(f *testing.F) {
	for kind := kindPoll; kind <= kindRecords; kind++ {
		f.Add(appendMessage(nil, &message{kind: kind, epoch: 5, id: 1, data: []byte{0, 1, 2}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		n := startNode(t)
		n.beginEpoch(t, 5)
		_ = n.machine.ReceiveMessage(1, peerNode, data)
		n.syncRecords()
		require.GreaterOrEqual(t, n.machine.GetEpoch(), base.Epoch(5))
	})
}

// runRound returns whether the node has confirmed its leadership in epoch.
func (n *testNode) runRound(t *testing.T, epoch base.Epoch, beforeRelease func()) bool {
	n.beginEpoch(t, epoch)
	beforeRelease()
	n.deliverMessages(t, message{kind: kindRelease, epoch: epoch, id: 1})
	n.syncRecords()
	isConfirmed := slices.ContainsFunc(n.sent, func(sent message) bool { return sent.kind == kindReport && sent.count == 1 })
	n.deliverMessages(t, message{kind: kindRecords, data: appendRecords(nil, []record{{epoch, 100, 1}})})
	now := env.Instant(0).Add(time.Duration(epoch) * timing.SnapshotInterval)
	n.machine.Advance(now, 0)
	n.machine.UpdateProgress(now, &topology.Topology{Layouts: []topology.Layout{{2: selfNode}}}, n.FindReplica)
	n.syncRecords()
	return isConfirmed
}

func TestRoundsVisitNoIdleReplica(t *testing.T) {
	n := startNode(t)
	require.True(t, n.runRound(t, 1, func() {}))
	n.visitCount = 0
	for epoch := base.Epoch(2); epoch < 5; epoch++ {
		require.True(t, n.runRound(t, epoch, func() {}))
		require.True(t, n.replica.IsDurable(epoch))
		require.False(t, n.machine.HasApplied(&n.replica, epoch+1))
		require.Equal(t, epoch, n.machine.GetProgress().Snapshot.Epoch)
		require.Empty(t, n.machine.leader.round.listUnsettledIndexes())
	}
	require.Equal(t, invariants.Enabled, n.visitCount > 0, "only the expensive checks visit the replica")
}

func TestUncommittedEntryOfIdleLeaderDelaysClosure(t *testing.T) {
	n := startNode(t)
	require.True(t, n.runRound(t, 1, func() {}))
	require.NoError(t, n.replica.Group.ProposeNoop())
	require.EqualValues(t, 1, n.replica.Group.GetEpoch())
	n.replica.ObserveChange()
	require.True(t, n.runRound(t, 2, func() {}))
	require.False(t, n.replica.IsDurable(2))
	require.False(t, n.machine.HasApplied(&n.replica, 2))
	require.EqualValues(t, 1, n.machine.GetProgress().Snapshot.Epoch)
}

func TestClosurePassVisitsEveryLeadershipInSteps(t *testing.T) {
	const count = 2*closureStepCount + 1
	n := startNode(t)
	require.True(t, n.runRound(t, 1, func() {}))
	n.replica.Group.StepDown()
	r := n.machine.leader.round
	r.leaderships, r.isSettled = slices.Repeat(r.leaderships, count), make([]bool, count)
	pass := r.beginClosurePass(r.version)
	for _, expected := range []bool{false, false, true} {
		require.Equal(t, expected, pass.runStep(r, r.version))
	}
	require.Equal(t, slices.Repeat([]uint16{allMembers}, count), pass.incomplete)
}

func TestLeadershipThatEndsAfterPollIsNotConfirmed(t *testing.T) {
	n := startNode(t)
	require.True(t, n.runRound(t, 1, func() {}))
	require.False(t, n.runRound(t, 2, func() {
		n.replica.Group.StepDown()
		n.changeCount++
	}))
	require.False(t, n.replica.IsDurable(2))
}

// The pass omits a leadership that was settled in its own round.
func TestStoppedClosurePassDoesNotCloseNextRound(t *testing.T) {
	n := startNode(t)
	require.True(t, n.runRound(t, 1, func() {}))
	l := &n.machine.leader
	l.closing, l.closurePass = l.round, l.round.beginClosurePass(l.round.version)
	n.machine.StopRounds()
	require.NoError(t, n.replica.Group.ProposeNoop())
	n.replica.ObserveChange()
	require.True(t, n.runRound(t, 2, func() {}))
	require.EqualValues(t, 1, n.machine.GetProgress().Snapshot.Epoch, "the entry of epoch 1 is not committed")
}
