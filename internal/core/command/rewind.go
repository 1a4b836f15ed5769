package command

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A restore or a revert removes some writes and brings others back, and the retry of a write must execute again if and
// only if that write is absent. The record of a request ID has no keys, so neither command can select the records to
// delete. But a retry has the keys. So a shard stores which prefix was returned to which epoch, and evaluates that
// when it finds a request ID (journal/rewinds.md).

// rewindRequestIDPrefix starts the request IDs of the commands with which a restore or a revert writes keys.
const rewindRequestIDPrefix = "twinkv-rewind-"

// MakeRewindRequestID returns the request ID of a write of a restore or a revert. suffix must be unique.
func MakeRewindRequestID(suffix string) []byte { return []byte(rewindRequestIDPrefix + suffix) }

// IsRewindRequestID reports whether MakeRewindRequestID made requestID. Such a write is valid only with its Rewind.
func IsRewindRequestID(requestID []byte) bool {
	return bytes.HasPrefix(requestID, []byte(rewindRequestIDPrefix))
}

// MakeRewindEnd returns the record that stands for a finished Rewind, whose entry has version, in an export. It makes its
// transaction a conflict, which tells the operator to repeat the restore or the revert.
func MakeRewindEnd(version base.Version) RequestRecord {
	return RequestRecord{RequestID: MakeRewindRequestID("end"), Result: Result{Status: StatusApplied, Version: version}}
}

// IsRewindEnd reports whether r holds a finished Rewind of a restore or a revert, and not the loss of a salvage.
func (r *RequestRecord) IsRewindEnd() bool {
	return r.Rewind != nil && r.Rewind.IsFinished && len(r.Rewind.Bounds) == 0
}

// Presence says whether the current state of a key follows from a past write. A later write of a client does not
// change it. The constants are ordered, so that max combines two restrictions.
type Presence uint8

const (
	// PresenceKept means that no restore or revert has removed the write, or that a later one has brought it back.
	PresenceKept Presence = iota
	// PresenceUnknown means that an unfinished or inexact Rewind covers the write.
	PresenceUnknown
	// PresenceRemoved means that a restore or a revert has removed or omitted the write.
	PresenceRemoved
)

// Rewind says that a restore or a revert removes the writes to the keys with Prefix that were applied in the epochs from
// First up to but excluding End. A shard gets it once before the first key changes, and with IsFinished after the last.
type Rewind struct {
	Prefix     []byte
	First, End base.Epoch
	IsFinished bool
	// KeptHashes exempts each key whose XXH64, or that of whose routing key, it contains. It is sorted.
	KeptHashes []uint64
	// Bounds, unless it is empty, exempts the keys outside the ranges that a salvage has lost. It is sorted, and
	// alternates between the start and the exclusive end of a range. The last range may lack its end.
	Bounds [][]byte
	// IsInexact is set if the exempt keys are too many for KeptHashes, and by a salvage.
	IsInexact bool
	// Epoch is that of the entry that stored the Rewind. It is not encoded.
	Epoch base.Epoch
	// lossID is the hash of Bounds, which CollectRewinds sets if isLossOfKeys. It is not encoded.
	lossID uint64
}

func (r *Rewind) keepsKey(key []byte) bool {
	if len(r.Bounds) > 0 {
		return sort.Search(len(r.Bounds), func(index int) bool { return bytes.Compare(r.Bounds[index], key) > 0 })%2 == 0
	}
	_, hasKey := slices.BinarySearch(r.KeptHashes, xxhash.Sum64(key))
	_, hasTag := slices.BinarySearch(r.KeptHashes, xxhash.Sum64(topology.GetRoutingKey(key)))
	return hasKey || hasTag
}

// isLossOfKeys reports whether r is from a salvage that lost no other Rewind, after which its range would have no end.
// Such a salvage brings no write back, so the earlier Rewinds keep their effect.
func (r *Rewind) isLossOfKeys() bool { return len(r.Bounds) > 0 && len(r.Bounds)%2 == 0 }

// IsSameOperation reports whether one run of a restore or a revert made both r and other.
func (r *Rewind) IsSameOperation(other *Rewind) bool {
	return r.First == other.First && r.End == other.End && bytes.Equal(r.Prefix, other.Prefix) && len(r.Bounds) == len(other.Bounds)
}

// ScopeRule gives the Presence of a write in the keys with Prefix.
type ScopeRule struct {
	Prefix   []byte
	Presence Presence
	// LossIDs, unless it is empty, restricts PresenceUnknown to the keys that those salvages have lost. The shard stores
	// each list of keys once, as a result of Rewinds.ListLosses. It is sorted.
	LossIDs []uint64
}

