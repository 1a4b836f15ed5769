package raft

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// maxRecoveryCount bounds Config.Recoveries. It covers every recovery of the current and the previous generation.
const maxRecoveryCount = 2 * base.RecoveriesPerGeneration

// RecoveryKind is the procedure that called Group.ForceConfig.
type RecoveryKind uint8

// The kinds of recovery. Their values are stored.
const (
	RecoveryPromotion RecoveryKind = iota
	RecoveryMajorityLoss
	RecoveryImport
)

// Recovery is the durable record of one Group.ForceConfig: the log from which the group continued. Every entry of an
// earlier term that this log lacked was dropped, and later entries reuse its index.
type Recovery struct {
	Kind RecoveryKind
	// Term is that of the forced entry.
	Term base.Term
	// Committed is the last entry that was known to be committed.
	Committed EntryID
	// TermEnds has the last entry of each term after Committed, in log order.
	TermEnds []EntryID
	// FirstRemoved, unless it is zero, is the version from which a consistent promotion removed the commands of the log.
	FirstRemoved base.Version
	// Voters are the stores of the earlier voters that the forced configuration lacks.
	Voters []base.StoreID
	// Detached are the stores whose replicas with data this or an earlier recovery of the generation has omitted. Only the last
	// Recovery of a configuration has them.
	Detached []base.StoreID
	// IsComplete is set if the log was proven to have every committed entry.
	IsComplete bool
}

// The encoded kind of a Recovery can have these bits, from cluster version 5 on.
const (
	recoveryDetachedBit = 1 << (7 - iota)
	recoveryCompleteBit
)

// GetLastID returns the entry that precedes the forced one.
func (r *Recovery) GetLastID() EntryID {
	if len(r.TermEnds) == 0 {
		return r.Committed
	}
	return r.TermEnds[len(r.TermEnds)-1]
}

// RetainsEntry reports whether the log had id, which must be an entry that committed in a term below r.Term.
func (r *Recovery) RetainsEntry(id EntryID) bool {
	if id.Index <= r.Committed.Index {
		return id.Term <= r.Committed.Term
	}
	return slices.ContainsFunc(r.TermEnds, func(end EntryID) bool { return id.Term == end.Term && id.Index <= end.Index })
}

// HasDroppedEntry reports whether one of recoveries has dropped id, which is committed in some log.
func HasDroppedEntry(recoveries []Recovery, id EntryID) bool {
	return slices.ContainsFunc(recoveries, func(recovery Recovery) bool {
		return id.Term.GetRecoveryNumber() < recovery.Term.GetRecoveryNumber() && !recovery.RetainsEntry(id)
	})
}

// AppendRecovery returns the Recoveries of a forced configuration that replaces c.
func (c *Config) AppendRecovery(recovery Recovery) []Recovery {
	earlier := slices.Clone(c.Recoveries[max(0, len(c.Recoveries)+1-maxRecoveryCount):])
	for index := range earlier {
		earlier[index].Detached = nil
	}
	return append(earlier, recovery)
}

// ListDetachedStores returns the Detached of the last recovery.
func (c *Config) ListDetachedStores() []base.StoreID {
	if len(c.Recoveries) == 0 {
		return nil
	}
	return c.Recoveries[len(c.Recoveries)-1].Detached
}

func appendRecoveries(buffer []byte, recoveries []Recovery) []byte {
	buffer = codec.AppendUvarint(buffer, len(recoveries))
	for _, recovery := range recoveries {
		flaggedKind := byte(recovery.Kind)
		if len(recovery.Detached) > 0 {
			flaggedKind |= recoveryDetachedBit
		}
		if recovery.IsComplete {
			flaggedKind |= recoveryCompleteBit
		}
		buffer = AppendEntryID(codec.AppendUvarint(append(buffer, flaggedKind), recovery.Term), recovery.Committed)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, recovery.FirstRemoved), len(recovery.TermEnds))
		for _, end := range recovery.TermEnds {
			buffer = AppendEntryID(buffer, end)
		}
		buffer = appendStores(buffer, recovery.Voters)
		if len(recovery.Detached) > 0 {
			buffer = appendStores(buffer, recovery.Detached)
		}
	}
	return buffer
}

func appendStores(buffer []byte, stores []base.StoreID) []byte {
	buffer = codec.AppendUvarint(buffer, len(stores))
	for _, store := range stores {
		buffer = codec.AppendUvarint(buffer, store)
	}
	return buffer
}

func readStores(reader *codec.Reader, maxCount uint64) (stores []base.StoreID) {
	for range reader.ReadBounded(maxCount) {
		stores = append(stores, base.StoreID(reader.ReadBounded(math.MaxUint32)))
	}
	return stores
}

func readRecoveries(reader *codec.Reader) (recoveries []Recovery) {
	for range reader.ReadBounded(maxRecoveryCount) {
		flaggedKind := reader.ReadUint8()
		recovery := Recovery{
			Kind: RecoveryKind(flaggedKind &^ (recoveryDetachedBit | recoveryCompleteBit)), IsComplete: flaggedKind&recoveryCompleteBit != 0,
			Term: base.Term(reader.ReadUvarint()), Committed: ReadEntryID(reader),
		}
		recovery.FirstRemoved = base.Version(reader.ReadUvarint())
		for range reader.ReadBounded(uint64(reader.GetRemaining())) {
			recovery.TermEnds = append(recovery.TermEnds, ReadEntryID(reader))
		}
		recovery.Voters = readStores(reader, MaxMemberCount)
		if flaggedKind&recoveryDetachedBit != 0 {
			recovery.Detached = readStores(reader, uint64(reader.GetRemaining()))
		}
		recoveries = append(recoveries, recovery)
	}
	return recoveries
}
