package raftlog

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/env/envtest"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// writerFixture is a Writer on an in-memory disk. Its waiters and callbacks append to events.
type writerFixture struct {
	*Writer[string]
	environment *envtest.Environment
	directory   *disk.Memory
	contents    *Contents
	events      []string
}

func newWriterFixture(t *testing.T) *writerFixture {
	f := &writerFixture{environment: envtest.NewEnvironment()}
	f.directory = disk.NewMemory(f.environment.GetRandom())
	f.openWriter(t)
	return f
}

func (f *writerFixture) openWriter(t *testing.T) {
	f.contents = NewContents()
	file, err := wal.Open(f.directory, wal.Options{}, f.contents.ReplayBatch)
	require.NoError(t, err)
	f.Writer = NewWriter(f.environment, file, f.contents, Hooks[string]{
		AppendFinalRecords: func(payload []byte) []byte { return AppendWitnessRecord(payload, base.Witness{Store: testStoreID}) },
		ReleaseWaiters:     func(_ env.Instant, waiters []string) { f.events = append(f.events, waiters...) },
		FinishWrite:        func() {},
		Stop:               f.environment.Stop,
	})
}

func (f *writerFixture) makeCallback(event string) func() {
	return func() { f.events = append(f.events, event) }
}

func (f *writerFixture) writeDueBatches() {
	f.SubmitBatch(f.environment.Now)
	for f.environment.RunNextTask() {
		f.SubmitBatch(f.environment.Now)
	}
}

func TestShardsShareOneWrite(t *testing.T) {
	f := newWriterFixture(t)
	deadline := f.environment.Now.Add(time.Millisecond)
	for shard := range base.ShardID(3) {
		f.SaveHardState(shard, base.MakeReplicaID(testStoreID, 1), raft.HardState{Term: 2})
		f.SaveEntries(shard, raft.EntryID{Index: 1, Term: 1}, makeEntries(1, 2, 2))
		f.AddWaiter(fmt.Sprint(shard), deadline.Add(time.Duration(shard)))
	}
	require.Equal(t, deadline, f.SubmitBatch(f.environment.Now))
	require.False(t, f.IsWriting())
	f.environment.Now = deadline
	f.SubmitBatch(deadline)
	require.Empty(t, f.events)
	require.Equal(t, time.Second, f.GetWriteDuration(deadline.Add(time.Second)))
	f.writeDueBatches()
	require.Equal(t, []string{"0", "1", "2"}, f.events)
	require.EqualValues(t, 1, f.GetDurableSequence())

	f.openWriter(t)
	require.Equal(t, makeEntries(1, 2, 2), f.contents.Replicas[2].Entries)
	require.Contains(t, f.contents.Witnesses, testStoreID.GetNode())
}

func TestEmptyBatchWaitsForBatchInFlight(t *testing.T) {
	f := newWriterFixture(t)
	f.SaveRecord("key", []byte("value"), f.makeCallback("record"))
	require.False(t, f.FinishEmptyBatch(f.environment.Now))
	f.SubmitBatch(f.environment.Now)
	f.CallAfterSync(f.makeCallback("barrier"))
	require.False(t, f.FinishEmptyBatch(f.environment.Now))
	require.Nil(t, f.LoadRecord("key"))
	require.Equal(t, "value", string(f.GetLatestRecord("key")))

	f.environment.RunNextTask()
	require.True(t, f.FinishEmptyBatch(f.environment.Now))
	require.Equal(t, []string{"record", "barrier"}, f.events)
	require.Equal(t, "value", string(f.LoadRecord("key")))
	require.EqualValues(t, 1, f.GetDurableSequence())
}

func TestLargeAppendSpansBatches(t *testing.T) {
	f := newWriterFixture(t)
	entries := makeEntries(1, 1, 10)
	for i := range entries {
		entries[i].Data = make([]byte, 1<<20)
	}
	f.SaveEntries(0, raft.EntryID{Index: 1, Term: 1}, entries)
	f.CallAfterSync(f.makeCallback("done"))
	require.Equal(t, 2, f.GetBacklogCount())
	f.SubmitBatch(f.environment.Now)
	f.environment.RunNextTask()
	require.Empty(t, f.events)
	f.writeDueBatches()
	require.Equal(t, []string{"done"}, f.events)
	f.openWriter(t)
	require.Len(t, f.contents.Replicas[0].Entries, len(entries))
}

func TestFailedWriteReleasesNothing(t *testing.T) {
	f := newWriterFixture(t)
	f.SaveRecord("key", []byte("value"), f.makeCallback("record"))
	f.SubmitBatch(f.environment.Now)
	f.write.err = io.ErrShortWrite
	f.write.Finish()
	require.ErrorIs(t, f.environment.StopCause, io.ErrShortWrite)
	require.Empty(t, f.events)
	require.Zero(t, f.GetDurableSequence())
}

// A log of version.V5 can have an entry that nearly fills a batch.
func TestLargestEntryIsStoredAfterOtherRecords(t *testing.T) {
	f, source, previous := newWriterFixture(t), &Buffer[string]{}, raft.EntryID{Index: 1, Term: 1}
	entries := makeEntries(1, 1, 2)
	entries[0].Data, entries[1].Data = make([]byte, 1<<20), make([]byte, wal.MaxPayloadSize-4<<10)
	f.SaveEntries(0, previous, entries[:1])
	source.SaveEntries(1, previous, entries)
	f.DrainBuffer(source, 0)
	f.SaveEntries(0, previous, entries[:1])
	source.SaveEntries(2, entries[0].GetID(), entries[1:])
	f.DrainBuffer(source, 0)
	f.CallAfterSync(f.makeCallback("done"))
	f.writeDueBatches()
	require.NoError(t, f.environment.StopCause)
	require.Equal(t, []string{"done"}, f.events)
}
