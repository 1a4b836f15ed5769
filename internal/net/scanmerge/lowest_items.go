package scanmerge

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// lowestItems keeps the items with the lowest keys, up to the one that reaches limit items or maxSize bytes.
type lowestItems struct {
	limit, maxSize int
	// items are sorted and within the limits only after truncateItems. size counts their keys and values.
	items []command.Item
	size  int
	// lastKey is nil until a limit is reached, and never rises. No key up to it has been dropped.
	lastKey []byte
	// mayHaveMore is set once a key above lastKey has been dropped, or may have been left unread.
	mayHaveMore bool
}

func (l *lowestItems) needsKeysAfter(key []byte) bool {
	return l.lastKey == nil || bytes.Compare(key, l.lastKey) < 0
}

// addItems takes items in key order.
func (l *lowestItems) addItems(items []command.Item) {
	for _, item := range items {
		if !l.needsKeysAfter(item.Key) {
			l.mayHaveMore = true
			return
		}
		l.items = append(l.items, item)
		l.size += len(item.Key) + len(item.Value)
		if len(l.items) >= 2*l.limit || l.size >= 2*l.maxSize {
			l.truncateItems()
		}
	}
}

// truncateItems keeps any one of several items with the same key. Each was read during the scan, so each is valid.
func (l *lowestItems) truncateItems() {
	slices.SortFunc(l.items, func(a, b command.Item) int { return bytes.Compare(a.Key, b.Key) })
	l.items = slices.CompactFunc(l.items, func(a, b command.Item) bool { return bytes.Equal(a.Key, b.Key) })
	l.size = 0
	for index, item := range l.items {
		l.size += len(item.Key) + len(item.Value)
		if index+1 == l.limit || l.size >= l.maxSize {
			l.mayHaveMore = l.mayHaveMore || index+1 < len(l.items)
			l.items, l.lastKey = slices.Delete(l.items, index+1, len(l.items)), item.Key
			return
		}
	}
}
