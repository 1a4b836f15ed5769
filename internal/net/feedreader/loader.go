package feedreader

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/feed"
)

// valueLoader has the joined changes from the first one with an omitted value on, and keeps their order.
type valueLoader struct {
	changes []*Change
	// The first batchCount of changes are being loaded, and still lack missingCount values.
	batchCount, missingCount int
	// size is the memory of changes, with all values of the batch.
	size int
}

func isOmitted(write feed.Write) bool { return write.Omitted != nil }

// addChange reports whether change must wait.
func (l *valueLoader) addChange(change *Change) bool {
	if len(l.changes) == 0 && !slices.ContainsFunc(change.Writes, isOmitted) {
		return false
	}
	l.changes, l.size = append(l.changes, change), l.size+computeSize(change.Writes)
	return true
}

// takeBatch returns the changes of the batch once it has all values.
func (l *valueLoader) takeBatch() (changes []*Change) {
	if l.missingCount > 0 {
		return nil
	}
	changes = slices.Clone(l.changes[:l.batchCount])
	clear(l.changes[:l.batchCount])
	l.changes, l.batchCount = l.changes[l.batchCount:], 0
	for _, change := range changes {
		l.size -= computeSize(change.Writes)
	}
	return changes
}

// startBatch returns the writes to load for the next changes, which end with the one that reaches maxSize.
func (l *valueLoader) startBatch(maxSize int) (writes []*feed.Write) {
	if l.batchCount > 0 {
		return nil
	}
	for size := 0; l.batchCount < len(l.changes) && size <= maxSize; l.batchCount++ {
		change := l.changes[l.batchCount]
		for index := range change.Writes {
			if write := &change.Writes[index]; write.Omitted != nil {
				writes, size, l.size = append(writes, write), size+write.Omitted.Size, l.size+write.Omitted.Size
			}
		}
	}
	l.missingCount = len(writes)
	return writes
}

// addPage takes the page at write.Omitted, and reports whether write has its value now.
func (l *valueLoader) addPage(write *feed.Write, page *feed.ShardPage) (bool, error) {
	found, isFound, err := write.Omitted.FindValue(page)
	if !isFound {
		return false, err
	}
	if !bytes.Equal(found.Key, write.Key) || found.Version != write.Version || len(found.Value) != write.Omitted.Size {
		return false, fmt.Errorf("the write after position=%+v differs from its first read", write.Omitted.Position)
	}
	write.Value, write.Omitted = bytes.Clone(found.Value), nil
	l.missingCount--
	return true, nil
}
