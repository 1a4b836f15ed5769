// Package enginetest runs the production engine on a simulated disk, and makes chosen keys unreadable.
package enginetest

import (
	"math/rand/v2"
	"slices"

	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// smallBufferSize makes a few kilobytes of changes fill runs and value files.
const smallBufferSize = 16 << 10

// Disk is the two directories of a store. It is not safe for concurrent use, except through an Engine without damage.
type Disk struct {
	Log, Tables *disk.Memory
	Options     engine.Options
	damage      damage
	// flippedBits are those of FlipStoredBit. Their files may have been removed since.
	flippedBits []flippedBit
	// running is the result of the last OpenEngine, or nil after CloseEngine.
	running *damagedEngine
}

// NewDisk returns an empty Disk whose crashes take their decisions from random.
func NewDisk(random *rand.Rand, kinds []engine.Kind) *Disk {
	return &Disk{
		Log: disk.NewMemory(random), Tables: disk.NewMemory(random),
		Options: engine.Options{Kinds: kinds, BufferSize: smallBufferSize, RunParallel: func(count int, work func(int)) {
			for _, index := range random.Perm(count) {
				work(index)
			}
		}},
	}
}

// NewOpenDisk returns an empty Disk with a running engine.
func NewOpenDisk(kinds []engine.Kind) *Disk {
	d := NewDisk(rand.New(rand.NewPCG(1, 1)), kinds)
	d.Options.BufferSize = 1 << 20
	_, err := d.OpenEngine()
	assertNoError(err)
	return d
}

func assertNoError(err error) {
	if err != nil {
		invariants.Failf("simulated disk: %v", err)
	}
}

// OpenEngine closes the running engine, if there is one, and starts another.
func (d *Disk) OpenEngine() (engine.Engine, error) {
	d.CloseEngine()
	intact, err := engine.Open(d.Tables, d.Log, d.Options)
	if err != nil {
		return nil, err
	}
	d.running = &damagedEngine{Engine: intact, damage: &d.damage}
	return d.running, nil
}

// CloseEngine loses the changes that are not flushed, as the end of a process does. It removes the faults of both directories.
func (d *Disk) CloseEngine() {
	if d.running != nil {
		assertNoError(d.running.Close())
	}
	d.running = nil
	d.Log.SetFault(nil)
	d.Tables.SetFault(nil)
}

// Crash is CloseEngine followed by a power loss.
func (d *Disk) Crash() {
	d.CloseEngine()
	d.Log.Crash()
	d.Tables.Crash()
}

// GetEngine returns the running engine, or else a read-only one. That is empty if the files cannot be opened.
func (d *Disk) GetEngine() engine.Engine {
	if d.running != nil {
		return d.running
	}
	opened, err := d.Clone().OpenReadOnly()
	if err != nil {
		return NewDisk(nil, d.Options.Kinds).GetEngine()
	}
	return opened
}

// OpenReadOnly returns an engine whose changes stay in memory. The files must not change while it is in use.
func (d *Disk) OpenReadOnly() (engine.Engine, error) {
	frozen := Disk{Log: d.Log, Tables: d.Tables, Options: d.Options, damage: d.damage}
	frozen.Options.ReadOnly = true
	return frozen.OpenEngine()
}

// Clone returns a synced copy of the files, with their damage.
func (d *Disk) Clone() *Disk {
	return &Disk{Log: d.Log.Clone(), Tables: d.Tables.Clone(), Options: d.Options, damage: d.damage, flippedBits: slices.Clip(d.flippedBits)}
}

// CloneSynced returns what a power loss that drops every unsynced change would leave. Only the damage of DamageValue
// is in it, so that a checker can examine the rest.
func (d *Disk) CloneSynced() *Disk {
	defer d.restoreFlippedBits()()
	return &Disk{Log: d.Log.CloneSynced(), Tables: d.Tables.CloneSynced(), Options: d.Options, damage: damage{values: d.damage.values}}
}

// OpenSynced is CloneSynced followed by OpenReadOnly. isCurrent reports whether another call is known to give the same
// results for all reads of opened so far.
func (d *Disk) OpenSynced() (opened engine.Engine, isCurrent func() bool, err error) {
	defer d.restoreFlippedBits()()
	original, log, tables := *d, d.Log.NewSyncedView(), d.Tables.NewSyncedView()
	original.Options.ReadOnly = true
	intact, err := engine.Open(tables, log, original.Options)
	if err != nil {
		return nil, nil, err
	}
	return &damagedEngine{Engine: intact, damage: &damage{values: original.damage.values}}, func() bool {
		hasDamage := len(original.damage.values)+len(d.damage.values)+len(d.flippedBits) > 0
		return !hasDamage && d.Log == original.Log && d.Tables == original.Tables && tables.IsCurrent() && log.IsCurrent()
	}, nil
}

// CopyIntactState returns an engine with the contents of GetEngine, and without the injected damage.
func (d *Disk) CopyIntactState() engine.Engine {
	defer d.Tables.SuspendFault()()
	defer d.Log.SuspendFault()()
	defer d.restoreFlippedBits()()
	source, copied := d.GetEngine().(*damagedEngine), NewDisk(nil, d.Options.Kinds).GetEngine()
	batch := copied.NewWriteBatch()
	assertNoError(engine.ScanValues(source.Engine, []byte{0}, []byte{0xff}, func(key, value []byte) (bool, error) {
		batch.Set(key, value, nil)
		return true, nil
	}))
	assertNoError(batch.Commit())
	return copied
}

// DamageValue makes the current value of key unreadable. Only a read finds that, until StartScrub.
func (d *Disk) DamageValue(key []byte) {
	d.flushEngine()
	d.damage.values, d.damage.isScrubbing = d.damage.values.AddRanges(makeSingleRange(key)), false
}

// StartScrub makes TakeDamage list the damaged values, until the next DamageValue.
func (d *Disk) StartScrub() { d.damage.isScrubbing = true }

// DamageRange makes every read that overlaps damaged fail, until that range is deleted.
func (d *Disk) DamageRange(damaged engine.KeyRange) {
	d.flushEngine()
	d.damage.ranges, d.damage.rewritten = d.damage.ranges.AddRanges(damaged), d.damage.rewritten.SubtractRanges(engine.RangeSet{damaged})
}

// RemoveDamage undoes DamageValue and DamageRange.
func (d *Disk) RemoveDamage() { d.damage = damage{} }

// flushEngine precedes new damage, because only files can have any. An engine that fails to flush stops its owner.
func (d *Disk) flushEngine() {
	if d.running != nil {
		_ = d.running.Flush()
	}
}

// SetPendingRead says whether the engine has a read that does not complete.
func (d *Disk) SetPendingRead(isPending bool) { d.damage.hasPendingRead = isPending }

// SetRecheckHook makes the engine call hook whenever it reads the ranges of DamageRange again.
func (d *Disk) SetRecheckHook(hook func()) { d.damage.onRecheck = hook }
