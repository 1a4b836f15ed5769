package epoch

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// completeKey names the record that holds Progress.Snapshot.
	completeKey = "complete-snapshot"
	// completeReplicasKey names the record that lists the replicas which hold that snapshot, as claims without a term.
	completeReplicasKey = "complete-replicas"
)

// Progress says which snapshot a node holds completely.
type Progress struct {
	// Snapshot is the newest one whose entries are durable in the log of every shard that the layouts assign to the node,
	// except for the Missing shards. Each of their prepares has its decide or resolve below a durable commit index.
	Snapshot base.Snapshot
	// Missing has the shards whose replica is still being built. They do not hold Snapshot back.
	Missing Bitmap
	// TopologyVersion is that of those layouts. Later ones may assign the node a shard of which it has nothing.
	TopologyVersion uint64
}

type progressState struct {
	// saved has been passed to Records, with savedReplicas. durable is an earlier or the same value.
	saved, durable Progress
	savedReplicas  []byte
	// updateAt is when UpdateProgress next examines the replicas, unless the catalog's newest epoch exceeds catalogEpoch.
	updateAt     env.Instant
	catalogEpoch base.Epoch
	// expeditedAt is an earlier value for updateAt, or zero.
	expeditedAt env.Instant
	// At witnessVersion, a result of Host.GetReplicaVersion, every assigned replica shared its closure with one of
	// witnesses, and none was missing. It is zero otherwise.
	witnessVersion uint64
	witnesses      []*Replica
	floor          floorState
}

func (m *Machine) loadProgress() error {
	p := &m.progress
	reader := codec.MakeReader(m.records.LoadRecord(completeKey))
	if reader.GetRemaining() > 0 {
		p.saved.Snapshot, p.savedReplicas = base.ReadSnapshot(&reader), m.records.LoadRecord(completeReplicasKey)
	}
	return errors.Join(reader.Finish(), m.loadFloor())
}

// ResetReplicas reduces the knowledge about replicas to what is stored for the current generation. The Host calls it with
// all its replicas, in shard order, after the first SetIdentity and whenever the generation changes.
func (m *Machine) ResetReplicas(replicas iter.Seq[*Replica]) {
	saved := m.progress.saved.Snapshot
	if saved.Generation != m.catalog.generation {
		m.progress = progressState{}
	}
	m.leader.confirmed, m.progress.witnessVersion = nil, 0
	serials := collectSerials(m.progress.savedReplicas)
	for replica := range replicas {
		if replica.closure != nil {
			replica.closure.list.acceptedVersion = 0
		}
		replica.closedEpoch, replica.closure, replica.pulledEpoch = 0, nil, 0
		if serial, isListed := serials[replica.Shard]; isListed && serial == replica.Group.GetID().GetSerial() {
			replica.closedEpoch = saved.Epoch
		}
	}
}

// GetProgress returns the durable result of UpdateProgress.
func (m *Machine) GetProgress() Progress { return m.progress.durable }

// ExpediteProgress, called before UpdateProgress, makes that examine the replicas as soon as the closures of a new snapshot are due.
// Otherwise the floor is a quarter of a second later.
func (m *Machine) ExpediteProgress(now env.Instant) {
	if p := &m.progress; m.catalog.GetNewest().Epoch != p.catalogEpoch {
		p.expeditedAt = now.Add(timing.ClosureDelay + timing.TickInterval/2)
	} else if p.expeditedAt != 0 {
		p.updateAt, p.expeditedAt = min(p.updateAt, p.expeditedAt), 0
	}
}

// UpdateProgress should be called at every tick on a node of the secondary site. findReplica returns nil for a shard
// of which the node has no replica with data.
func (m *Machine) UpdateProgress(now env.Instant, current *topology.Topology, findReplica func(base.ShardID) *Replica) {
	p := &m.progress
	if now < p.updateAt && m.catalog.GetNewest().Epoch == p.catalogEpoch && current.Version == p.saved.TopologyVersion {
		return
	}
	p.catalogEpoch = m.catalog.GetNewest().Epoch
	p.updateAt = now.Add(timing.SnapshotInterval / 2) // In any phase, the result is less than two intervals old.
	next, replicas := Progress{Snapshot: p.saved.Snapshot, TopologyVersion: current.Version}, p.savedReplicas
	lowest, isKnown := m.findLowestByWitnesses()
	isKnown = isKnown && !m.host.HasTransactions()
	if !isKnown || invariants.Enabled {
		expected := lowest
		lowest, replicas, next.Missing = m.examineReplicas(current.Layouts, findReplica)
		invariants.Assert(!isKnown || lowest == expected && next.Missing == nil && bytes.Equal(replicas, p.savedReplicas),
			"an assigned replica changed within a replica version")
	}
	if found := m.catalog.FindByEpoch(lowest); len(replicas) > 0 && found.Epoch > next.Snapshot.Epoch {
		next.Snapshot = found
	}
	if m.host.HasTransactions() {
		m.host.SaveCommitIndexes()
	}
	// The list is true for the earlier snapshot too, so a crash between the two records is harmless.
	isListChanged := !bytes.Equal(replicas, p.savedReplicas)
	if isListChanged {
		m.records.SaveRecord(completeReplicasKey, replicas, nil)
	}
	if isListChanged || next.Snapshot != p.durable.Snapshot || next.TopologyVersion != p.saved.TopologyVersion ||
		!bytes.Equal(next.Missing, p.saved.Missing) {
		m.records.SaveRecord(completeKey, base.AppendSnapshot(nil, next.Snapshot), func() { p.durable = next })
	}
	p.saved, p.savedReplicas = next, replicas
}

