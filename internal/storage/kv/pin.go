package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A pin is a raft.EntryNoop with one of these values as its data. Only binaries of cluster version 2 append one,
// instead of waiting for the floor. A consistent promotion refuses to remove a pinned command.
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
