package kv

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// A pin is a raft.EntryNoop with one of these values as its data. A consistent promotion removes no pinned command.
const (
	// LeadingPinData pins the commands through the pin's own epoch, and so the one that is appended with it.
	LeadingPinData = "pin-next"
	// TrailingPinData pins the commands through the epoch of the last one before the pin.
	TrailingPinData = "pin"
)

// ComputePinnedEpoch returns the highest epoch that entry pins, or zero. lastCommandEpoch is that of the last command
// before entry.
func ComputePinnedEpoch(entry *raft.Entry, lastCommandEpoch base.Epoch) base.Epoch {
	if entry.Kind != raft.EntryNoop {
		return 0
	}
	switch string(entry.Data) {
	case LeadingPinData:
		return entry.Epoch
	case TrailingPinData:
		return lastCommandEpoch
	default:
		return 0
	}
}

// OpenOverlay returns a copy of s that keeps its changes in memory. s must not change while the copy is in use.
func (s *Store) OpenOverlay() (*Store, error) {
	return Open(engine.NewOverlayEngine(s.engine), Options{})
}

// RemovalPage is part of what an undo would remove from a shard.
type RemovalPage struct {
	// Reapplication has the current state of the changed keys, and the Version of the last applied entry, which also
	// stands for that of each delete. Requests follow the last key.
	command.Reapplication
	// FirstVersion and FirstEpoch are those of the first removed command, or zero if there is none.
	FirstVersion base.Version
	FirstEpoch   base.Epoch
	HasMore      bool
}

// ReadRemoval returns the page of an undo to epoch that follows the first offset keys and request IDs.
func (s *Image) ReadRemoval(epoch base.Epoch, offset int) (page RemovalPage, err error) {
	past, current := pastReader{s.view, &s.record, epoch}, pastReader{s.view, &s.record, base.MaxEpoch}
	page.Version = base.ComputeVersion(s.record.Applied.Term, s.record.Applied.Index)
	page.FirstVersion, page.FirstEpoch, err = past.findFirstCommand()
	keys, listError := past.listChangedKeys(epoch, base.MaxEpoch, nil)
	if err := cmp.Or(err, listError); err != nil {
		return page, err
	}
	size := 0
	for _, key := range keys[min(offset, len(keys)):] {
		if size >= command.MaxRequestSize || len(page.Writes) == command.MaxOperationCount {
			page.HasMore = true
			return page, nil
		}
		after, err := current.getValue([]byte(key))
		if err != nil {
			return page, err
		}
		size += len(key) + len(after.body)
		page.Writes = append(page.Writes, command.ExportedWrite{
			Write:   command.Write{Key: []byte(key), Value: after.body, Delete: after.version == 0},
			Version: cmp.Or(after.version, page.Version),
		})
	}
	for request, err := range s.IterateRequests(epoch, base.MaxEpoch) {
		if err != nil {
			return page, err
		}
		if request.Result.Status == command.StatusApplied {
			page.Requests = append(page.Requests, request.RequestRecord)
		}
	}
	page.Requests = slices.Delete(page.Requests, 0, min(max(offset-len(keys), 0), len(page.Requests)))
	for index := range page.Requests {
		if size >= command.MaxRequestSize || index == command.MaxOperationCount {
			page.Requests, page.HasMore = page.Requests[:index], true
			break
		}
		size += page.Requests[index].GetSize()
	}
	return page, nil
}

// findFirstCommand returns the version and the epoch of the first command from p.epoch on, or zero.
func (p pastReader) findFirstCommand() (version base.Version, epoch base.Epoch, err error) {
	search := func(_, changes []byte) (bool, error) {
		err := visitAllChanges(changes, func(c change) {
			if c.epoch >= p.epoch && version == 0 {
				version, epoch = c.firstVersion, c.epoch
			}
		})
		return version == 0, err
	}
	start := appendChangesPrefix(nil, p.record.Shard, p.record.keyspace, p.epoch)
	if err = scanRange(p.reader, start, makePrefixEnd(start[:keyspacePrefixSize]), search); err == nil {
		_, err = search(nil, p.record.recentChanges)
	}
	return version, epoch, err
}
