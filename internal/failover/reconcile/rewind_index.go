package reconcile

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// An export has the writes of a restore or a revert with a reserved request ID, and another for its end. A revert returns
// only with its end. A restore never does, because no export has the request IDs that it imported.

// markerKind is in the order in which the markers of one version count.
type markerKind uint8

const (
	markerWrite markerKind = iota
	markerRestoreEnd
	markerRevertEnd
)

// rewindMarker is such a request ID.
type rewindMarker struct {
	kind                 markerKind
	version, transaction base.Version
	// prefix is that of a revert, or common to the keys of a write. It is nil if a merged transaction has only later writes of those.
	prefix []byte
}

// revertRange has the versions of the transactions with the first write and with the end of a revert, if those differ. It
// includes the writes of the interrupted reverts that this one has completed or undone.
type revertRange struct{ first, end base.Version }

// revertIndex describes the exported restores and reverts of one shard.
type revertIndex struct {
	ranges []revertRange
	// unfinishedCounts has an element for each transaction with a markerWrite or a markerRestoreEnd. It counts those that
	// belong to no finished revert.
	unfinishedCounts map[base.Version]int
	// pending are the writes since the last finished revert, and uncovered those of them that no end has covered yet.
	pending, uncovered []rewindMarker
	hasRevertEnd       bool
	// endVersions has the version of each markerRevertEnd so far.
	endVersions []base.Version
}

func (x *revertIndex) addTransaction(t *Transaction) error {
	markers, err := listRewindMarkers(t)
	if len(markers) > 0 && x.unfinishedCounts == nil {
		x.unfinishedCounts = map[base.Version]int{}
	}
	for _, marker := range markers {
		switch marker.kind {
		case markerWrite:
			x.unfinishedCounts[t.Version]++
			// A removal of version.V5 can have a write after its own end. It stays unfinished, because the next end is another revert's.
			if !slices.Contains(x.endVersions, marker.version) {
				x.pending, x.uncovered = append(x.pending, marker), append(x.uncovered, marker)
			}
		case markerRestoreEnd:
			x.unfinishedCounts[t.Version]++
			x.pending, x.uncovered = nil, nil
		case markerRevertEnd:
			x.hasRevertEnd, x.endVersions = true, append(x.endVersions, marker.version)
			x.addRevertEnd(marker)
		}
	}
	return err
}

// addRevertEnd finishes the pending writes only once all are covered, because a revert builds on an interrupted one.
func (x *revertIndex) addRevertEnd(end rewindMarker) {
	x.uncovered = slices.DeleteFunc(x.uncovered, func(write rewindMarker) bool { return write.prefix == nil || bytes.HasPrefix(write.prefix, end.prefix) })
	if len(x.uncovered) > 0 || len(x.pending) == 0 {
		return
	}
	for _, write := range x.pending {
		x.unfinishedCounts[write.transaction]--
	}
	if first, last := x.pending[0].transaction, len(x.ranges)-1; last >= 0 && x.ranges[last].end >= first {
		x.ranges[last].end = end.transaction
	} else if first < end.transaction {
		x.ranges = append(x.ranges, revertRange{first, end.transaction})
	}
	x.pending = nil
}

// setRules refuses a restore and an unfinished revert. A finished one conflicts with any client's command, which may have
// been the replayed retry of a write that it removes.
func (x *revertIndex) setRules(t *Transaction) {
	unfinishedCount, isRewind := x.unfinishedCounts[t.Version]
	t.IsRefused, t.NeedsUnchangedShard = unfinishedCount > 0 || t.isRefusedMember, isRewind && !t.IsMerged
}

// listRewindMarkers sorts by version and kind.
func listRewindMarkers(t *Transaction) ([]rewindMarker, error) {
	var markers []rewindMarker
	for _, request := range t.listRewindRequests() {
		marker := rewindMarker{version: request.Result.Version, transaction: t.Version}
		if request.IsRestoreEnd() {
			marker.kind = markerRestoreEnd
		} else if request.IsRevertEnd() {
			marker.kind, marker.prefix = markerRevertEnd, request.DecodeRevertEnd().Prefix
		}
		markers = append(markers, marker)
	}
	if len(markers) == 0 {
		return nil, nil
	}
	compareMarkers := func(a, b rewindMarker) int {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.kind, b.kind))
	}
	slices.SortStableFunc(markers, compareMarkers)
	for piece, err := range t.IteratePieces {
		if err != nil {
			return nil, err
		}
		for _, write := range piece.Writes {
			if index, found := slices.BinarySearchFunc(markers, rewindMarker{version: write.Version}, compareMarkers); found && !write.IsCondition {
				markers[index].addKey(write.Key)
			}
		}
	}
	return markers, nil
}

func (m *rewindMarker) addKey(key []byte) {
	if m.prefix == nil {
		m.prefix = slices.Clone(key)
	}
	for !bytes.HasPrefix(key, m.prefix) {
		m.prefix = m.prefix[:len(m.prefix)-1]
	}
}
