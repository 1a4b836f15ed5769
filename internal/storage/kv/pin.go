package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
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
	if entry.Kind == raft.EntryNormal && followsEarlierDecision(entry) {
		return entry.Epoch
	}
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

// followsEarlierDecision reports whether entry commits a prepared job whose decision precedes the last switch to async. The end
// of sync is then a point at which other shards may have the change, and a removal of this entry could not be repeated there.
func followsEarlierDecision(entry *raft.Entry) bool {
	if command.GetJobOperation(entry.Data) != command.JobCommit {
		return false
	}
	var decoded command.Command
	return command.DecodeCommand(entry.Data, &decoded) == nil && decoded.Job.DecisionEpoch != 0 &&
		decoded.Job.DecisionEpoch.CountAsyncStates() < entry.Epoch.CountAsyncStates()
}
