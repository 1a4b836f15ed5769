package transaction

import (
	"hash/maphash"
	"math/bits"
)

// index is a hash table with linear probing, whose caller supplies the hashes. A node has thousands of small tables, and a lookup
// in a cold one misses the cache once, instead of four times in a map (journal/design/transactions.md).
type index[V any] struct {
	// slots has a length that is zero or a power of two, and at least twice count.
	slots []indexSlot[V]
	count int
}

// indexSlot is empty if value is nil.
type indexSlot[V any] struct {
	hash  uint64
	value *V
}

const (
	minSlotCount = 8
	// An index shrinks once it has maxSlotsPerValue slots for each value.
	maxSlotsPerValue = 32
)

// hashSeed keeps clients from choosing colliding keys. No result depends on it.
var hashSeed = maphash.MakeSeed()

func hashBytes(data []byte) uint64 { return maphash.Bytes(hashSeed, data) }

func hashAttempt(a AttemptID) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64((uint64(a.Term)*multiplier+uint64(a.Home))*multiplier+a.Sequence, multiplier)
	return high ^ low
}

// findValue returns the value with hash that matches, or nil.
func (x *index[V]) findValue(hash uint64, matches func(*V) bool) *V {
	if x.count == 0 {
		return nil
	}
	for mask, position := uint64(len(x.slots)-1), hash; ; position++ {
		if slot := &x.slots[position&mask]; slot.value == nil || slot.hash == hash && matches(slot.value) {
			return slot.value
		}
	}
}

// addValue does not look for an equal value.
func (x *index[V]) addValue(hash uint64, value *V) {
	if 2*(x.count+1) > len(x.slots) {
		x.resizeSlots(max(2*len(x.slots), minSlotCount))
	}
	mask, position := uint64(len(x.slots)-1), hash
	for x.slots[position&mask].value != nil {
		position++
	}
	x.slots[position&mask] = indexSlot[V]{hash, value}
	x.count++
}

// removeValue does nothing for nil. Any other value must have been added with hash.
func (x *index[V]) removeValue(hash uint64, value *V) {
	if value == nil {
		return
	}
	mask := uint64(len(x.slots) - 1)
	gap := hash & mask
	for x.slots[gap].value != value {
		gap = (gap + 1) & mask
	}
	for next := (gap + 1) & mask; x.slots[next].value != nil; next = (next + 1) & mask {
		if (next-x.slots[next].hash)&mask >= (next-gap)&mask { // Its probe passes the gap.
			x.slots[gap], gap = x.slots[next], next
		}
	}
	x.slots[gap] = indexSlot[V]{}
	if x.count--; len(x.slots) > maxSlotsPerValue*(x.count+minSlotCount) {
		x.resizeSlots(len(x.slots) / 4)
	}
}

func (x *index[V]) resizeSlots(slotCount int) {
	slots := x.slots
	*x = index[V]{slots: make([]indexSlot[V], slotCount)}
	for _, slot := range slots {
		if slot.value != nil {
			x.addValue(slot.hash, slot.value)
		}
	}
}

// iterateValues has no defined order.
func (x *index[V]) iterateValues(yield func(*V) bool) {
	for _, slot := range x.slots {
		if slot.value != nil && !yield(slot.value) {
			return
		}
	}
}
