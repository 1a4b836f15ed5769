package feedreader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/membudget"
)

const (
	// A Reader and its consumer's queue usually take up to bufferCount times the buffer size.
	bufferCount   = 3
	minBufferSize = 1 << 20
	// admissionDuration bounds how often a Reader discards a window to wait for admission.
	admissionDuration = time.Minute
)

// These approximate the memory of the named objects, apart from keys and values. A write has its share of a Change.
const (
	writeOverhead      = 192
	heldChangeOverhead = 320
	writeGroupOverhead = 160
	shardOverhead      = 256
)

func computeSize(writes []feed.Write) int {
	size := max(len(writes), 1) * writeOverhead
	for index := range writes {
		size += len(writes[index].Key) + len(writes[index].Value)
	}
	return size
}

// detachWrites copies the keys and values, which would otherwise keep their whole page in memory.
func detachWrites(writes []feed.Write) {
	for index := range writes {
		writes[index].Key, writes[index].Value = slices.Clone(writes[index].Key), slices.Clone(writes[index].Value)
	}
}

// memoryAccount keeps a Reader within its share of a server's memory.
type memoryAccount struct {
	share       *membudget.Share
	caller      *caller
	chargedSize int
	// blockedSince is zero unless the last call of allowsGrowth has failed.
	blockedSince time.Duration
	// isDeferred is set while the last call of tryAdmit has failed. No call fails before admittedUntil.
	isDeferred    bool
	admittedUntil time.Duration
}

// tryAdmit reports whether the Reader may read a window that fills its buffer. Otherwise it is woken for another attempt.
func (m *memoryAccount) tryAdmit() bool {
	now := m.caller.getTime()
	if now < m.admittedUntil {
		return true
	}
	if m.isDeferred = !m.share.TryAdmit(now); m.isDeferred {
		m.caller.isDue(now + pollInterval)
	} else {
		m.admittedUntil = now + admissionDuration
	}
	return !m.isDeferred
}

func (m *memoryAccount) setSize(size int) {
	m.share.Add(size - m.chargedSize)
	m.chargedSize = size
}

// allowsGrowth reports whether size more bytes are free. Otherwise the Reader is woken for another attempt.
func (m *memoryAccount) allowsGrowth(size int) bool {
	if m.share.CanGrow(size) {
		m.blockedSince = 0
		return true
	}
	now := m.caller.getTime()
	m.blockedSince = cmp.Or(m.blockedSince, now)
	m.caller.isDue(now + pollInterval)
	return false
}

// checkRetryTimeout fails once no memory has been free for timeout.
func (m *memoryAccount) checkRetryTimeout(timeout time.Duration) error {
	if m.blockedSince != 0 && m.caller.getTime()-m.blockedSince > timeout {
		return fmt.Errorf("%w: it holds size=%d", ErrOverloaded, m.chargedSize)
	}
	return nil
}
