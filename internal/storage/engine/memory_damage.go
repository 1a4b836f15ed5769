package engine

import (
	"fmt"
	"slices"
)

var errInjectedDamage = fmt.Errorf("%w: injected damage", ErrCorrupt)

// DamageValue makes the current value of key unreadable.
func (e *MemoryEngine) DamageValue(key []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, tree := range []*memoryTree{e.current, e.flushed} {
		if item, found := tree.Get(mutation{key: key}); found {
			item.isDamaged = true
			tree.ReplaceOrInsert(item)
		}
	}
	e.damage.Keys = append(e.damage.Keys, key)
	e.isScrubbing = false
}

// StartScrub makes TakeDamage list the damaged values, until the next DamageValue.
func (e *MemoryEngine) StartScrub() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isScrubbing = true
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
	damage := Damage{Ranges: e.damage.Ranges}
	for ; e.isScrubbing && e.scrubbedCount < len(e.damage.Keys); e.scrubbedCount++ {
		if item, _ := e.current.Get(mutation{key: e.damage.Keys[e.scrubbedCount]}); item.isDamaged {
			damage.Keys = append(damage.Keys, item.key)
		}
	}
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

// FindUnreadableValues implements Engine.
func (e *MemoryEngine) FindUnreadableValues(searched KeyRange) (keys [][]byte, err error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if slices.ContainsFunc(e.damage.Ranges, searched.Overlaps) {
		return nil, errInjectedDamage
	}
	e.current.AscendRange(mutation{key: searched.Start}, mutation{key: searched.End}, func(item mutation) bool {
		if item.isDamaged {
			keys = append(keys, item.key)
		}
		return true
	})
	return keys, e.fault
}

// CloneIntact returns a copy of the current state without any injected damage.
func (e *MemoryEngine) CloneIntact() *MemoryEngine {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	clone := NewMemoryEngine()
	e.current.Ascend(func(item mutation) bool {
		clone.current.ReplaceOrInsert(mutation{key: item.key, value: item.value})
		return true
	})
	return clone
}
