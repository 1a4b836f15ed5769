package reapply

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// Below cluster version 5, a shard kept its progress in ShardRecords, and wrote each part of a large transaction or of a
// revert to its keys at once. So an upgrade can find only the first parts.

// Interruption says whether a shard has only the first parts of a transaction.
type Interruption uint8

const (
	// InterruptionNone means that it has whole transactions.
	InterruptionNone Interruption = iota
	// InterruptionPending means that the next transaction can add the other parts.
	InterruptionPending
	// InterruptionPermanent means that no transaction can.
	InterruptionPermanent
)

// LegacyProgress is the part of a Progress that only a cluster version below 5 causes.
type LegacyProgress struct {
	Interruption Interruption
	// IsReleased is set once an operator has let clients write despite Interruption.
	IsReleased bool
	// HasDecisions is set if such a version has decided a transaction.
	HasDecisions bool
	// LacksVersion4Records is set if a transaction was decided below cluster version 4, which stored only a keyConflict.
	LacksVersion4Records bool
}

// The ends of the IDs of those ShardRecords.
const (
	legacyPosition       = ""
	legacyParts          = "\x00"
	legacyPartialRevert  = "\x02"
	legacyFirstConflict  = "\x03"
	legacyRewindConflict = "\x04"
	legacyFirstCommand   = "\x05"
	legacyLostPosition   = "\x0d"
	legacyLostKeyRecords = "\x0e"
)

func makeLegacyPartsSuffix(transaction base.Version) string {
	return string(codec.AppendUvarint([]byte(legacyParts), transaction))
}

// legacyRecords keeps the errors of its reads.
type legacyRecords struct {
	store      RecordReader
	generation base.Generation
	err        error
}

func (l *legacyRecords) makeID(suffix string) []byte {
	return append(MakeShardPrefix(l.generation), suffix...)
}

func (l *legacyRecords) loadRecord(suffix string) Record {
	record, _, err := l.store.LoadRecord(l.makeID(suffix))
	l.err = errors.Join(l.err, err)
	return record
}

func (l *legacyRecords) hasRecord(suffix string) bool { return l.loadRecord(suffix).Transaction != 0 }

// ConvertLegacyProgress adds the Progress of lastGeneration and of the one before, if they ended below cluster version 5.
// Only a log entry may store the result, so that all replicas convert at the same index.
func (s *State) ConvertLegacyProgress(store RecordReader, lastGeneration base.Generation) error {
	for generation := max(lastGeneration, 2) - 1; generation <= lastGeneration; generation++ {
		if s.slots[generation%slotCount].Generation >= generation {
			continue
		}
		progress, err := convertProgress(store, generation, lastGeneration)
		if err != nil {
			return err
		}
		s.putProgress(progress)
	}
	return nil
}

func convertProgress(store RecordReader, generation, lastGeneration base.Generation) (Progress, error) {
	records := legacyRecords{store: store, generation: generation}
	position, first := records.loadRecord(legacyPosition), records.loadRecord(legacyFirstCommand)
	progress := Progress{
		Generation: generation, Position: position.Transaction, FirstEpoch: first.Epoch, LastEpoch: position.Epoch,
		HasConflict: position.Transaction != 0, HasRewindConflict: records.hasRecord(legacyRewindConflict), StoredRecords: ShardRecords,
		Legacy: LegacyProgress{HasDecisions: position.Transaction != 0, LacksVersion4Records: position.Transaction != 0 && first.Transaction == 0},
	}
	if lastGeneration > 1 || position.Transaction != 0 {
		progress.StoredRecords = AllRecords
	}
	if hasRemainingParts := position.Payload > 0; hasRemainingParts {
		progress.Position--
		if progress.Legacy.LacksVersion4Records || records.hasRecord(makeLegacyPartsSuffix(position.Transaction)) {
			progress.Legacy.Interruption = InterruptionPending
		}
	}
	if records.hasRecord(legacyPartialRevert) {
		progress.Legacy.Interruption = InterruptionPending
	}
	needsKeyRecords := progress.Legacy.LacksVersion4Records || lastGeneration > 1 || records.hasRecord(legacyFirstConflict)
	if needsKeyRecords && records.hasRecord(legacyLostKeyRecords) {
		progress.LostRecords = KeyRecords
	}
	if records.hasRecord(legacyLostPosition) {
		progress.HasConflict, progress.LostRecords, progress.Legacy.Interruption = true, AllRecords, InterruptionPermanent
	}
	return progress, records.err
}

// prepareLegacyCompletion reads the records that make the shard refuse clients, and that mark its snapshots as partial.
// The returned function ends both at the current epoch.
func prepareLegacyCompletion(store RecordStore, generation base.Generation) (complete func(), _ error) {
	records := legacyRecords{store: store, generation: generation}
	position, revert := records.loadRecord(legacyPosition), records.loadRecord(legacyPartialRevert)
	parts := records.loadRecord(makeLegacyPartsSuffix(position.Transaction))
	return func() {
		for _, record := range []Record{parts, revert} {
			if record.Transaction != 0 {
				store.StoreRecord(records.makeID(makeLegacyPartsSuffix(record.Transaction)), record)
			}
		}
		store.DeleteRecord(records.makeID(legacyPartialRevert))
		store.StoreRecord(records.makeID(legacyPosition), Record{Transaction: position.Transaction})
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
	return t.progress.Legacy.Interruption == InterruptionPending && (includesInterrupted || t.header.IsTentative)
}
