// Package bufferpool reuses large byte buffers whose last use is known. It is safe for concurrent use.
//
// Capacities are powers of two, so a buffer that grows leaves no garbage. The garbage collector frees the buffers that
// stay unused for two of its cycles.
package bufferpool

import (
	"math/bits"
	"slices"
	"sync"
)

// The pool has buffers of 1<<minSizeLog to 1<<maxSizeLog bytes. Smaller ones are cheaper to allocate.
const (
	minSizeLog = 14
	maxSizeLog = 22
)

var pools [maxSizeLog + 1]sync.Pool

// Append is the built-in append, except that it may release buffer. The caller must keep no other reference to its array.
func Append(buffer, data []byte) []byte {
	size := len(buffer) + len(data)
	sizeLog := bits.Len(uint(size - 1))
	if size <= cap(buffer) || sizeLog < minSizeLog || sizeLog > maxSizeLog {
		return append(buffer, data...)
	}
	var grown []byte
	if pooled, isPooled := pools[sizeLog].Get().(*[]byte); isPooled {
		grown = *pooled
	}
	grown = append(append(slices.Grow(grown, 1<<sizeLog), buffer...), data...)
	Release(buffer)
	return grown
}

// Release takes a buffer of any origin, to whose array the caller keeps no reference.
func Release(buffer []byte) {
	if sizeLog := bits.Len(uint(cap(buffer))) - 1; sizeLog >= minSizeLog && sizeLog <= maxSizeLog {
		pools[sizeLog].Put(new(buffer[:0]))
	}
}
