package engine

import (
	"fmt"
	"slices"
)

var errInjectedDamage = fmt.Errorf("%w: injected damage", ErrCorrupt)

// DamageValue makes the current value of key unreadable. With isReported, TakeDamage lists it, as after a scrub.
func (e *MemoryEngine) DamageValue(key []byte, isReported bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, tree := range []*memoryTree{e.current, e.flushed} {
		if item, found := tree.Get(mutation{key: key}); found {
			item.isDamaged = true
			tree.ReplaceOrInsert(item)
		}
	}
	if isReported {
		e.damage.Keys = append(e.damage.Keys, key)
	}
}

// DamageRange makes every read that overlaps damaged fail until ReplaceRange.
func (e *MemoryEngine) DamageRange(damaged KeyRange) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.damage.Ranges = append(slices.Clip(e.damage.Ranges), damaged)
}

// TakeDamage implements Engine.
func (e *MemoryEngine) TakeDamage() Damage {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	damage := e.damage
	e.damage.Keys = nil
	return damage
}

// ReplaceRange implements Engine.
func (e *MemoryEngine) ReplaceRange(replaced KeyRange, items []Item) error {
	writes := e.NewWriteBatch()
	writes.DeleteRange(replaced.Start, replaced.End)
	for _, item := range items {
		writes.Set(item.Key, item.Value, nil)
	}
	if err := writes.Commit(); err != nil {
		return err
	}
	e.mutex.Lock()
	e.damage.Ranges = slices.DeleteFunc(slices.Clone(e.damage.Ranges), replaced.Overlaps)
	e.mutex.Unlock()
	return e.Flush()
}
