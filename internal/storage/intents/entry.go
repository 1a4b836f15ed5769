package intents

import (
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// HasSteps reports whether entry has steps of transactions across shards.
func HasSteps(entry raft.Entry) bool {
	return entry.Kind == raft.EntryNormal && command.HasSteps(entry.Data)
}
