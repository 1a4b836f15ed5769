package removal

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// State describes the removals of a shard. The zero value has none. Copies share no mutable memory.
type State struct {
	Phase command.RemovalPhase
	// Target is the first epoch whose writes the running removal removes, or zero.
	Target base.Epoch
	// sets are sorted by generation. With command.RemovalStoring, the last one may be incomplete.
	sets []Set
}

// Set describes the stored writes that one promotion has removed.
type Set struct {
	// Generation and LastVersion are those of each command.RemovalPart.
	Generation  base.Generation
	LastVersion base.Version
	// PartCount is zero if a salvage has abandoned the removal before it changed a key.
	PartCount int
}

// IsRunning reports whether a removal locks the shard.
func (s *State) IsRunning() bool { return s.Phase != command.RemovalDone }

// ListSets returns the sets that are not released. The caller must not modify them.
func (s *State) ListSets() []Set { return s.sets }

// FindSet returns the set of generation, unless that is released.
func (s *State) FindSet(generation base.Generation) (_ Set, found bool) {
	for _, set := range s.sets {
		if set.Generation == generation {
			return set, true
		}
	}
	return Set{}, false
}

// StartRemoval takes the annotation of a forced configuration.
func (s *State) StartRemoval(undo command.Undo) {
	s.Phase, s.Target = command.RemovalUndoing, undo.Target
	if undo.IsHeld {
		s.Phase = command.RemovalStoring
	}
}

// SetPhase continues or ends the running removal.
func (s *State) SetPhase(phase command.RemovalPhase) {
	s.Phase = phase
	if phase == command.RemovalDone {
		s.Target = 0
	}
}

// StoreSet adds or replaces the newest set.
func (s *State) StoreSet(set Set) {
	s.ReleaseSet(set.Generation)
	s.sets = append(s.sets, set)
}

// ReleaseSet forgets the set of generation, if there is one.
func (s *State) ReleaseSet(generation base.Generation) {
	s.sets = slices.DeleteFunc(slices.Clone(s.sets), func(set Set) bool { return set.Generation == generation })
	if len(s.sets) == 0 {
		s.sets = nil
	}
}

// ListPlannedSets returns a Set without parts for each consistent promotion that config remembers, the oldest first.
// A promotion below version.V4 has left no such record.
func ListPlannedSets(config *raft.Config) (sets []Set) {
	if config == nil {
		return nil
	}
	for _, recovery := range config.Recoveries {
		if last := recovery.GetLastID(); recovery.FirstRemoved != 0 {
			sets = append(sets, Set{Generation: computeGeneration(recovery.Term), LastVersion: base.ComputeVersion(last.Term, last.Index)})
		}
	}
	return sets
}

// UnknownLastVersion is the Set.LastVersion of a promotion below version.V4. Only its plan has the real one.
const UnknownLastVersion = base.Version(math.MaxInt64)

// DescribeRunningSet returns the Set, without parts, of the removal that runs after the entry applied.
func DescribeRunningSet(applied *raft.ImageMeta) Set {
	if planned := ListPlannedSets(applied.Config); len(planned) > 0 {
		return planned[len(planned)-1]
	}
	return Set{Generation: computeGeneration(applied.Term), LastVersion: UnknownLastVersion}
}

func computeGeneration(term base.Term) base.Generation {
	return base.Generation(term.GetRecoveryNumber()/base.RecoveriesPerGeneration) + 1
}

// Each field that is set is encoded after a tag, which is no valid epoch. The tags of the phases exist from version.V3 on,
// and setsTag from version.V5 on.
const (
	undoingTag = 2 * uint64(base.MaxEpoch)
	storingTag = undoingTag + 1
	setsTag    = undoingTag + 16
)

// AppendTo appends the encoding of s. The zero value has no bytes.
func (s *State) AppendTo(buffer []byte) []byte {
	switch s.Phase {
	case command.RemovalStoring:
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, storingTag), s.Target)
	case command.RemovalUndoing:
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, undoingTag), s.Target)
	case command.RemovalDone:
	}
	if len(s.sets) > 0 {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, setsTag), len(s.sets))
	}
	for _, set := range s.sets {
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, set.Generation), set.LastVersion), set.PartCount)
	}
	return buffer
}

// ReadState decodes the result of AppendTo, which a varint that is none of its tags must follow.
func ReadState(reader *codec.Reader) (s State) {
	lookahead := *reader
	if tag := lookahead.ReadUvarint(); tag == undoingTag || tag == storingTag {
		*reader = lookahead
		s.StartRemoval(command.Undo{Target: base.ReadEpoch(reader), IsHeld: tag == storingTag})
	}
	lookahead = *reader
	if lookahead.ReadUvarint() != setsTag {
		return s
	}
	*reader = lookahead
	for range reader.ReadCount() {
		s.sets = append(s.sets, Set{
			Generation: base.Generation(reader.ReadBounded(math.MaxUint32)), LastVersion: base.Version(reader.ReadUvarint()),
			PartCount: int(reader.ReadBounded(math.MaxInt32)),
		})
	}
	return s
}