func (r ScopeRule) hasSameEffect(other ScopeRule) bool {
	return r.Presence == other.Presence && slices.Equal(r.LossIDs, other.LossIDs)
}

// Scope says in which keys a restore has brought a write along. Its rules are sorted by Prefix, and the longest one
// that matches applies. Without one, the write is kept.
type Scope []ScopeRule

func (s Scope) findRule(key []byte) ScopeRule {
	for _, rule := range slices.Backward(s) {
		if bytes.HasPrefix(key, rule.Prefix) {
			return rule
		}
	}
	return ScopeRule{Presence: PresenceKept}
}

// IsEqual reports whether s and other have the same rules.
func (s Scope) IsEqual(other Scope) bool {
	return slices.EqualFunc(s, other, func(a, b ScopeRule) bool {
		return a.hasSameEffect(b) && bytes.Equal(a.Prefix, b.Prefix)
	})
}

// Rewinds are those that one shard remembers, newest first.
type Rewinds []*Rewind

// CollectRewinds returns the Rewinds among records.
func CollectRewinds(records []RequestRecord) (rewinds Rewinds) {
	for _, record := range records {
		if record.Rewind != nil {
			rewind := *record.Rewind
			if rewind.Epoch = record.Epoch; rewind.isLossOfKeys() {
				rewind.lossID = xxhash.Sum64(appendBounds(nil, rewind.Bounds))
			}
			rewinds = append(rewinds, &rewind)
		}
	}
	slices.SortStableFunc(rewinds, func(a, b *Rewind) int { return cmp.Compare(b.Epoch, a.Epoch) })
	return rewinds
}

// ComputePresence returns the Presence in key of the write that record describes.
func (r Rewinds) ComputePresence(record *RequestRecord, key []byte) Presence {
	return max(r.evaluateRule(record.Scope.findRule(key), key), r.evaluateEpoch(record.Epoch, key, false))
}

// evaluateRule assumes that a loss which r lacks includes key.
func (r Rewinds) evaluateRule(rule ScopeRule, key []byte) Presence {
	mayIncludeKey := func(lossID uint64) bool {
		return !slices.ContainsFunc(r, func(loss *Rewind) bool { return loss.isLossOfKeys() && loss.lossID == lossID && loss.keepsKey(key) })
	}
	if len(rule.LossIDs) > 0 && !slices.ContainsFunc(rule.LossIDs, mayIncludeKey) {
		return PresenceKept
	}
	return rule.Presence
}

// ListLosses returns the records that a shard needs to evaluate the ScopeRule.LossIDs of ComputeScope. They cover no epoch.
func (r Rewinds) ListLosses() (losses []Rewind) {
	isListed := map[uint64]bool{}
	for _, rewind := range r {
		if rewind.isLossOfKeys() && !isListed[rewind.lossID] {
			isListed[rewind.lossID] = true
			losses = append(losses, Rewind{IsFinished: true, IsInexact: true, Bounds: rewind.Bounds})
		}
	}
	return losses
}

// evaluateEpoch returns the Presence in key of a write of epoch. With isPrefix, key stands for all keys that start with
// it and match no longer Rewind.Prefix.
//
// A Rewind is itself subject to the later ones: reverting to the time before a revert brings its writes back.
func (r Rewinds) evaluateEpoch(epoch base.Epoch, key []byte, isPrefix bool) Presence {
	// effects[i] is the Presence that r[i] gives to the writes that it covers.
	effects := make([]Presence, 0, len(r))
	combineEffects := func(epoch base.Epoch, isOfRewind bool) (presence Presence) {
		for index, effect := range effects {
			if r[index].First <= epoch && epoch < r[index].End && (!isOfRewind || !r[index].isLossOfKeys()) {
				presence = max(presence, effect)
			}
		}
		return presence
	}
	for _, rewind := range r {
		switch own := combineEffects(rewind.Epoch, true); {
		case own == PresenceRemoved || !bytes.HasPrefix(key, rewind.Prefix) || !isPrefix && rewind.keepsKey(key):
			effects = append(effects, PresenceKept)
		case own == PresenceUnknown || !rewind.IsFinished || rewind.IsInexact || isPrefix && len(rewind.KeptHashes) > 0:
			effects = append(effects, PresenceUnknown)
		default:
			effects = append(effects, PresenceRemoved)
		}
	}
	return combineEffects(epoch, false)
}

