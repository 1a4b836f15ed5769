package reapply

import (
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
	// HasConflict is set by any conflict, and HasRewindConflict by that of a write of a restore or a revert.
	HasConflict, HasRewindConflict bool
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
func (s *State) StartProgress(generation base.Generation) {
	if s.FindProgress(generation) == nil {
		s.putProgress(Progress{Generation: generation})
	}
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

// MarkInterrupted sets Progress.SalvagedVersion.
func (s *State) MarkInterrupted(generation base.Generation, transaction base.Version) {
	if progress := s.FindProgress(generation); progress != nil {
		progress.SalvagedVersion = transaction
	}
}

// UndoFrom follows the removal of all writes from epoch target on. The position at target is unknown, so an export that
// has lost a transaction counts as not started.
func (s *State) UndoFrom(target base.Epoch) {
	for index := range s.slots {
		if progress := &s.slots[index]; progress.LastEpoch >= target {
			progress.Position, progress.FirstEpoch, progress.LastEpoch = 0, 0, 0
		}
	}
}

func (p *Progress) listFlags() [4]*bool {
	return [...]*bool{&p.HasConflict, &p.HasRewindConflict, &p.Legacy.LacksVersion4Records, &p.Legacy.IsReleased}
}

// AppendTo appends the encoding of s.
func (s *State) AppendTo(buffer []byte) []byte {
	for index := range s.slots {
		p := &s.slots[index]
		if buffer = codec.AppendUvarint(buffer, p.Generation); p.Generation == 0 {
			continue
		}
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, p.Position), p.FirstEpoch), p.LastEpoch)
		var flags byte
		for bit, flag := range p.listFlags() {
			if *flag {
				flags |= 1 << bit
			}
		}
		buffer = append(codec.AppendUvarint(buffer, p.SalvagedVersion), flags, byte(p.StoredRecords), byte(p.LostRecords), byte(p.Legacy.Interruption))
	}
	return buffer
}

// ReadState is the inverse of State.AppendTo.
func ReadState(reader *codec.Reader) (s State) {
	for index := range s.slots {
		p := &s.slots[index]
		if p.Generation = base.Generation(reader.ReadUvarint()); p.Generation == 0 {
			continue
		}
		p.Position, p.FirstEpoch, p.LastEpoch = base.Version(reader.ReadUvarint()), base.ReadEpoch(reader), base.ReadEpoch(reader)
		p.SalvagedVersion = base.Version(reader.ReadUvarint())
		flags := reader.ReadUint8()
		for bit, flag := range p.listFlags() {
			*flag = flags&(1<<bit) != 0
		}
		p.StoredRecords, p.LostRecords = RecordClass(reader.ReadBounded(uint64(AllRecords))), RecordClass(reader.ReadBounded(uint64(AllRecords)))
		p.Legacy.Interruption = Interruption(reader.ReadBounded(uint64(InterruptionPermanent)))
	}
	return s
}
