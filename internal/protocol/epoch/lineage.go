package epoch

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

const (
	// maxRecentRoundCount bounds the record that each round saves.
	maxRecentRoundCount = 8
	// maxListLength is the number of snapshots after which a snapshotList drops its oldest.
	maxListLength = 4096
)

// snapshotList is the content of the record with key, in the order of insertion.
type snapshotList struct {
	key       string
	snapshots []base.Snapshot
}

func (l *snapshotList) loadSnapshots(storage Records) error {
	reader := codec.MakeReader(storage.LoadRecord(l.key))
	for reader.GetRemaining() > 0 && reader.GetError() == nil {
		l.snapshots = append(l.snapshots, base.ReadSnapshot(&reader))
	}
	return reader.Finish()
}

// addSnapshots passes done to Records.SaveRecord.
func (l *snapshotList) addSnapshots(storage Records, done func(), added ...base.Snapshot) {
	l.snapshots = append(l.snapshots, added...)
	l.snapshots = l.snapshots[max(len(l.snapshots)-maxListLength, 0):]
	var value []byte
	for _, snapshot := range l.snapshots {
		value = base.AppendSnapshot(value, snapshot)
	}
	storage.SaveRecord(l.key, value, done)
}

// Lineage proves that a snapshot is a past state of the node's cluster. A token does not: after a start from copies of
// all disks, or the loss of every node that knew a snapshot, other entries can have the epochs below it.
type Lineage struct {
	catalog *Catalog
	storage Records
	// recentRounds and earlierRounds are the rounds whose claims the node has received, and that catalog lacked afterwards.
	// They include the snapshot of a coordinator that stopped before another node had fetched it. An abandoned round
	// among them is harmless, because it has no token.
	recentRounds, earlierRounds snapshotList
	// backups outlast their records in catalog.
	backups snapshotList
	// uncommitted are the snapshots of catalog that a later coordinator has skipped.
	uncommitted snapshotList
	ancestry    Ancestry
}

func (l *Lineage) loadLists(catalog *Catalog, storage Records) error {
	l.catalog, l.storage = catalog, storage
	l.recentRounds.key, l.earlierRounds.key, l.backups.key = "recent-rounds", "earlier-rounds", "backup-snapshots"
	l.uncommitted.key = "uncommitted-snapshots"
	return errors.Join(l.recentRounds.loadSnapshots(storage), l.earlierRounds.loadSnapshots(storage), l.backups.loadSnapshots(storage),
		l.uncommitted.loadSnapshots(storage), l.loadAncestry())
}

func (l *Lineage) isInCatalog(snapshot base.Snapshot) bool {
	return l.catalog.FindByEpoch(snapshot.Epoch) == snapshot
}

// addRound saves the snapshot that a round publishes if it succeeds.
func (l *Lineage) addRound(snapshot base.Snapshot) {
	recent := &l.recentRounds
	if l.isInCatalog(snapshot) || slices.Contains(recent.snapshots, snapshot) {
		return
	}
	if recent.snapshots = slices.DeleteFunc(recent.snapshots, l.isInCatalog); len(recent.snapshots) >= maxRecentRoundCount {
		l.earlierRounds.snapshots = slices.DeleteFunc(l.earlierRounds.snapshots, l.isInCatalog)
		l.earlierRounds.addSnapshots(l.storage, nil, recent.snapshots...)
		recent.snapshots = nil
	}
	recent.addSnapshots(l.storage, nil, snapshot)
}

// HasSnapshot reports whether snapshot, which some cluster has published, is of this one. At its publication, that holds
// on a majority of each shard.
func (l *Lineage) HasSnapshot(snapshot base.Snapshot) bool {
	return l.isInCatalog(snapshot) || slices.Contains(l.recentRounds.snapshots, snapshot) || slices.Contains(l.earlierRounds.snapshots, snapshot)
}

// SkipsSnapshot reports whether the node lacks snapshot, although it has an earlier and a later one of that generation.
func (l *Lineage) SkipsSnapshot(snapshot base.Snapshot) bool {
	previous := l.catalog.FindByEpoch(snapshot.Epoch)
	return previous.Cluster == snapshot.Cluster && previous.Generation == snapshot.Generation &&
		snapshot.Epoch <= l.catalog.GetNewest().Epoch && !l.HasSnapshot(snapshot)
}

// AddBackup calls done once HasBackup durably holds for snapshot.
func (l *Lineage) AddBackup(snapshot base.Snapshot, done func()) {
	l.backups.addSnapshots(l.storage, done, snapshot)
}

// HasBackup reports whether snapshot is among the last maxListLength arguments of AddBackup.
func (l *Lineage) HasBackup(snapshot base.Snapshot) bool {
	return slices.Contains(l.backups.snapshots, snapshot)
}