// findLowestByWitnesses returns the lowest complete epoch of the assigned replicas, if the witnesses determine it. No
// replica is below its closure, so it is the lowest closure if a witness is not above that.
func (m *Machine) findLowestByWitnesses() (lowest base.Epoch, isKnown bool) {
	p := &m.progress
	if p.witnessVersion != m.host.GetReplicaVersion() {
		return 0, false
	}
	lowest, lowestClosure := base.MaxEpoch, base.MaxEpoch
	for _, witness := range p.witnesses {
		lowest, lowestClosure = min(lowest, witness.GetCompleteEpoch()), min(lowestClosure, witness.closure.epoch)
	}
	return lowest, lowest == lowestClosure && lowest >= max(p.saved.Snapshot.Epoch, 1)
}

// examineReplicas returns the lowest complete epoch and the list of the assigned replicas that are not missing. It
// chooses the replica with the oldest entries as the witness of each closure.
func (m *Machine) examineReplicas(
	layouts []topology.Layout, findReplica func(base.ShardID) *Replica,
) (lowest base.Epoch, replicas []byte, missing Bitmap) {
	p := &m.progress
	lowest, replicas = base.MaxEpoch, make([]byte, 0, len(p.savedReplicas))
	p.witnessVersion, p.witnesses = m.host.GetReplicaVersion(), nil
	savedSerials := sync.OnceValue(func() map[base.ShardID]uint32 { return collectSerials(p.savedReplicas) })
	for shard := range layouts {
		if !slices.Contains(layouts[shard][:], m.self) {
			continue
		}
		replica := findReplica(base.ShardID(shard))
		var finished base.Epoch
		if replica != nil {
			finished = m.findFinishedEpoch(replica, savedSerials)
		}
		if finished < max(p.saved.Snapshot.Epoch, 1) {
			missing.Add(shard)
			p.witnessVersion = 0
			continue
		}
		p.offerWitness(replica)
		lowest = min(lowest, finished)
		replicas = appendClaim(replicas, claim{shard: replica.Shard, serial: replica.Group.GetID().GetSerial()})
	}
	return lowest, replicas, missing
}

// findFinishedEpoch is Replica.GetCompleteEpoch, except that it ends at a prepare without an outcome.
func (m *Machine) findFinishedEpoch(replica *Replica, getSavedSerials func() map[base.ShardID]uint32) base.Epoch {
	unfinished, saved := m.host.FindUnfinishedEpoch(replica), m.progress.saved.Snapshot.Epoch
	if unfinished < saved && getSavedSerials()[replica.Shard] == replica.Group.GetID().GetSerial() {
		unfinished = saved // It is replaying its log after a restart.
	}
	return min(replica.GetCompleteEpoch(), unfinished)
}

func collectSerials(claims []byte) map[base.ShardID]uint32 {
	serials := map[base.ShardID]uint32{}
	for _, c := range iterateClaims(claims) {
		serials[c.shard] = c.serial
	}
	return serials
}

func (p *progressState) offerWitness(replica *Replica) {
	index := slices.IndexFunc(p.witnesses, func(witness *Replica) bool { return witness.closure == replica.closure })
	switch {
	case replica.closure == nil:
		p.witnessVersion = 0
	case index < 0:
		p.witnesses = append(p.witnesses, replica)
	case replica.Group.GetAppliedEpoch() < p.witnesses[index].Group.GetAppliedEpoch():
		p.witnesses[index] = replica
	}
}

// FindSecondarySnapshot returns the newest snapshot of which each shard has a complete replica in the secondary site, or
// the zero value. progress is indexed by node ID.
func FindSecondarySnapshot(layouts []topology.Layout, progress []Progress) base.Snapshot {
	return findOldestShard(layouts, progress, func(candidate, selected base.Epoch) bool { return candidate > selected })
}

// FindRedundantSnapshot is FindSecondarySnapshot for a snapshot that both secondary replicas of each shard hold. One is
// enough if the other is missing, or its node has no progress.
func FindRedundantSnapshot(layouts []topology.Layout, progress []Progress) base.Snapshot {
	return findOldestShard(layouts, progress, func(candidate, selected base.Epoch) bool { return candidate < selected })
}

// findOldestShard selects the snapshot of one secondary replica of each shard, and returns the oldest of those.
func findOldestShard(layouts []topology.Layout, progress []Progress, isPreferred func(candidate, selected base.Epoch) bool) base.Snapshot {
	oldest := base.Snapshot{Epoch: base.MaxEpoch}
	for shard := range layouts {
		var selected base.Snapshot
		for _, id := range layouts[shard][topology.SlotSecondaryVoter:] {
			if int(id) >= len(progress) || progress[id].Snapshot.IsZero() || progress[id].Missing.Contains(shard) {
				continue
			}
			if held := progress[id].Snapshot; selected.IsZero() || isPreferred(held.Epoch, selected.Epoch) {
				selected = held
			}
		}
		if selected.Epoch < oldest.Epoch {
			oldest = selected
		}
	}
	return oldest
}
