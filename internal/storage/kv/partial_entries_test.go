package kv

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/intents"
)

// selectivelyDamagedEngine fails a scan only when that reaches a key with damagedSuffix, and each lookup while failsLookup holds.
type selectivelyDamagedEngine struct {
	engine.Engine
	damagedSuffix []byte
	failsLookup   func() bool
}

func (e *selectivelyDamagedEngine) ScanRecords(start, end []byte, visit func(engine.Cursor) bool) error {
	isDamaged := false
	err := e.Engine.ScanRecords(start, end, func(cursor engine.Cursor) bool {
		isDamaged = e.damagedSuffix != nil && bytes.HasSuffix(cursor.GetKey(), e.damagedSuffix)
		return !isDamaged && visit(cursor)
	})
	if isDamaged {
		return ErrCorrupt
	}
	return err
}

func (e *selectivelyDamagedEngine) GetRecord(key, buffer []byte) (engine.Record, error) {
	if e.failsLookup != nil && e.failsLookup() {
		return nil, ErrCorrupt
	}
	return e.Engine.GetRecord(key, buffer)
}

func makeStoredRequestID(index int) string { return fmt.Sprintf("request-%05d", index) }

// buildRequestStore returns the engine of a shard whose filter needs stepCount extensions, and an entry with two lookups of IDs.
func buildRequestStore(t *testing.T, stepCount int) (engine.Engine, []raft.Entry) {
	f := newStepFixture(t)
	for index := range stepCount * rebuildStepCount {
		f.writeKey(makeStoredRequestID(index), "key", "1")
	}
	first := f.makePrepare(localHome, &command.Command{RequestID: []byte("first"), Writes: []command.Write{makeCredit("a", 1)}})
	second := f.makePrepare(localHome, &command.Command{RequestID: []byte("second"), Writes: []command.Write{makeCredit("b", 1)}})
	next := f.log[len(f.log)-1]
	next.Index, next.Data = next.Index+1, encodeSteps(first, second)
	return f.store.engine, []raft.Entry{next}
}

func TestDamagedRequestIDsLeaveNoEntryPartlyApplied(t *testing.T) {
	const stepCount = 4
	database, entries := buildRequestStore(t, stepCount)
	refusalCount := 0
	for step := range stepCount {
		damagedID := makeStoredRequestID(step*rebuildStepCount + rebuildStepCount/2)
		store, err := Open(&selectivelyDamagedEngine{Engine: database, damagedSuffix: []byte(damagedID)}, Options{})
		require.NoError(t, err)
		if err := store.NewBatch().Apply(0, entries, nil); err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "damaged ID=%s", damagedID)
			refusalCount++
		}
	}
	require.Positive(t, refusalCount)
}

func TestPartlyAppliedEntryIsRefusedOnceAfterReopening(t *testing.T) {
	database, entries := buildRequestStore(t, 4)
	damaged := &selectivelyDamagedEngine{Engine: database}
	store, err := Open(damaged, Options{})
	require.NoError(t, err)
	batch := store.NewBatch()
	damaged.failsLookup = func() bool { return batch.defersFilterExtension }
	failure := batch.Apply(0, entries, nil)
	require.ErrorAs(t, failure, new(*intents.PartialEntryError))
	require.NotErrorIs(t, failure, ErrCorrupt)

	var options Options
	isAvoidable, _ := options.PartialEntries.RecordError(failure)
	require.True(t, isAvoidable)
	store, err = Open(database, options)
	require.NoError(t, err)
	batch = store.NewBatch()
	require.ErrorIs(t, batch.Apply(0, entries, nil), ErrCorrupt)
	require.NoError(t, batch.Commit())
	state, _ := store.GetShardState(0)
	require.Equal(t, FaultApply, state.Fault)
	require.Equal(t, entries[0].Index-1, state.Applied.Index)
	require.NoError(t, store.DiscardAuxiliaryDamage(0, AuxiliaryDamage{}))
	require.NoError(t, batch.Apply(0, entries, nil))
}
