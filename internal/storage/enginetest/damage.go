package enginetest

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// reportPeriod is the number of calls after which TakeDamage lists a value again, as the cleaner does at each retry.
const reportPeriod = 100

var errInjectedDamage = fmt.Errorf("%w: injected damage", engine.ErrCorrupt)

// damage is durable: a batch that removes some is flushed at once.
type damage struct {
	// values has one range for each key whose value is unreadable. In ranges the keys themselves are.
	values, ranges engine.RangeSet
	// rewritten has the keys in ranges that were changed since. A get finds their newer records.
	rewritten   engine.RangeSet
	isScrubbing bool
	// hasPendingRead stands for a read that stays in flight. onRecheck may be nil.
	hasPendingRead bool
	onRecheck      func()
}

func (d *damage) failsGet(key []byte) bool {
	return d.values.ContainsKey(key) || d.ranges.ContainsKey(key) && !d.rewritten.ContainsKey(key)
}

func makeSingleRange(key []byte) engine.KeyRange {
	return engine.KeyRange{Start: bytes.Clone(key), End: engine.MakeSuccessor(key)}
}

// damagedReader fails the reads of intact that meet damage.
type damagedReader struct {
	intact engine.Reader
	damage *damage
}

func (r damagedReader) Get(key, buffer []byte) ([]byte, bool, error) {
	if r.damage.failsGet(key) {
		return buffer, false, errInjectedDamage
	}
	return r.intact.Get(key, buffer)
}

// GetRecord fails for a damaged value too, as it does for a body that is stored in the index.
func (r damagedReader) GetRecord(key, buffer []byte) (engine.Record, error) {
	if r.damage.failsGet(key) {
		return nil, errInjectedDamage
	}
	return r.intact.GetRecord(key, buffer)
}

func (r damagedReader) ScanRecords(start, end []byte, visit func(engine.Cursor) bool) error {
	if slices.ContainsFunc(r.damage.ranges, engine.KeyRange{Start: start, End: end}.Overlaps) {
		return errInjectedDamage
	}
	return r.intact.ScanRecords(start, end, func(cursor engine.Cursor) bool {
		if r.damage.values.ContainsKey(cursor.GetKey()) {
			cursor = damagedCursor{cursor}
		}
		return visit(cursor)
	})
}

type damagedCursor struct{ engine.Cursor }

func (damagedCursor) ReadValue() ([]byte, error) { return nil, errInjectedDamage }

func (damagedCursor) ReadBodies(buffer []byte, _, _ int) ([]byte, error) {
	return buffer, errInjectedDamage
}

type damagedView struct {
	damagedReader
	io.Closer
}

type damagedEngine struct {
	engine.Engine
	damage *damage
	// reported are the damaged values that TakeDamage has listed.
	reported   engine.RangeSet
	takenCount int
}

func (e *damagedEngine) Get(key, buffer []byte) ([]byte, bool, error) {
	return damagedReader{e.Engine, e.damage}.Get(key, buffer)
}

func (e *damagedEngine) GetRecord(key, buffer []byte) (engine.Record, error) {
	return damagedReader{e.Engine, e.damage}.GetRecord(key, buffer)
}

func (e *damagedEngine) CollectRecords(keys [][]byte, records *engine.ChangeList) {
	e.Engine.CollectRecords(slices.DeleteFunc(slices.Clone(keys), e.damage.failsGet), records)
}

func (e *damagedEngine) ScanRecords(start, end []byte, visit func(engine.Cursor) bool) error {
	return damagedReader{e.Engine, e.damage}.ScanRecords(start, end, visit)
}

func (e *damagedEngine) OpenView(shard base.ShardID) engine.ShardView {
	intact := e.Engine.OpenView(shard)
	return damagedShardView{e.wrapView(intact), intact}
}

type damagedShardView struct {
	engine.View
	intact engine.ShardView
}

func (v damagedShardView) AllowRevocation() { v.intact.AllowRevocation() }

func (e *damagedEngine) OpenReadSession(mayWait engine.WaitPolicy) engine.View {
	return e.wrapView(e.Engine.OpenReadSession(mayWait))
}

func (e *damagedEngine) wrapView(intact engine.View) engine.View {
	return damagedView{damagedReader{intact, new(*e.damage)}, intact}
}

func (e *damagedEngine) TakeDamage() engine.Damage {
	found := e.Engine.TakeDamage()
	found.Ranges = engine.RangeSet(found.Ranges).AddRanges(e.damage.ranges...)
	if !e.damage.isScrubbing {
		return found
	}
	if e.takenCount++; e.takenCount%reportPeriod == 0 {
		e.reported = nil
	}
	for _, damaged := range e.damage.values.SubtractRanges(e.reported) {
		found.Keys = append(found.Keys, damaged.Start)
	}
	e.reported = e.damage.values
	return found
}

func (e *damagedEngine) StartReadGeneration() bool {
	return !e.damage.hasPendingRead && e.Engine.StartReadGeneration()
}

func (e *damagedEngine) RecheckDamagedRanges() engine.RangeSet {
	if e.damage.onRecheck != nil && len(e.damage.ranges) > 0 {
		e.damage.onRecheck()
	}
	return e.Engine.RecheckDamagedRanges().AddRanges(e.damage.ranges...)
}

func (e *damagedEngine) NewWriteBatch() engine.WriteBatch {
	return &repairingBatch{WriteBatch: e.Engine.NewWriteBatch(), engine: e}
}

// repairingBatch removes the damage of what it replaces.
type repairingBatch struct {
	engine.WriteBatch
	engine            *damagedEngine
	replaced, deleted engine.RangeSet
}

func (b *repairingBatch) markReplaced(key []byte) {
	if b.engine.damage.failsGet(key) {
		b.replaced = b.replaced.AddRanges(makeSingleRange(key))
	}
}

func (b *repairingBatch) Set(key, header, body []byte) {
	b.SetLogged(key, header, body, engine.Origin{})
}

func (b *repairingBatch) SetLogged(key, header, body []byte, origin engine.Origin) {
	b.markReplaced(key)
	b.WriteBatch.SetLogged(key, header, body, origin)
}

func (b *repairingBatch) SetList(key, header []byte, bodies []engine.ListedBody) {
	b.markReplaced(key)
	b.WriteBatch.SetList(key, header, bodies)
}

func (b *repairingBatch) Delete(key []byte) { b.SetRecord(key, nil) }

func (b *repairingBatch) SetRecord(key []byte, record engine.Record) {
	b.markReplaced(key)
	b.WriteBatch.SetRecord(key, record)
}

func (b *repairingBatch) DeleteRange(start, end []byte) {
	deleted, d := engine.KeyRange{Start: bytes.Clone(start), End: bytes.Clone(end)}, b.engine.damage
	if slices.ContainsFunc(d.values, deleted.Overlaps) || slices.ContainsFunc(d.ranges, deleted.Overlaps) {
		b.deleted = b.deleted.AddRanges(deleted)
	}
	b.WriteBatch.DeleteRange(start, end)
}

func (b *repairingBatch) Commit() error {
	replaced, deleted := b.replaced.AddRanges(b.deleted...), b.deleted
	b.replaced, b.deleted = nil, nil
	err := b.WriteBatch.Commit()
	if err != nil || len(replaced) == 0 {
		return err
	}
	if err = b.engine.Flush(); err == nil {
		d := b.engine.damage
		d.values, d.ranges = d.values.SubtractRanges(replaced), d.ranges.SubtractRanges(deleted)
		d.rewritten = d.rewritten.AddRanges(replaced...)
		b.engine.reported = b.engine.reported.SubtractRanges(replaced)
	}
	return err
}
