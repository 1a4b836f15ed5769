package engine

import (
	"hash/maphash"
	"math/bits"
	"runtime"
)

const minSlotCount = 64

// keySeed is random, so that no choice of keys can make the probe sequences long.
var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

type indexSlot struct {
	hash uint32
	// position is one more than the index of a change, or zero in an empty slot.
	position uint32
}

// changeIndex is a hash table with linear probing, at most half full. Unlike a map, it lets a caller load
// the slots of several keys before it needs them.
type changeIndex []indexSlot

func (t changeIndex) getFirstSlot(hash uint32) *indexSlot { return &t[int(hash)&(len(t)-1)] }

// findSlot returns the slot with hash whose position isMatch accepts, or else the empty one to use.
func (t changeIndex) findSlot(hash uint32, isMatch func(position uint32) bool) *indexSlot {
	for probe := hash; ; probe++ {
		if slot := t.getFirstSlot(probe); slot.position == 0 || slot.hash == hash && isMatch(slot.position) {
			return slot
		}
	}
}

// markPresentHashes sets isPresent[i] if a key has hashes[i]. It reads no key.
func (t changeIndex) markPresentHashes(hashes []uint32, isPresent []bool) {
	var prefetchSum uint32
	for _, hash := range hashes {
		prefetchSum += t.getFirstSlot(hash).hash
	}
	runtime.KeepAlive(prefetchSum)
	for index, hash := range hashes {
		if t.findSlot(hash, func(uint32) bool { return true }).position != 0 {
			isPresent[index] = true
		}
	}
}

// reserve makes room for count keys in total.
func (t *changeIndex) reserve(count int) {
	if 2*count <= len(*t) {
		return
	}
	grown := make(changeIndex, max(minSlotCount, 1<<bits.Len(uint(2*count))))
	for _, slot := range *t {
		if slot.position != 0 {
			*grown.findSlot(slot.hash, func(uint32) bool { return false }) = slot
		}
	}
	*t = grown
}

// reset empties a table that has usedCount keys. A mostly unused one is dropped, which is faster than clearing it.
func (t *changeIndex) reset(usedCount int) {
	switch {
	case usedCount == 0:
	case usedCount < len(*t)/256:
		*t = nil
	default:
		clear(*t)
	}
}
