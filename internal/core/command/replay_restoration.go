package command

import (
	"bytes"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// Up to version.V4, a restore or a revert wrote live keys between a Rewind without IsFinished and one with it. No command
// does so any more, but logs, stores and backups still hold those entries and records.

const laterRewindID = rewindRequestIDPrefix + "later"

// restorationFormat replaces importFormat in a restore or a revert from version.V3 on. Each record is followed by its
// annotation.
const restorationFormat = 16

// restoreStepFormat replaces restorationFormat in a restore from version.V4 on. Command.RestoreEpoch follows it.
const restoreStepFormat = 17

// AppendRestoration is AppendImport for a Command with IsRestoration. It needs version.V3.
func AppendRestoration(buffer []byte, records []RequestRecord) []byte {
	return appendRecords(append(buffer, restorationFormat), records, true)
}

// AppendRestoreStep is AppendRestoration for a Command with a positive RestoreEpoch. It needs version.V4.
func AppendRestoreStep(buffer []byte, restoreEpoch base.Epoch, records []RequestRecord) []byte {
	return appendRecords(codec.AppendUvarint(append(buffer, restoreStepFormat), restoreEpoch), records, true)
}

// MakeRevertedRange is MakeSupersededRange for a revert, which decides all writes of generation.
func MakeRevertedRange(generation base.Generation, prefix []byte) RequestRecord {
	return MakeSupersededRange(generation, prefix, base.MaxEpoch, math.MaxInt64)
}

// MakeLaterRewindMarker returns the first import of a Command with a RestoreEpoch, whose second import has a Rewind. A shard
// keeps that Rewind with its results of MakeRevertedRange, which it may undo or bring back.
func MakeLaterRewindMarker() RequestRecord {
	return RequestRecord{RequestID: []byte(laterRewindID), Result: Result{Status: StatusApplied}}
}

// IsLaterRewind reports whether c imports the result of MakeLaterRewindMarker.
func (c *Command) IsLaterRewind() bool {
	return c.RestoreEpoch != 0 && len(c.Imports) == 2 && string(c.Imports[0].RequestID) == laterRewindID && c.Imports[1].Rewind != nil
}

// IsSupersededRange reports whether c imports a result of MakeSupersededRange.
func (c *Command) IsSupersededRange() bool {
	hasValidLength := len(c.Imports) == 1 || len(c.Imports) == 2 && c.Imports[1].Rewind != nil
	return c.RestoreEpoch != 0 && hasValidLength && string(c.Imports[0].RequestID) == supersededRangeID && len(c.Imports[0].Scope) == 1
}

// IsSameOperation reports whether one run of a restore or a revert made both r and other.
func (r *Rewind) IsSameOperation(other *Rewind) bool {
	return r.First == other.First && r.End == other.End && bytes.Equal(r.Prefix, other.Prefix) && len(r.Bounds) == len(other.Bounds)
}

// FindUnfinished returns a Rewind that has changed only some of the keys with prefix, or nil.
func (r Rewinds) FindUnfinished(prefix []byte) *Rewind {
	for _, rewind := range r {
		overlap := slices.MaxFunc([][]byte{prefix, rewind.Prefix}, bytes.Compare)
		isFinished := slices.ContainsFunc(r, func(other *Rewind) bool { return other.IsFinished && other.IsSameOperation(rewind) })
		if !isFinished && bytes.HasPrefix(overlap, prefix) && bytes.HasPrefix(overlap, rewind.Prefix) &&
			r.evaluateEpoch(rewind.getExecution(), overlap, func(*Rewind) bool { return false }) == PresenceKept {
			return rewind
		}
	}
	return nil
}
