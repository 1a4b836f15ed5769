package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// Progress describes the reapplication of the exports of one generation in one shard.
type Progress struct {
	Generation base.Generation
	// Position is the version of the last decided transaction, or zero.
	Position base.Version
	// FirstEpoch and LastEpoch are those of the first and the last decision.
	FirstEpoch, LastEpoch base.Epoch
	// SalvagedVersion is that of a transaction whose installation a salvage has ended, or zero. A repetition can complete it.
	SalvagedVersion base.Version
	// UndonePosition is the Position at the last removal of installed transactions, or zero. Those are in the export of that removal.
	UndonePosition base.Version
	// RetryPeriodEnd is the first period of the shard's deduplication clock in which it records no Retries.
	RetryPeriodEnd uint32
	// FirstWriteTime is the leader's clock at the first command of a client after Generation, in Unix seconds, or zero.
	FirstWriteTime uint32
	// HasDroppedRejection is set once the export of the next promotion has had a rejection, and MayLackRejections once it
	// has had a merged transaction, which omits them.
	HasDroppedRejection, MayLackRejections bool
	// HasConflict is set by any conflict, and HasRewindConflict by that of a write of a restore or a revert, or by one after a refused one.
	HasConflict, HasRewindConflict bool
	// HasRenumberedKeys is set by the first keyState.
	HasRenumberedKeys bool
	// StoredRecords has each class of which a record was stored, and LostRecords each of which a salvage may have dropped one.
	StoredRecords, LostRecords RecordClass
	// Legacy is zero unless ConvertLegacyProgress made p.
	Legacy LegacyProgress
}

// slotCount covers the exports of the last two promotions, which can be applied, and a job that a further promotion has
// found running.
const slotCount = 3

// State has the Progress of the last generations. The zero value has none. Copies are independent.
type State struct {
	// slots is indexed by the generation modulo slotCount.
	slots [slotCount]Progress
	// HasWorkItems is set by the first WorkItem.
	HasWorkItems bool
}

// FindProgress returns a pointer into s, or nil.
func (s *State) FindProgress(generation base.Generation) *Progress {
	if slot := &s.slots[generation%slotCount]; generation != 0 && slot.Generation == generation {
		return slot
	}
	return nil
}

// putProgress replaces any Progress of the same generation, or of the one slotCount promotions earlier.
func (s *State) putProgress(progress Progress) { s.slots[progress.Generation%slotCount] = progress }

// StartProgress follows the promotion that has ended generation. A repetition changes nothing.
func (s *State) StartProgress(generation base.Generation, retryPeriodEnd uint32) {
	if s.FindProgress(generation) == nil {
		s.putProgress(Progress{Generation: generation, RetryPeriodEnd: retryPeriodEnd})
	}
}

// HasDecisionFrom reports whether a transaction of any generation was decided in epoch or later.
func (s *State) HasDecisionFrom(epoch base.Epoch) bool {
	return slices.ContainsFunc(s.slots[:], func(progress Progress) bool { return progress.Position != 0 && progress.LastEpoch >= epoch })
}

// mayHaveRewindConflict reports whether generation or a later one has HasRewindConflict, or s no longer has generation.
func (s *State) mayHaveRewindConflict(generation base.Generation) bool {
	return s.FindProgress(generation) == nil ||
		slices.ContainsFunc(s.slots[:], func(progress Progress) bool { return progress.Generation >= generation && progress.HasRewindConflict })
}

// MarkStored must accompany each record that is stored for generation.
func (s *State) MarkStored(generation base.Generation, class RecordClass) {
	if progress := s.FindProgress(generation); progress != nil {
		progress.StoredRecords |= class
	}
}

// MarkUndecided records that a salvage could not evaluate a transaction of generation, which another replica may have decided.
func (s *State) MarkUndecided(generation base.Generation) {
	if progress := s.FindProgress(generation); progress != nil {
		progress.HasConflict, progress.StoredRecords, progress.LostRecords = true, AllRecords, AllRecords
	}
}

// MarkFirstWrite sets Progress.FirstWriteTime.
func (s *State) MarkFirstWrite(generation base.Generation, unixSeconds uint32) {
	if progress := s.FindProgress(generation); progress != nil {
		progress.FirstWriteTime = unixSeconds
	}
}

// MarkInterrupted sets Progress.SalvagedVersion.
func (s *State) MarkInterrupted(generation base.Generation, transaction base.Version) {
	if progress := s.FindProgress(generation); progress != nil {
		progress.SalvagedVersion = transaction
	}
}

// UndoFrom follows the removal of all writes from epoch target on. The decisions stay: the removed writes return with the export
// of that removal, and the records of conflicts are permanent.
func (s *State) UndoFrom(target base.Epoch) {
	for index := range s.slots {
		if progress := &s.slots[index]; progress.LastEpoch >= target {
			if progress.UndonePosition = progress.Position; progress.Legacy.HasDecisions { // Their records were not permanent.
				progress.LostRecords = AllRecords
			}
		}
	}
}

// GetInstalledPosition returns a version through which the keys have each transaction without a conflict, or zero.
func (p *Progress) GetInstalledPosition() base.Version {
	if p.Position == p.UndonePosition {
		return 0
	}
	return p.Position
}

func (p *Progress) listFlags() [8]*bool {
	return [...]*bool{
		&p.HasConflict, &p.HasRewindConflict, &p.HasDroppedRejection, &p.MayLackRejections,
		&p.Legacy.LacksVersion4Records, &p.Legacy.IsReleased, &p.Legacy.HasDecisions, &p.HasRenumberedKeys,
	}
}

// AppendTo appends the encoding of s.
func (s *State) AppendTo(buffer []byte) []byte {
	for index := range s.slots {
		p := &s.slots[index]
		if buffer = codec.AppendUvarint(buffer, p.Generation); p.Generation == 0 {
			continue
		}
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, p.Position), p.FirstEpoch), p.LastEpoch)
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, p.UndonePosition), p.RetryPeriodEnd), p.FirstWriteTime)
		var flags byte
		for bit, flag := range p.listFlags() {
			if *flag {
				flags |= 1 << bit
			}
		}
		buffer = append(codec.AppendUvarint(buffer, p.SalvagedVersion), flags, byte(p.StoredRecords), byte(p.LostRecords), byte(p.Legacy.Interruption))
	}
	return codec.AppendBool(buffer, s.HasWorkItems)
}

// ReadState is the inverse of State.AppendTo.
func ReadState(reader *codec.Reader) (s State) {
	for index := range s.slots {
		p := &s.slots[index]
		if p.Generation = base.Generation(reader.ReadUvarint()); p.Generation == 0 {
			continue
		}
		p.Position, p.FirstEpoch, p.LastEpoch = base.Version(reader.ReadUvarint()), base.ReadEpoch(reader), base.ReadEpoch(reader)
		p.UndonePosition, p.RetryPeriodEnd, p.FirstWriteTime = base.Version(reader.ReadUvarint()), uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
		p.SalvagedVersion = base.Version(reader.ReadUvarint())
		flags := reader.ReadUint8()
		for bit, flag := range p.listFlags() {
			*flag = flags&(1<<bit) != 0
		}
		p.StoredRecords, p.LostRecords = RecordClass(reader.ReadBounded(uint64(AllRecords))), RecordClass(reader.ReadBounded(uint64(AllRecords)))
		p.Legacy.Interruption = Interruption(reader.ReadBounded(uint64(InterruptionPermanent)))
	}
	s.HasWorkItems = reader.ReadBool()
	return s
}
