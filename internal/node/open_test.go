package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// manualEnvironment discards frames, and runs tasks only when a test asks for it.
type manualEnvironment struct {
	now       env.Instant
	random    *rand.Rand
	tasks     []env.Task
	stopCause error
}

func (e *manualEnvironment) GetInstant() env.Instant                 { return e.now }
func (e *manualEnvironment) GetWallTime() time.Time                  { return time.Unix(0, int64(e.now)) }
func (e *manualEnvironment) GetRandom() *rand.Rand                   { return e.random }
func (e *manualEnvironment) SetPeer(topology.Node)                   {}
func (e *manualEnvironment) SendFrame(base.NodeID, env.Lane, []byte) {}
func (e *manualEnvironment) SubmitTask(_ env.Queue, task env.Task)   { e.tasks = append(e.tasks, task) }
func (e *manualEnvironment) Stop(cause error)                        { e.stopCause = cause }

// runUntilIdle advances n until it submits no more tasks.
func (e *manualEnvironment) runUntilIdle(n *Node) {
	for n.Advance(); len(e.tasks) > 0; n.Advance() {
		task := e.tasks[0]
		e.tasks = e.tasks[1:]
		task.Run()
		task.Finish()
	}
}

// testStore is the data directory of node 1.
type testStore struct {
	t           testing.TB
	environment *manualEnvironment
	log         *disk.Memory
	engine      *engine.MemoryEngine
}

var testStoreID = base.MakeStoreID(1, 1)

// newTestStore returns a store that a node has opened once.
func newTestStore(t testing.TB) *testStore {
	random := rand.New(rand.NewPCG(1, 1))
	s := &testStore{t, &manualEnvironment{now: env.Instant(time.Second), random: random}, disk.NewMemory(random), engine.NewMemoryEngine()}
	require.NoError(t, s.openNode().Close())
	return s
}

func (s *testStore) tryOpenNode() (*Node, error) {
	return Open(s.environment, s.log, s.engine, Options{Self: topology.Node{ID: 1, Role: topology.RoleStorage}})
}

func (s *testStore) openNode() *Node {
	n, err := s.tryOpenNode()
	require.NoError(s.t, err)
	return n
}

// appendRecords writes one batch for each record.
func (s *testStore) appendRecords(records ...[]byte) {
	log, err := wal.Open(s.log, wal.Options{}, NewLogContents().ReplayBatch)
	require.NoError(s.t, err)
	for _, record := range records {
		_, err = log.Append(append([]byte{logFormatVersion}, record...))
		require.NoError(s.t, err)
	}
	require.NoError(s.t, log.Close())
}

// flushShard durably creates shard 0 with the given applied index.
func (s *testStore) flushShard(index base.LogIndex) {
	store, err := kv.Open(s.engine, kv.Options{})
	require.NoError(s.t, err)
	batch := store.NewBatch()
	config := &raft.Config{NextSerial: 2, Members: []raft.Member{{ID: base.MakeReplicaID(testStoreID, 1), Voter: true}}}
	require.NoError(s.t, batch.CreateShard(0, raft.SnapshotMeta{EntryID: raft.EntryID{Index: index, Term: 1}, Config: config}))
	require.NoError(s.t, batch.Commit())
	require.NoError(s.t, store.Flush())
}

func makeReplicaRecord(serial uint32) []byte {
	return appendReplicaRecord(nil, 0, base.MakeReplicaID(testStoreID, serial), raft.HardState{})
}

// The deletion of a removed replica's applied state is durable only after the next flush. That state can
// hold entries that a promotion dropped, so the next replica of the shard must not start from it.
func TestNewReplicaDoesNotInheritAppliedState(t *testing.T) {
	s := newTestStore(t)
	s.flushShard(50)
	s.appendRecords(makeReplicaRecord(1), appendFlushedRecord(nil, 0, 50), appendRemovedRecord(nil, 0, 1), makeReplicaRecord(9))
	n := s.openNode()
	require.EqualValues(t, 9, n.GetGroup(0).GetID().GetSerial())
	require.Zero(t, n.GetGroup(0).GetCommitIndex())
	_, exists := n.GetStore().GetShardState(0)
	require.False(t, exists)
}

// A checkpoint records the index that it saw when it started, which a snapshot may have overtaken since.
func TestCheckpointDoesNotLowerFlushedIndex(t *testing.T) {
	for appliedIndex, expected := range map[base.LogIndex]error{50: nil, 49: ErrRebuildRequired} {
		s := newTestStore(t)
		s.flushShard(appliedIndex)
		s.appendRecords(makeReplicaRecord(1), appendFlushedRecord(nil, 0, 50), appendFlushedRecord(nil, 0, 0))
		n, err := s.tryOpenNode()
		require.ErrorIs(t, err, expected)
		if err == nil {
			require.Equal(t, appliedIndex, n.GetGroup(0).GetCommitIndex())
		}
	}
}

// StartGeneration keeps the node fenced in memory until the unfenced identity is durable.
func TestSyncProbeDoesNotPersistTemporaryFence(t *testing.T) {
	s := newTestStore(t)
	n := s.openNode()
	n.saveIdentity(nil)
	n.savedIdentity.Fenced = true
	n.log.syncLatency = slowMargin
	n.maintainLog()
	s.environment.runUntilIdle(n)
	require.False(t, s.openNode().GetIdentity().Fenced)
}

func TestRestoredCopyIsRolledBack(t *testing.T) {
	s := newTestStore(t)
	first := s.openNode()
	copied := s.log.Clone()
	first.saveIdentity(nil)
	s.environment.runUntilIdle(first)
	header := first.makeHeader(0)
	require.False(t, s.openNode().isRolledBack(header.GetWitness()))

	s.log = copied
	restored := s.openNode()
	require.GreaterOrEqual(t, restored.log.durableSequence, header.Sequence)
	require.True(t, restored.isRolledBack(header.GetWitness()))
	require.False(t, restored.isRolledBack(base.Witness{}))
}
