package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// survivingShard is what the nodes that have answered a promotion hold of one shard.
type survivingShard struct {
	shard base.ShardID
	// holders are the nodes that have its data and the latest log.
	holders []*Process
}

// listSurvivingShards examines the nodes of site that have run since startedAt.
func (c *Cluster) listSurvivingShards(site base.SiteID, startedAt time.Duration) (shards []survivingShard) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		surviving, latest := survivingShard{shard: shard}, raft.EntryID{}
		for _, p := range c.GetSiteNodes(site) {
			group := p.GetGroup(shard)
			if group == nil || !p.hasRunSince(startedAt) || p.store.isRetired || group.IsLogOnly() || group.GetAppliedMeta().Config == nil {
				continue
			}
			last := group.GetLastID()
			if cmp.Or(cmp.Compare(last.Term, latest.Term), cmp.Compare(last.Index, latest.Index)) > 0 {
				latest, surviving.holders = last, nil
			}
			if last == latest {
				surviving.holders = append(surviving.holders, p)
			}
		}
		shards = append(shards, surviving)
	}
	return shards
}

func (s survivingShard) getCompleteEpoch() (epoch base.Epoch) {
	for _, p := range s.holders {
		epoch = max(epoch, p.GetNode().GetCompleteEpoch(s.shard))
	}
	return epoch
}

// findCompleteSnapshot returns the newest snapshot that all of shards hold, or the zero value.
func (c *Cluster) findCompleteSnapshot(site base.SiteID, startedAt time.Duration, shards []survivingShard) (newest base.Snapshot) {
	maxEpoch := base.MaxEpoch
	for _, shard := range shards {
		maxEpoch = min(maxEpoch, shard.getCompleteEpoch())
	}
	for _, p := range c.GetSiteNodes(site) {
		if !p.hasRunSince(startedAt) || p.store == nil || p.store.isRetired {
			continue
		}
		if found := p.GetNode().GetSnapshotCatalog().FindByEpoch(maxEpoch); found.Epoch > newest.Epoch {
			newest = found
		}
	}
	return newest
}

// mayLackSyncWrite reports whether the log ends before the async state asyncID, and either names a member of its site
// without a current disk, or is too old to name the members of the last sync state.
func (s survivingShard) mayLackSyncWrite(asyncID base.StateID, startedAt time.Duration) bool {
	return s.getCompleteEpoch() < asyncID.GetFirstEpoch() && slices.ContainsFunc(s.holders, func(holder *Process) bool {
		group := holder.GetGroup(s.shard)
		state := group.GetAppliedMeta()
		members := slices.Clone(state.Config.Members)
		for _, entry := range group.GetEntries(state.Index+1, group.GetLastID().Index, math.MaxInt) {
			if state.Advance(&entry); entry.Kind == raft.EntryConfig {
				members = append(members, state.Config.Members...)
			}
		}
		return state.Marker+2 < asyncID || slices.ContainsFunc(members, func(member raft.Member) bool {
			p := holder.cluster.GetProcess(member.ID.GetNode())
			hasAnswered := p.hasCurrentDisk(startedAt) && p.GetGroup(s.shard) != nil && p.GetGroup(s.shard).GetID() == member.ID
			return member.Site == holder.Spec.Site && !member.Suspended && !hasAnswered
		})
	})
}

// lacksHistory reports whether no holder can read its history back to epoch.
func (s survivingShard) lacksHistory(epoch base.Epoch) bool {
	return !slices.ContainsFunc(s.holders, func(p *Process) bool {
		state, _ := p.GetNode().GetStore().GetShardState(s.shard)
		return state.HistoryStart <= epoch && state.Fault == kv.FaultNone && !p.hasUnreadableRecords(s.shard, "cdru")
	})
}
