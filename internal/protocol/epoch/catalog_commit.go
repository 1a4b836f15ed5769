package epoch

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

// A record of the Catalog is committed once a majority of the coordinator's shard has stored it in the coordinator's term.
// Every later round needs the kindSupport of one of those members, and is abandoned until its coordinator has the record.
//
// The claims of the next round commit a record, so a time may select one that has a successor. For a requested snapshot,
// whose time a client learns at once, the coordinator repeats the claims of the same round. If it fails before either, the
// next coordinator can skip the record. A node that has it still serves its token, but no time selects it.

// replicateRecord starts phaseReplicate for the catalog's newest record, which follows the epoch previous.
func (m *Machine) replicateRecord(previous base.Epoch) {
	c, confirmed := &m.coordinator, m.leader.confirmed
	if confirmed == nil || confirmed.epoch != c.snapshot.Epoch {
		m.abandonRound()
		return
	}
	m.startPhase(phaseReplicate, nil, timing.SnapshotReportTimeout)
	c.replication = &round{roster: confirmed.roster, epoch: confirmed.epoch, rejecters: map[int]uint16{}}
	for _, member := range c.replication.members {
		if !slices.Contains(c.leaders, member.id) {
			m.sendRecords(member.id, previous)
		}
		m.sendClaims(c.replication, member)
	}
}

func (m *Machine) handleRecordSupport(from base.NodeID, support *message) {
	r := m.coordinator.replication
	if m.coordinator.phase != phaseReplicate || support.epoch != r.epoch {
		return
	}
	member := r.findMember(from)
	if member == nil || member.list.hash != support.id {
		return
	}
	if support.kind == kindClaimsUnknown {
		return // handleSupport has repeated the claims.
	}
	if support.catalogEpoch < r.epoch {
		m.sendClaims(r, member) // A binary below cluster version 4 answers before it has fetched the record.
		return
	}
	if r.addSupport(member, support.data); r.isConfirmed {
		m.finishRound()
	} else if r.version != m.host.GetReplicaVersion() && r.hasLostLeadership() {
		m.abandonRound()
	}
}

// markUncommitted saves the snapshots of the catalog that are skipped by a longer one, in which records follow the epoch
// previous. It must precede the addition of records.
func (l *Lineage) markUncommitted(previous base.Epoch, records []record) {
	var skipped []base.Snapshot
	for _, r := range l.catalog.records[l.catalog.countThrough(previous):] {
		if !slices.Contains(records, r) {
			skipped = append(skipped, l.catalog.makeSnapshot(r))
		}
	}
	if len(skipped) > 0 {
		l.uncommitted.addSnapshots(l.storage, nil, skipped...)
	}
}

// findRefetchEpoch returns the epoch after which to fetch again, if records follow the epoch previous in a longer catalog
// and this node lacks that record or has marked it as uncommitted. Otherwise, or if one answer might not pass the node's
// newest record, it returns zero.
func (l *Lineage) findRefetchEpoch(previous base.Epoch, records []record) base.Epoch {
	known := l.FindCommitted(l.catalog.FindByEpoch(previous)).Epoch
	if !l.isFromLongerCatalog(previous, records) || known == previous || l.catalog.GetNewest().Epoch-known >= maxFetchCount {
		return 0
	}
	return known
}

// isFromLongerCatalog reports whether records pass the catalog's newest one, and their sender has named their predecessor.
func (l *Lineage) isFromLongerCatalog(previous base.Epoch, records []record) bool {
	return previous != 0 && len(records) > 0 && records[len(records)-1].epoch > l.catalog.GetNewest().Epoch
}

// restoreCommitted inserts or unmarks the records of a longer catalog that do not extend this one. A coordinator can
// return and commit its record, if the successor that skipped it has failed before its own was committed.
func (l *Lineage) restoreCommitted(records []record) {
	for _, r := range records {
		if r.epoch > l.catalog.GetNewest().Epoch {
			return
		}
		if snapshot := l.catalog.makeSnapshot(r); l.IsUncommitted(snapshot) {
			l.uncommitted.snapshots = slices.DeleteFunc(l.uncommitted.snapshots, func(s base.Snapshot) bool { return s == snapshot })
			l.uncommitted.addSnapshots(l.storage, nil)
		} else if l.catalog.FindByEpoch(r.epoch).Epoch != r.epoch {
			l.catalog.insertRecord(l.storage, r)
		}
	}
}

// IsUncommitted reports whether snapshot is in the catalog although a later coordinator has skipped it.
func (l *Lineage) IsUncommitted(snapshot base.Snapshot) bool {
	return slices.Contains(l.uncommitted.snapshots, snapshot)
}

// FindCommitted returns snapshot, or its newest predecessor in the catalog for which IsUncommitted is false.
func (l *Lineage) FindCommitted(snapshot base.Snapshot) base.Snapshot {
	return l.findCommittedIn(l.catalog, snapshot)
}

func (l *Lineage) findCommittedIn(catalog *Catalog, snapshot base.Snapshot) base.Snapshot {
	for l.IsUncommitted(snapshot) {
		snapshot = catalog.FindByEpoch(snapshot.Epoch - 1)
	}
	return snapshot
}

// FindInPreviousGeneration returns the committed snapshot that unixMilli selects in the generation before the last promotion.
// It finds nothing after the newest known snapshot, because the node may have missed later ones.
func (l *Lineage) FindInPreviousGeneration(unixMilli int64) base.Snapshot {
	c := l.catalog
	if p := c.previous; p != nil && p.cluster == c.cluster && p.generation+1 == c.generation && unixMilli <= p.GetNewest().UnixMilli {
		return l.findCommittedIn(p, p.FindByTime(unixMilli))
	}
	return base.Snapshot{}
}
