package reapplyv5

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// The ends of the IDs of the records in which a cluster version below 5 kept its progress.
const (
	legacyPosition      = ""
	legacyParts         = "\x00"
	legacyPartialRevert = "\x02"
)

func makeLegacyPartsSuffix(transaction base.Version) string {
	return string(codec.AppendUvarint([]byte(legacyParts), transaction))
}

// legacyRecords keeps the errors of its reads.
type legacyRecords struct {
	store      reapply.RecordReader
	generation base.Generation
	err        error
}

func (l *legacyRecords) makeID(suffix string) []byte {
	return append(reapply.MakeShardPrefix(l.generation), suffix...)
}

func (l *legacyRecords) loadRecord(suffix string) reapply.Record {
	record, _, err := l.store.LoadRecord(l.makeID(suffix))
	l.err = errors.Join(l.err, err)
	return record
}

// prepareLegacyCompletion reads the records that make the shard refuse clients, and that mark its snapshots as partial.
// The returned function ends both at the current epoch.
func prepareLegacyCompletion(store reapply.RecordStore, generation base.Generation) (complete func(), _ error) {
	records := legacyRecords{store: store, generation: generation}
	position, revert := records.loadRecord(legacyPosition), records.loadRecord(legacyPartialRevert)
	parts := records.loadRecord(makeLegacyPartsSuffix(position.Transaction))
	return func() {
		for _, record := range []reapply.Record{parts, revert} {
			if record.Transaction != 0 {
				store.StoreRecord(records.makeID(makeLegacyPartsSuffix(record.Transaction)), record)
			}
		}
		store.DeleteRecord(records.makeID(legacyPartialRevert))
		store.StoreRecord(records.makeID(legacyPosition), reapply.Record{Transaction: position.Transaction})
	}, records.err
}

// hasLegacyParts reports whether cluster version 4 has installed a part of transaction.
func (s recordSet) hasLegacyParts(transaction base.Version) (bool, error) {
	_, isFound, err := s.loadShardRecord([]byte(makeLegacyPartsSuffix(transaction)))
	return isFound, err
}

// completesInterruption reports whether t has the parts that an interrupted run has left out. The commands of a revert
// arrive as one transaction with IsTentative, and a new export can have the parts within a merged one.
func (t *Transaction) completesInterruption() bool {
	includesInterrupted := t.header.Version == t.progress.Position+1 || t.header.IsMerged && t.header.Previous <= t.progress.Position
	return t.progress.Legacy.Interruption == reapply.InterruptionPending && (includesInterrupted || t.header.IsTentative)
}
