package feedlog

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// Bounds describe the items of one replica. The zero value is that of a replica without any.
type Bounds struct {
	// isRecording is set if every write from the epoch start on has its item.
	isRecording bool
	// The items below start have expired. lastEpoch is at least the epoch of every other item, or zero if there is none.
	start, lastEpoch base.Epoch
	// lostEpoch is that of the last forced recovery or salvage.
	lostEpoch base.Epoch
	// hasCommitEpochIDs is set from the first forced recovery at version.V6 on.
	hasCommitEpochIDs bool
}

// RecoveryAnnotation is that of the forced configuration of a recovery at version.V6 that is no promotion. All replicas
// therefore call UseCommitEpochIDs at the same entry, whichever cluster version they know.
const RecoveryAnnotation = "\x06"

// GetStart returns the epoch from which the items are complete. lastCommandEpoch is that of the last applied command.
func (b *Bounds) GetStart(lastCommandEpoch base.Epoch) base.Epoch {
	if b.isRecording {
		return b.start
	}
	return max(b.start, lastCommandEpoch+1)
}

// StartRecording must precede each command whose writes get items. It takes the argument of GetStart.
func (b *Bounds) StartRecording(lastCommandEpoch base.Epoch) {
	b.start, b.isRecording = b.GetStart(lastCommandEpoch), true
}

// StopRecording must accompany each write without an item.
func (b *Bounds) StopRecording() { b.isRecording = false }

// HasItemsFrom is false if no item has epoch or a later one.
func (b *Bounds) HasItemsFrom(epoch base.Epoch) bool { return b.lastEpoch != 0 && b.lastEpoch >= epoch }

// IsExpired reports whether a merge may drop an item with epoch.
func (b *Bounds) IsExpired(epoch base.Epoch) bool { return epoch < b.start }

// NeedsExpiry reports whether ExpireItems(oldest) would change b.
func (b *Bounds) NeedsExpiry(oldest base.Epoch) bool { return b.lastEpoch != 0 && b.start < oldest }

// ExpireItems gives up the items below the epoch oldest.
func (b *Bounds) ExpireItems(oldest base.Epoch) {
	if !b.NeedsExpiry(oldest) {
		return
	}
	if b.start = max(b.start, min(oldest, b.lastEpoch+1)); b.start > b.lastEpoch {
		b.lastEpoch = 0
	}
}

// MarkLoss says that the shard may have lost entries of the snapshots up to epoch.
func (b *Bounds) MarkLoss(epoch base.Epoch) { b.lostEpoch = max(b.lostEpoch, epoch) }

// UseCommitEpochIDs makes a Scanner derive each ID from the epoch of its entry, which no lost entry has had. It must
// accompany MarkLoss, so that no change that has had another ID stays readable.
func (b *Bounds) UseCommitEpochIDs() { b.hasCommitEpochIDs = true }

// HasLossAfter reports whether the shard may have lost an entry that the snapshot with epoch has, or that follows it.
func (b *Bounds) HasLossAfter(epoch base.Epoch) bool { return epoch <= b.lostEpoch }

// boundsTag starts the encoding. It is no valid epoch, and differs from the other tags in the record of a shard.
const boundsTag = 4 * uint64(base.MaxEpoch)

// The flags follow boundsTag. commitEpochIDsFlag exists from version.V6 on.
const (
	recordingFlag = 1 << iota
	commitEpochIDsFlag
)

// AppendTo appends nothing for the zero value. Any other exists from version.V5 on.
func (b *Bounds) AppendTo(buffer []byte) []byte {
	if *b == (Bounds{}) {
		return buffer
	}
	var flags byte
	if b.isRecording {
		flags |= recordingFlag
	}
	if b.hasCommitEpochIDs {
		flags |= commitEpochIDsFlag
	}
	buffer = append(codec.AppendUvarint(buffer, boundsTag), flags)
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, b.start), b.lastEpoch), b.lostEpoch)
}

// ReadBounds is the inverse of AppendTo.
func ReadBounds(reader *codec.Reader) Bounds {
	lookahead := *reader
	if lookahead.ReadUvarint() != boundsTag {
		return Bounds{}
	}
	*reader = lookahead
	flags := reader.ReadUint8()
	if flags&^(recordingFlag|commitEpochIDsFlag) != 0 {
		reader.Fail()
	}
	return Bounds{
		isRecording: flags&recordingFlag != 0, hasCommitEpochIDs: flags&commitEpochIDsFlag != 0,
		start: base.ReadEpoch(reader), lastEpoch: base.ReadEpoch(reader), lostEpoch: base.ReadEpoch(reader),
	}
}
