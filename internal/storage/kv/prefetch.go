package kv

import (
	"runtime"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	cacheLineSize = 64
	// The limits keep what one Prefetch loads within the processor's cache.
	maxPrefetchEntryCount = 256
	maxPrefetchKeyCount   = 512
	// maxPrefetchSize is the part of an entry that is loaded ahead. The processor finds the rest by itself.
	maxPrefetchSize = 6 * cacheLineSize
)

// prefetchState holds the arrays of Prefetch between calls.
type prefetchState struct {
	commands []plannedCommand
	// keys are engine keys in keyData. isPossible is parallel to them.
	keys       [][]byte
	keyData    []byte
	isPossible []bool
}

type plannedCommand struct {
	handle      *shardHandle
	entry       *raft.Entry
	requestHash uint64
}

// PlanApply announces a call of Apply to the next Prefetch.
func (b *Batch) PlanApply(shard base.ShardID, entries []raft.Entry) {
	p, handle := &b.prefetch, b.store.findHandle(shard)
	for index := 0; handle != nil && index < len(entries) && len(p.commands) < maxPrefetchEntryCount; index++ {
		p.commands = append(p.commands, plannedCommand{handle: handle, entry: &entries[index]})
	}
}

// Prefetch loads what the planned calls of Apply need into the processor's cache, and looks up their keys.
// Each step covers all commands, so that the processor waits for their cache misses together. It affects no result,
// provided that only b changes the planned shards until its next Commit.
func (b *Batch) Prefetch() {
	p := &b.prefetch
	p.loadCommands()
	p.keys, p.keyData = p.keys[:0], p.keyData[:0]
	for index := range p.commands {
		b.collectKeys(&p.commands[index])
	}
	p.loadRequestFilters()
	if b.excludeAbsentKeys(); b.beforeWait == nil && len(p.keys) > 0 {
		b.store.engine.CollectRecords(p.keys, &b.knownRecords)
	}
	clear(p.commands)
	p.commands = p.commands[:0]
}

// excludeAbsentKeys moves the keys that no filter matches from b.prefetch.keys to b.knownRecords.
func (b *Batch) excludeAbsentKeys() {
	p := &b.prefetch
	p.isPossible = append(p.isPossible[:0], make([]bool, len(p.keys))...)
	b.store.engine.MarkPossibleKeys(p.keys, p.isPossible)
	possibleKeys := p.keys[:0]
	for index, key := range p.keys {
		if p.isPossible[index] {
			possibleKeys = append(possibleKeys, key)
		} else {
			b.knownRecords.Delete(key)
		}
	}
	p.keys = possibleKeys
}

func (p *prefetchState) addKey(handle *shardHandle, userKey []byte) {
	start := len(p.keyData)
	p.keyData = handle.appendDataKey(p.keyData, userKey)
	p.keys = append(p.keys, p.keyData[start:])
}

// loadLines reads one byte of each cache line of data, and returns their sum.
func loadLines(data []byte) (sum byte) {
	for offset := len(data) - 1; offset > -cacheLineSize && len(data) > 0; offset -= cacheLineSize {
		sum += data[max(offset, 0)]
	}
	return sum
}

// loadCommands has one loop for each level of pointers.
func (p *prefetchState) loadCommands() {
	var sum byte
	for _, planned := range p.commands {
		// Other goroutines write the mutex, and the fields that follow it.
		sum += byte(planned.entry.Kind) + loadLines(unsafe.Slice((*byte)(unsafe.Pointer(planned.handle)), unsafe.Offsetof(planned.handle.mutex)))
	}
	for _, planned := range p.commands {
		data, changes := planned.entry.Data, planned.handle.recentChanges
		sum += loadLines(data[:min(len(data), maxPrefetchSize)])
		sum += loadLines(changes[len(changes):min(cap(changes), len(changes)+cacheLineSize)])
	}
	runtime.KeepAlive(sum)
}

func (b *Batch) collectKeys(planned *plannedCommand) {
	p := &b.prefetch
	if planned.entry.Kind != raft.EntryNormal || command.DecodeCommand(planned.entry.Data, &b.command) != nil {
		return
	}
	planned.requestHash = xxhash.Sum64(b.command.RequestID)
	// The key of a condition is usually written too.
	for index := 0; index < len(b.command.Writes) && len(p.keys) < maxPrefetchKeyCount; index++ {
		p.addKey(planned.handle, b.command.Writes[index].Key)
	}
}

func (p *prefetchState) loadRequestFilters() {
	var sum byte
	for _, planned := range p.commands {
		for index := range planned.handle.filters {
			for layer := range planned.handle.filters[index].iterateLayers {
				sum += layer.LoadLine(planned.requestHash)
			}
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchPartKeys lets the lookups of the keys in the part of a job share the reads of their blocks.
func (b *Batch) prefetchPartKeys(handle *shardHandle, keyCount int, getKey func(index int) []byte) {
	p := &b.prefetch
	b.lastLookup.isValid = false
	b.knownRecords.Reset() // A validation writes nothing, so no commit would bound the cache.
	p.keys, p.keyData = p.keys[:0], p.keyData[:0]
	for index := range keyCount {
		p.addKey(handle, getKey(index))
	}
	b.excludeAbsentKeys()
	b.store.engine.CollectRecords(p.keys, &b.knownRecords)
}
