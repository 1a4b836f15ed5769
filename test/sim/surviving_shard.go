package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// listSurvivors returns the nodes of site that have run since startedAt, except those whose store one of them knows to
// be retired. A retirement that none of them has received cannot exclude a store from a promotion.
func (c *Cluster) listSurvivors(site base.SiteID, startedAt time.Duration) []*Process {
	running := slices.DeleteFunc(c.GetSiteNodes(site), func(p *Process) bool {
		return p.GetNode() == nil || p.Run.startedAt >= startedAt || p.Run.IsPaused || p.GetNode().GetIdentity().Generation != c.Generation
	})
	return slices.DeleteFunc(slices.Clone(running), func(p *Process) bool {
		return slices.ContainsFunc(running, func(other *Process) bool { return other.knowsRetirement(p.GetNode().GetIdentity().Store) })
	})
}

func (p *Process) knowsRetirement(store base.StoreID) bool {
	cluster, _, _ := p.GetNode().GetAgent().GetMembership()
	if cluster == nil {
		return false
	}
	node := cluster.FindNode(store.GetNode())
	return node != nil && (node.State == topology.NodeRemoved || node.StoreSerial > store.GetStoreSerial())
}

// survivingShard is what the nodes that have answered a promotion hold of one shard.
type survivingShard struct {
	shard base.ShardID
	// holders are the nodes that have its data and the latest log.
	holders []*Process
	// commitIndex is the highest of any replica with data.
	commitIndex base.LogIndex
}

func (c *Cluster) listSurvivingShards(survivors []*Process) (shards []survivingShard) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		surviving, latest := survivingShard{shard: shard}, raft.EntryID{}
		for _, p := range survivors {
			group := p.GetGroup(shard)
			if group == nil || group.IsLogOnly() || group.GetAppliedMeta().Config == nil {
				continue
			}
			surviving.commitIndex = max(surviving.commitIndex, group.GetCommitIndex())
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
func findCompleteSnapshot(survivors []*Process, shards []survivingShard) (newest base.Snapshot) {
	maxEpoch := base.MaxEpoch
	for _, shard := range shards {
		maxEpoch = min(maxEpoch, shard.getCompleteEpoch())
	}
	for _, p := range survivors {
		if found := p.GetNode().GetSnapshotCatalog().FindByEpoch(maxEpoch); found.Epoch > newest.Epoch {
			newest = found
		}
	}
	return newest
}

// mayLackSyncWrite reports whether the log ends before the async state asyncID, and either names a member of its site
// without a current disk, or is too old to name the members of the last sync state. Only a committed marker fixes those:
// another leader can replace an uncommitted one, after it has changed the members in the preceding async state.
func (s survivingShard) mayLackSyncWrite(asyncID base.StateID, survivors []*Process) bool {
	if len(s.holders) == 0 { // The last holder can stop after its last response.
		return true
	}
	return s.getCompleteEpoch() < asyncID.GetFirstEpoch() && slices.ContainsFunc(s.holders, func(holder *Process) bool {
		group := holder.GetGroup(s.shard)
		state := group.GetAppliedMeta()
		members := slices.Clone(state.Config.Members)
		for _, entry := range group.GetEntries(state.Index+1, group.GetLastID().Index, math.MaxInt) {
			if entry.Index <= s.commitIndex {
				state.Advance(&entry)
			}
			if entry.Kind == raft.EntryConfig {
				members = append(members, entry.DecodeConfig().Members...)
			}
		}
		return state.Marker+2 < asyncID || slices.ContainsFunc(members, func(member raft.Member) bool {
			p := holder.Cluster.GetProcess(member.ID.GetNode())
			hasAnswered := p.hasCurrentDisk(survivors) && p.GetGroup(s.shard) != nil && p.GetGroup(s.shard).GetID() == member.ID
			return member.Site == holder.Spec.Site && !member.Suspended && !hasAnswered
		})
	})
}

// lacksHistory reports whether no holder can read its history back to epoch.
func (s survivingShard) lacksHistory(epoch base.Epoch) bool {
	return !slices.ContainsFunc(s.holders, func(p *Process) bool {
		state, _ := p.GetNode().GetStore().GetShardState(s.shard)
		return state.HistoryStart <= epoch && state.Fault == kv.FaultNone && !p.HasUnreadableRecords(s.shard, "cdru")
	})
}
