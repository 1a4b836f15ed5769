package raft

import (
	"sort"

	"github.com/puvela/twinkv/internal/core/base"
)

// RaiseEpoch makes epoch a lower bound for the entries that this replica appends as a leader, and for those of
// every leader that it votes for from now on. To keep the bound, the Host repeats the call after a restart.
func (g *Group) RaiseEpoch(epoch base.Epoch) { g.epoch = max(g.epoch, epoch) }

// GetEpoch returns the epoch of the next entry that the replica would append. No entry of its log has a higher one.
func (g *Group) GetEpoch() base.Epoch { return g.epoch }

// GetAppliedEpoch returns the epoch of the last entry that TakeCommitted returned.
func (g *Group) GetAppliedEpoch() base.Epoch { return g.applied.Epoch }

// FindEpochBoundary returns an index after which the log has no entry below epoch. It is the lowest such index,
// unless that is no longer in memory.
func (g *Group) FindEpochBoundary(epoch base.Epoch) base.LogIndex {
	entries := g.log.entries
	count := sort.Search(len(entries), func(i int) bool { return entries[i].Epoch >= epoch })
	return g.log.previous.Index + base.LogIndex(count)
}

// HasQuorum reports whether the voters that satisfy isIncluded are a quorum of the latest configuration.
func (g *Group) HasQuorum(isIncluded func(base.ReplicaID) bool) bool { return g.hasQuorum(isIncluded) }
