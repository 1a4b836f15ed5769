package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env/envtest"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// testStore is the data directory of node 1.
type testStore struct {
	t           testing.TB
	environment *envtest.Environment
	files       *enginetest.Disk
}

var testStoreID = base.MakeStoreID(1, 1)

// newTestStore returns a store that a node has opened once.
func newTestStore(t testing.TB) *testStore {
	environment := envtest.NewEnvironment()
	s := &testStore{t, environment, enginetest.NewDisk(environment.GetRandom(), kv.ListEngineKinds())}
	require.NoError(t, s.openNode().Close())
	return s
}

func (s *testStore) tryOpenNode() (*Node, error) {
	self := topology.Node{ID: 1, Role: topology.RoleStorage}
	database, err := s.files.OpenEngine()
	require.NoError(s.t, err)
	return Open(s.environment, s.files.Log, database, Options{Options: agent.Options{Self: self}})
}

func (s *testStore) openNode() *Node {
	n, err := s.tryOpenNode()
	require.NoError(s.t, err)
	return n
}

// runUntilIdle advances n until it submits no more tasks.
func (s *testStore) runUntilIdle(n *Node) {
	n.Advance()
	for s.environment.RunNextTask() {
		n.Advance()
	}
}

// writeRecords makes the records of saveRecords durable. The store must have no applied state yet.
func (s *testStore) writeRecords(saveRecords func(*partition.Log)) {
	n := s.openNode()
	saveRecords(n.log)
	n.log.CallAfterSync(func() {})
	s.runUntilIdle(n)
	require.NoError(s.t, n.Close())
}

// flushShard durably creates shard 0 with the given applied index.
func (s *testStore) flushShard(index base.LogIndex) {
	store, err := kv.Open(s.files.GetEngine(), kv.Options{})
	require.NoError(s.t, err)
	batch := store.NewBatch()
	config := &raft.Config{NextSerial: 2, Members: []raft.Member{{ID: base.MakeReplicaID(testStoreID, 1), Voter: true}}}
	require.NoError(s.t, batch.CreateShard(0, raft.ImageMeta{EntryID: raft.EntryID{Index: index, Term: 1}, Config: config}))
	require.NoError(s.t, batch.Commit())
	require.NoError(s.t, store.Flush())
}

func saveReplica(log *partition.Log, serial uint32) {
	log.SaveHardState(0, base.MakeReplicaID(testStoreID, serial), raft.HardState{})
}

// The deletion of a removed replica's applied state is durable only after the next flush. That state can
// hold entries that a promotion dropped, so the next replica of the shard must not start from it.
func TestNewReplicaDoesNotInheritAppliedState(t *testing.T) {
	s := newTestStore(t)
	s.writeRecords(func(log *partition.Log) {
		saveReplica(log, 1)
		log.SaveFlushedIndex(0, 50)
		log.SaveRemoval(0, 1)
		saveReplica(log, 9)
	})
	s.flushShard(50)
	n := s.openNode()
	require.EqualValues(t, 9, n.GetGroup(0).GetID().GetSerial())
	require.Zero(t, n.GetGroup(0).GetCommitIndex())
	_, exists := n.GetStore().GetShardState(0)
	require.False(t, exists)
}

// A checkpoint records the index that it saw when it started, which an image may have overtaken since.
func TestCheckpointDoesNotLowerFlushedIndex(t *testing.T) {
	for appliedIndex, expected := range map[base.LogIndex]error{50: nil, 49: ErrRebuildRequired} {
		s := newTestStore(t)
		s.writeRecords(func(log *partition.Log) {
			saveReplica(log, 1)
			log.SaveFlushedIndex(0, 50)
			log.SaveFlushedIndex(0, 0)
		})
		s.flushShard(appliedIndex)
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
	n.Advance()
	s.environment.Now = s.environment.Now.Add(time.Second)
	require.True(t, s.environment.RunNextTask())
	slowSequence := n.log.GetDurableSequence()
	s.environment.Now = s.environment.Now.Add(2 * syncProbeInterval)
	s.runUntilIdle(n)
	require.Greater(t, n.log.GetDurableSequence(), slowSequence, "the probe was written")
	require.False(t, s.openNode().GetIdentity().Fenced)
}

func TestRestoredCopyIsRolledBack(t *testing.T) {
	s := newTestStore(t)
	first := s.openNode()
	copied := s.files.Clone()
	first.saveIdentity(nil)
	s.runUntilIdle(first)
	header := first.makeHeader(0)
	require.False(t, s.openNode().isRolledBack(header.GetWitness()))

	s.files = copied
	restored := s.openNode()
	require.GreaterOrEqual(t, restored.log.GetDurableSequence(), header.Sequence)
	require.True(t, restored.isRolledBack(header.GetWitness()))
	require.False(t, restored.isRolledBack(base.Witness{}))
}
