package space

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// catchUpShare is the part of the headroom that catch-up may use. Deletes and their compactions need the rest.
	catchUpShare = 0.4
	// writeAmplification is the disk space that one pulled byte is assumed to take, in the log and the index.
	writeAmplification = 2
	// FlushDelay exceeds the time until a node that is short of space has flushed what it has pulled.
	FlushDelay = 10 * time.Second
)

// CatchUpBudget limits what a node pulls during one period at LevelExhausted, which starts with the zero value. The
// limit applies to net growth, so a backlog that frees as much space as it takes can have any size.
type CatchUpBudget struct {
	pulledSize int64
	// usedSize is the loss of headroom that pulledSize explains. Any other loss is due to deletes or another program.
	usedSize         int64
	lastHeadroomSize int64
	// expectedSize is what usedSize may become by flushedAt, when the recent pulls have been flushed.
	expectedSize int64
	flushedAt    env.Instant
}

// ComputeLimit returns the bytes that the node may still pull. It has pulled addedSize since the previous call.
func (b *CatchUpBudget) ComputeLimit(now env.Instant, usage Usage, addedSize int64) int64 {
	previousSize := b.usedSize
	b.pulledSize += addedSize
	b.usedSize = min(max(b.usedSize+b.lastHeadroomSize-usage.HeadroomSize, 0), writeAmplification*b.pulledSize)
	b.lastHeadroomSize = usage.HeadroomSize
	if now >= b.flushedAt {
		b.expectedSize = min(previousSize, b.usedSize)
	}
	if addedSize > 0 {
		b.expectedSize, b.flushedAt = b.expectedSize+writeAmplification*addedSize, now.Add(FlushDelay)
	}
	unflushedSize := max(b.expectedSize-b.usedSize, 0)
	unusedSize := int64(catchUpShare*float64(usage.HeadroomSize+b.usedSize)) - b.usedSize
	return max(min(unusedSize, usage.HeadroomSize-usage.MinHeadroomSize)-unflushedSize, 0) / writeAmplification
}
