// Package shardstatus sums the status and the lag of the shards that a storage node leads.
//
// Leaders report each change, so a report of the node reads no Raft group, which would delay writes by milliseconds.
package shardstatus

import (
	"slices"
	"sort"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// Status is a property of a led shard.
type Status uint8

// The statuses, and their number.
const (
	Serving Status = iota
	Blocked
	Lagging
	Unsettled
	UnderReplicated
	Unprotected
	Unconfirmed
	ThirdVoter
	// Pulled is set outside sync mode while a member in the other site is catching up.
	Pulled
	// SingleDisk is set while the leader acknowledges writes that only its own disk holds.
	SingleDisk
	// Backlogged is set outside sync mode while an acknowledgment from the other site is overdue.
	Backlogged
	Count
)

// Set has the statuses of one shard.
type Set uint16

// Has reports whether status is in s.
func (s Set) Has(status Status) bool { return s&(1<<status) != 0 }

// GetCondition returns the worst condition of a shard with s.
func (s Set) GetCondition() twinkvv1.ShardCondition {
	switch {
	case !s.Has(Serving):
		return twinkvv1.ShardCondition_SHARD_CONDITION_UNAVAILABLE
	case s.Has(Blocked):
		return twinkvv1.ShardCondition_SHARD_CONDITION_BLOCKED
	case s.Has(Unconfirmed):
		return twinkvv1.ShardCondition_SHARD_CONDITION_UNCONFIRMED
	case s.Has(Lagging):
		return twinkvv1.ShardCondition_SHARD_CONDITION_LAGGING
	case s.Has(Unprotected):
		return twinkvv1.ShardCondition_SHARD_CONDITION_UNPROTECTED
	case s.Has(UnderReplicated):
		return twinkvv1.ShardCondition_SHARD_CONDITION_UNDER_REPLICATED
	default:
		return twinkvv1.ShardCondition_SHARD_CONDITION_HEALTHY
	}
}

// Lag describes what the other site lacks of a led shard, as of the leader's last visit.
type Lag struct {
	EntryCount uint64
	IsLagging  bool
	// BacklogSize is the size of the committed entries that are in flight to the other site.
	BacklogSize int
}

// Table has the sums over all leaders of a node. The zero value has no leader.
type Table struct {
	counts  [Count]int
	version uint64
	lags    []Lag // Indexed by shard.
	// lagEntryCount and backlogSize are sums over lags.
	lagEntryCount uint64
	backlogSize   int
}

// CountChange records that one leader has gained status, or lost it unless isSet.
func (t *Table) CountChange(status Status, isSet bool) {
	t.version++
	if isSet {
		t.counts[status]++
	} else {
		t.counts[status]--
	}
}

// GetCount returns the number of leaders that have status.
func (t *Table) GetCount(status Status) int { return t.counts[status] }

// GetVersion returns a number that increases with each CountChange.
func (t *Table) GetVersion() uint64 { return t.version }

// SetLag replaces the lag of shard. A leadership ends with the zero Lag.
func (t *Table) SetLag(shard base.ShardID, lag Lag) {
	t.lags = append(t.lags, make([]Lag, max(int(shard)+1-len(t.lags), 0))...)
	t.lagEntryCount += lag.EntryCount - t.lags[shard].EntryCount
	t.backlogSize += lag.BacklogSize - t.lags[shard].BacklogSize
	t.lags[shard] = lag
}

// GetLag returns the last argument of SetLag for shard, which must have had one.
func (t *Table) GetLag(shard base.ShardID) Lag { return t.lags[shard] }

// GetLagEntryCount returns the sum of Lag.EntryCount.
func (t *Table) GetLagEntryCount() uint64 { return t.lagEntryCount }

// GetBacklogSize returns the sum of Lag.BacklogSize.
func (t *Table) GetBacklogSize() int { return t.backlogSize }

// ListLaggingShards returns the maxCount lagging shards that lack the most entries, in descending order.
func (t *Table) ListLaggingShards(maxCount int) (shards []base.ShardID) {
	if t.counts[Lagging] == 0 {
		return nil
	}
	for shard, lag := range t.lags {
		if !lag.IsLagging || len(shards) == maxCount && t.lags[shards[maxCount-1]].EntryCount >= lag.EntryCount {
			continue
		}
		index := sort.Search(len(shards), func(i int) bool { return t.lags[shards[i]].EntryCount < lag.EntryCount })
		shards = slices.Insert(shards[:min(len(shards), maxCount-1)], index, base.ShardID(shard))
	}
	return shards
}
