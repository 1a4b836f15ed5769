package raft

import (
	"sort"

	"github.com/puvela/twinkv/internal/core/base"
)

// RaiseEpoch makes epoch a lower bound for the entries that this replica appends as a leader, and for those of
// every leader that it votes for from now on. To keep the bound, the Host repeats the call after a restart.
func (g *Group) RaiseEpoch(epoch base.Epoch) { g.epoch = max(g.epoch, epoch) }

// FollowEpoch makes the replica call RaiseEpoch(*source) before each entry that it appends as a leader.
func (g *Group) FollowEpoch(source *base.Epoch) { g.followedEpoch = source }

// GetEpoch returns the highest argument of RaiseEpoch so far. No entry of its log has a higher one.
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

// IsQuorum reports whether a set of members has a majority of the voters. Bit i of members stands for c.Members[i].
func (c *Config) IsQuorum(members uint16) bool {
	var values memberValues
	for i := range c.Members {
		values[i] = uint64(members >> i & 1)
	}
	return c.hasMajority(&values, 1)
}