// ComputeScope returns the Scope that record needs in a shard that has none of r, and gets only the keys with prefix.
func (r Rewinds) ComputeScope(record *RequestRecord, prefix []byte) (scope Scope) {
	if record.Result.Status != StatusApplied || len(r)+len(record.Scope)+len(prefix) == 0 {
		return nil
	}
	boundaries := [][]byte{nil, prefix}
	for _, rewind := range r {
		boundaries = append(boundaries, rewind.Prefix)
	}
	for _, rule := range record.Scope {
		boundaries = append(boundaries, rule.Prefix)
	}
	slices.SortFunc(boundaries, bytes.Compare)
	for _, boundary := range boundaries {
		rule := ScopeRule{Prefix: boundary, Presence: PresenceRemoved}
		if bytes.HasPrefix(boundary, prefix) {
			rule = r.computeRule(record, boundary)
		}
		if !rule.hasSameEffect(scope.findRule(boundary)) {
			scope = append(scope, rule)
		}
	}
	return scope
}

// computeRule combines r and record.Scope for the keys that start with prefix and match no longer prefix of either.
func (r Rewinds) computeRule(record *RequestRecord, prefix []byte) ScopeRule {
	earlier := record.Scope.findRule(prefix)
	rule := ScopeRule{Prefix: prefix, Presence: max(earlier.Presence, r.evaluateEpoch(record.Epoch, prefix, true))}
	// isKeptAfter ignores every loss other than onlyLoss, which may be nil.
	isKeptAfter := func(onlyLoss *Rewind) bool {
		selected := slices.DeleteFunc(slices.Clone(r), func(other *Rewind) bool { return other.isLossOfKeys() && other != onlyLoss })
		return selected.evaluateEpoch(record.Epoch, prefix, true) == PresenceKept
	}
	if rule.Presence != PresenceUnknown || earlier.Presence == PresenceUnknown && len(earlier.LossIDs) == 0 || !isKeptAfter(nil) {
		return rule
	}
	lossIDs := slices.Clone(earlier.LossIDs)
	for _, rewind := range r {
		if rewind.isLossOfKeys() && !isKeptAfter(rewind) {
			lossIDs = append(lossIDs, rewind.lossID)
		}
	}
	slices.Sort(lossIDs)
	rule.LossIDs = slices.Compact(lossIDs)
	return rule
}

// FindUnfinished returns a Rewind that has changed only some of the keys with prefix, or nil.
func (r Rewinds) FindUnfinished(prefix []byte) *Rewind {
	for _, rewind := range r {
		overlap := slices.MaxFunc([][]byte{prefix, rewind.Prefix}, bytes.Compare)
		isFinished := slices.ContainsFunc(r, func(other *Rewind) bool { return other.IsFinished && other.IsSameOperation(rewind) })
		if !isFinished && bytes.HasPrefix(overlap, prefix) && bytes.HasPrefix(overlap, rewind.Prefix) &&
			r.evaluateEpoch(rewind.Epoch, overlap, true) == PresenceKept {
			return rewind
		}
	}
	return nil
}

// DecideRetry returns the result of a Command with fingerprint and writes whose request ID has records, oldest first.
// isDecided is false if the Command must be executed again.
func (r Rewinds) DecideRetry(records []RequestRecord, fingerprint uint64, writes []Write) (result Result, isDecided bool) {
	// A key has the write if any execution has put it there.
	presences, hasExecution := slices.Repeat([]Presence{PresenceRemoved}, len(writes)), false
	var success, rejection Result
	for _, record := range records {
		if record.Fingerprint != fingerprint {
			continue
		}
		hasExecution, record.Result.Replayed = true, true
		if record.Result.Status != StatusApplied || len(writes) == 0 {
			rejection = cmp.Or(rejection, record.Result)
			continue
		}
		for index, write := range writes {
			presence := r.ComputePresence(&record, write.Key)
			if presences[index] = min(presences[index], presence); presence == PresenceKept {
				success = record.Result
			}
		}
	}
	isAnyKept := success.Status == StatusApplied
	switch {
	case !hasExecution:
		return Result{Status: StatusRequestIDReused}, true
	case slices.Contains(presences, PresenceUnknown) || isAnyKept && slices.Contains(presences, PresenceRemoved):
		return Result{Status: StatusPartlyReverted}, true
	case isAnyKept:
		return success, true
	default: // A rejection has written nothing that could be removed, so it stays final.
		return rejection, rejection.Replayed
	}
}
