package scanmerge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// lowestItems keeps the items with the lowest keys, up to the one that reaches limit items or maxSize bytes.
type lowestItems struct {
	limit, maxSize int
	// items are sorted and within the limits only after truncateItems. size counts their keys and values.
	items []command.Item
	size  int
	// firstKey is the lowest key of items.
	firstKey []byte
	// lastKey is nil until a limit is reached, and never rises. No key up to it has been dropped.
	lastKey []byte
	// mayHaveMore is set once a key above lastKey has been dropped, or may have been left unread.
	mayHaveMore bool
}

func (l *lowestItems) needsKeysAfter(key []byte) bool {
	return l.lastKey == nil || bytes.Compare(key, l.lastKey) < 0
}

func (l *lowestItems) hasKeyUpTo(key []byte) bool {
	return len(l.items) > 0 && bytes.Compare(l.firstKey, key) <= 0
}

// addItems takes items in key order.
func (l *lowestItems) addItems(items []command.Item) {
	if len(items) > 0 && !l.hasKeyUpTo(items[0].Key) {
		l.firstKey = items[0].Key
	}
	for _, item := range items {
		if !l.needsKeysAfter(item.Key) {
			l.mayHaveMore = true
			return
		}
		if len(l.items) == cap(l.items) {
			l.items = slices.Grow(l.items, len(l.items)+1) // append would grow a large slice by only a quarter.
		}
		l.items = append(l.items, item)
		l.size += item.GetSize()
		if len(l.items) >= 2*l.limit || l.size >= 2*l.maxSize {
			l.truncateItems()
		}
	}
}

// truncateItems keeps any one of several items with the same key. Each was read during the scan, so each is valid.
func (l *lowestItems) truncateItems() {
	l.items = sortDistinctItems(l.items)
	l.size = 0
	for index, item := range l.items {
		l.size += item.GetSize()
		if index+1 == l.limit || l.size >= l.maxSize {
			l.mayHaveMore = l.mayHaveMore || index+1 < len(l.items)
			l.items, l.lastKey = slices.Delete(l.items, index+1, len(l.items)), item.Key
			return
		}
	}
}

// abbreviatedKey has the eight bytes that follow the common prefix of all keys, in the key of the item with index.
type abbreviatedKey struct {
	start uint64
	index int
}

// sortDistinctItems returns one item of each key, in key order. The keys of a large page are scattered over megabytes
// of values, so comparing them directly would cost a cache miss each time.
func sortDistinctItems(items []command.Item) []command.Item {
	if len(items) == 0 {
		return items
	}
	prefix := items[0].Key
	for index := range items {
		for !bytes.HasPrefix(items[index].Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	keys := make([]abbreviatedKey, len(items))
	for index := range items {
		var start [8]byte
		copy(start[:], items[index].Key[len(prefix):])
		keys[index] = abbreviatedKey{binary.BigEndian.Uint64(start[:]), index}
	}
	compareKeys := func(a, b abbreviatedKey) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return bytes.Compare(items[a.index].Key, items[b.index].Key)
	}
	slices.SortFunc(keys, compareKeys)
	sorted := make([]command.Item, 0, len(items))
	for _, key := range slices.CompactFunc(keys, func(a, b abbreviatedKey) bool { return compareKeys(a, b) == 0 }) {
		sorted = append(sorted, items[key.index])
	}
	return sorted
}
