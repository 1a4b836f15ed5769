package raft

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// RewindApplied undoes TakeCommitted for entries that the Host could not apply. They must follow applied, and end
// at the applied index. The log holds them again even if Compact has dropped them.
func (g *Group) RewindApplied(applied ImageMeta, entries []Entry) {
	if applied.Index+base.LogIndex(len(entries)) != g.applied.Index {
		invariants.Failf("replica=%s: %d entries after index=%d do not end at appliedIndex=%d",
			g.id, len(entries), applied.Index, g.applied.Index)
	}
	if applied.Index < g.log.previous.Index {
		restored := slices.Concat(entries[:g.log.previous.Index-applied.Index], g.log.entries)
		g.log = entryLog{previous: applied.EntryID, entries: restored, dataSize: sumDataSize(restored)}
	}
	g.applied = applied
}
