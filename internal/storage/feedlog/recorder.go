package feedlog

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// Entry is a command that is being applied.
type Entry struct {
	Keyspace Keyspace
	Index    base.LogIndex
	// OldestIntentEpoch is that of the shard before the entry, or base.MaxEpoch.
	OldestIntentEpoch base.Epoch
	// Bounds and Writes receive its items.
	Bounds *Bounds
	Writes engine.WriteBatch
}

// Recorder writes the items of one entry at a time. The zero value is inactive.
type Recorder struct {
	entry    Entry
	position feed.Position
	// item has the Header of the open record, if isOpen is set. Its HasHeader is set until the first item is written.
	item   feed.Item
	isOpen bool

	// Scratch space.
	key, metadata []byte
}

// BeginEntry makes r active. entry.Bounds must be recording.
func (r *Recorder) BeginEntry(entry Entry) {
	r.entry, r.position, r.isOpen = entry, feed.Position{Index: entry.Index}, false
}

// EndEntry makes r inactive.
func (r *Recorder) EndEntry() { r.entry, r.item, r.isOpen = Entry{}, feed.Item{}, false }

// IsActive reports whether the other methods may be called.
func (r *Recorder) IsActive() bool { return r.entry.Bounds != nil }

// GetOpenHeader returns nil if no record is open.
func (r *Recorder) GetOpenHeader() *feed.Header {
	if !r.isOpen {
		return nil
	}
	return &r.item.Header
}

// OpenRecord starts a record that is written in epoch. It replaces the open one, and stores nothing by itself.
func (r *Recorder) OpenRecord(header feed.Header, epoch base.Epoch) {
	header.SettledEpoch = min(epoch, r.entry.OldestIntentEpoch)
	r.item, r.isOpen, r.position.Epoch = feed.Item{HasHeader: true, Header: header, IsPart: header.IsPart()}, true, epoch
}

// CloseRecord ends the open record.
func (r *Recorder) CloseRecord() { r.isOpen = false }

// StoreHeader stores the header of the open record, unless an item has it.
func (r *Recorder) StoreHeader() {
	if r.item.HasHeader {
		r.AddWrite(feed.Write{}, 0, engine.Origin{})
	}
}

// AddWrite adds an item to the open record. counter is its feed.Item.Counter, and origin locates write.Value.
func (r *Recorder) AddWrite(write feed.Write, counter int64, origin engine.Origin) {
	r.item.Write, r.item.Counter = write, counter
	r.key, r.metadata = r.entry.Keyspace.appendKey(r.key[:0], r.position), r.item.AppendMetadata(r.metadata[:0])
	if len(r.metadata) > maxHeaderSize {
		r.key, r.metadata = append(r.key, r.metadata...), r.metadata[:0]
	}
	r.entry.Writes.SetLogged(r.key, r.metadata, write.Value, origin)
	r.entry.Bounds.lastEpoch = max(r.entry.Bounds.lastEpoch, r.position.Epoch)
	r.item.HasHeader = false
	r.position.Sequence++
}
