package command

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A restore or a revert removes some writes and brings others back, and the retry of a write must execute again if and
// only if that write is absent. The record of a request ID has no keys, so neither command can select the records to
// delete. But a retry has the keys. So a shard stores which prefix was returned to which epoch, and evaluates that
// when it finds a request ID (journal/design/rewinds.md).

// rewindRequestIDPrefix starts the request IDs of the commands with which a restore or a revert writes keys.
const rewindRequestIDPrefix = "twinkv-rewind-"

// MakeRewindRequestID returns the request ID of a write of a restore or a revert. suffix must be unique.
func MakeRewindRequestID(suffix string) []byte { return []byte(rewindRequestIDPrefix + suffix) }

// IsRewindRequestID reports whether MakeRewindRequestID made requestID. Such a write is valid only with its Rewind.
func IsRewindRequestID(requestID []byte) bool {
	return bytes.HasPrefix(requestID, []byte(rewindRequestIDPrefix))
}

// IsRewindEnd reports whether r holds a finished Rewind of a restore or a revert, and not the loss of a salvage. It is false
// for one that has returned under version.V6, whose end is a record of its own.
func (r *RequestRecord) IsRewindEnd() bool {
	return r.Rewind != nil && r.Rewind.IsFinished && len(r.Rewind.Bounds) == 0 && !r.Rewind.IsKeyList() && r.Rewind.Generation == 0 && r.PastEpochs == ""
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
// First up to but excluding End. A shard gets it atomically with the keys.
type Rewind struct {
	Prefix     []byte
	First, End base.Epoch
	// IsFinished is unset only in the record with which a command of version.V4 or earlier started.
	IsFinished bool
	// KeptHashes exempts each key whose XXH64, or that of whose routing key, it contains. It is sorted.
	KeptHashes []uint64
	// IsInverted makes KeptHashes exempt all other keys instead. It needs version.V4.
	IsInverted bool
	// Bounds, unless it is empty, exempts the keys outside the ranges that a salvage has lost. It is sorted, and
	// alternates between the start and the exclusive end of a range. The last range may lack its end.
	Bounds [][]byte
	// IsInexact is set if the exempt keys are too many for KeptHashes, and by a salvage.
	IsInexact bool
	// EndVersion, unless it is zero, exempts the writes from that version on. It needs version.V4.
	EndVersion base.Version
	// FirstVersion exempts the writes before that version. It needs version.V5. If it exceeds the EndVersion of an inexact
	// Rewind, only the versions from EndVersion up to but excluding FirstVersion are exempt. That needs version.V6.
	FirstVersion base.Version
	// Generation, unless it is zero, has executed the revert, and a promotion has dropped it. First and End then apply to the epoch that
	// a write had in Generation, and EndVersion to RequestRecord.GetEntryVersion. It needs version.V6.
	Generation base.Generation
	// Epoch is that of the entry that stored the Rewind, and pastEpochs and entryVersion are those of its record. They are not encoded.
	Epoch        base.Epoch
	pastEpochs   PastEpochs
	entryVersion base.Version
	// listID is the hash of KeptHashes and Bounds, which CollectRewinds sets if hasKeyList. It is not encoded.
	listID uint64
}

func (r *Rewind) keepsKey(key []byte) bool {
	if len(r.Bounds) > 0 {
		return sort.Search(len(r.Bounds), func(index int) bool { return bytes.Compare(r.Bounds[index], key) > 0 })%2 == 0
	}
	_, hasKey := slices.BinarySearch(r.KeptHashes, xxhash.Sum64(key))
	_, hasTag := slices.BinarySearch(r.KeptHashes, xxhash.Sum64(topology.GetRoutingKey(key)))
	return (hasKey || hasTag) != r.IsInverted
}

// isLossOfKeys reports whether r is from a salvage that lost no other Rewind, after which its range would have no end.
// Such a salvage brings no write back, so the earlier Rewinds keep their effect.
func (r *Rewind) isLossOfKeys() bool { return len(r.Bounds) > 0 && len(r.Bounds)%2 == 0 }

// hasKeyList reports whether r exempts keys in a way that a ScopeRule refers to by listID.
func (r *Rewind) hasKeyList() bool { return r.isLossOfKeys() || len(r.KeptHashes) > 0 || r.IsInverted }

// IsKeyList reports whether r is a result of Rewinds.SelectKeyLists, which covers no epoch.
func (r *Rewind) IsKeyList() bool { return r.End == 0 && r.hasKeyList() }

// CoversEpoch reports whether epoch is in the range from First to End.
func (r *Rewind) CoversEpoch(epoch base.Epoch) bool { return r.First <= epoch && epoch < r.End }

// execution says when a write or a Rewind took effect.
type execution struct {
	epoch        base.Epoch
	pastEpochs   PastEpochs
	entryVersion base.Version
}

func (r *RequestRecord) getExecution() execution {
	return execution{r.Epoch, r.PastEpochs, r.GetEntryVersion()}
}

func (r *Rewind) getExecution() execution { return execution{r.Epoch, r.pastEpochs, r.entryVersion} }

// computeCoverage returns the Presence that r gives to e, if r is exact and has its full effect on the key.
func (r *Rewind) computeCoverage(e execution) Presence {
	if r.Generation != 0 {
		epoch, isDropped := e.pastEpochs.findEpoch(r.Generation)
		switch {
		case e.entryVersion >= r.EndVersion:
			return PresenceKept
		case isDropped && epoch == 0:
			return PresenceUnknown
		case isDropped:
			e.epoch = epoch
		}
	}
	if r.CoversEpoch(e.epoch) {
		return PresenceRemoved
	}
	return PresenceKept
}

// AppendCoverage appends a value that is the same for two records only if each of r covers them alike.
func (r Rewinds) AppendCoverage(buffer []byte, record *RequestRecord) []byte {
	for _, rewind := range r {
		buffer = codec.AppendBool(append(buffer, byte(rewind.computeCoverage(record.getExecution()))), rewind.exemptsVersion(record.Result.Version))
	}
	return buffer
}

// ScopeRule gives the Presence of a write in the keys with Prefix.
type ScopeRule struct {
	Prefix   []byte
	Presence Presence
	// UnknownListIDs and RemovedListIDs, unless both are empty, refine PresenceUnknown. The write is removed in a key that
	// a list of RemovedListIDs does not exempt, else unknown in one that a list of UnknownListIDs does not exempt, and
	// else kept. The shard stores each list once, as a result of Rewinds.SelectKeyLists. Both are sorted.
	UnknownListIDs, RemovedListIDs []uint64
}

func (r ScopeRule) hasKeyLists() bool { return len(r.UnknownListIDs)+len(r.RemovedListIDs) > 0 }

func (r ScopeRule) hasSameEffect(other ScopeRule) bool {
	return r.Presence == other.Presence && slices.Equal(r.UnknownListIDs, other.UnknownListIDs) &&
		slices.Equal(r.RemovedListIDs, other.RemovedListIDs)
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
			rewind.Epoch, rewind.pastEpochs, rewind.entryVersion = record.Epoch, record.PastEpochs, record.GetEntryVersion()
			if rewind.hasKeyList() {
				rewind.listID = xxhash.Sum64(appendBounds(appendHashes(nil, rewind.KeptHashes), rewind.Bounds))
			}
			if rewind.IsInverted {
				rewind.listID = ^rewind.listID
			}
			rewinds = append(rewinds, &rewind)
		}
	}
	slices.SortStableFunc(rewinds, func(a, b *Rewind) int {
		order := cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.getRankInEpoch(), b.getRankInEpoch()))
		if order == 0 && a.Generation != 0 { // Each ends after those that it covers.
			return cmp.Compare(b.End, a.End)
		}
		return order
	})
	return rewinds
}

// getRankInEpoch is -1 with a Generation, 1 for any other exact Rewind of a reapplied revert, which is the oldest of its epoch, and otherwise 0.
func (r *Rewind) getRankInEpoch() int {
	if r.Generation != 0 {
		return -1
	}
	if r.EndVersion != 0 && !r.IsInexact {
		return 1
	}
	return 0
}

// ComputePresence returns the Presence in key of the write that record describes.
func (r Rewinds) ComputePresence(record *RequestRecord, key []byte) Presence {
	if !record.isFromShardOfKey(key) {
		return PresenceRemoved
	}
	isExempt := func(rewind *Rewind) bool { return rewind.keepsKey(key) }
	return max(r.evaluateRule(record.Scope.findRule(key), key), r.selectForRecord(record).evaluateEpoch(record.getExecution(), key, isExempt))
}

// HasCoveringRewind reports whether any of r covers the write of record in key, even if a later one has undone it.
func (r Rewinds) HasCoveringRewind(record *RequestRecord, key []byte) bool {
	return slices.ContainsFunc(r, func(rewind *Rewind) bool { return Rewinds{rewind}.ComputePresence(record, key) != PresenceKept })
}

// selectForRecord omits each Rewind whose versions exempt record.
func (r Rewinds) selectForRecord(record *RequestRecord) Rewinds {
	return slices.DeleteFunc(slices.Clone(r), func(rewind *Rewind) bool { return rewind.exemptsVersion(record.Result.Version) })
}

func (r *Rewind) exemptsVersion(version base.Version) bool {
	if r.Generation != 0 { // It can still undo a Rewind that covers version.
		return false
	}
	if r.IsInexact && r.EndVersion != 0 && r.FirstVersion > r.EndVersion {
		return r.EndVersion <= version && version < r.FirstVersion
	}
	return r.EndVersion != 0 && version >= r.EndVersion || version < r.FirstVersion
}

// evaluateRule counts a list that r lacks as PresenceUnknown.
func (r Rewinds) evaluateRule(rule ScopeRule, key []byte) (presence Presence) {
	if !rule.hasKeyLists() {
		return rule.Presence
	}
	applyLists := func(listIDs []uint64, effect Presence) {
		for _, listID := range listIDs {
			if list := r.findKeyList(listID); list == nil {
				presence = max(presence, PresenceUnknown)
			} else if !list.keepsKey(key) {
				presence = max(presence, effect)
			}
		}
	}
	applyLists(rule.UnknownListIDs, PresenceUnknown)
	applyLists(rule.RemovedListIDs, PresenceRemoved)
	return presence
}

func (r Rewinds) findKeyList(listID uint64) *Rewind {
	for _, rewind := range r {
		if rewind.hasKeyList() && rewind.listID == listID {
			return rewind
		}
	}
	return nil
}

// SelectKeyLists returns the lists that a shard needs to evaluate the Scope of each of records. They cover no epoch.
func (r Rewinds) SelectKeyLists(records []RequestRecord) (lists []Rewind) {
	isNeeded := map[uint64]bool{}
	for _, record := range records {
		for _, rule := range record.Scope {
			for _, listID := range slices.Concat(rule.UnknownListIDs, rule.RemovedListIDs) {
				isNeeded[listID] = true
			}
		}
	}
	for _, rewind := range r {
		if rewind.hasKeyList() && isNeeded[rewind.listID] {
			delete(isNeeded, rewind.listID)
			lists = append(lists, Rewind{
				IsFinished: true, IsInexact: true, KeptHashes: rewind.KeptHashes, IsInverted: rewind.IsInverted, Bounds: rewind.Bounds,
			})
		}
	}
	return lists
}

// evaluateEpoch returns the Presence in key of write. It ignores each Rewind for which isExempt is true.
//
// A Rewind is itself subject to the later ones: reverting to the time before a revert brings its writes back.
func (r Rewinds) evaluateEpoch(write execution, key []byte, isExempt func(*Rewind) bool) Presence {
	// effects[i] is the Presence that r[i] gives to the writes that it covers.
	effects := make([]Presence, 0, len(r))
	combineEffects := func(e execution, isOfRewind bool) (presence Presence) {
		for index, effect := range effects {
			if effect > presence && (!isOfRewind || !r[index].isLossOfKeys()) {
				presence = max(presence, min(effect, r[index].computeCoverage(e)))
			}
		}
		return presence
	}
	for _, rewind := range r {
		if !bytes.HasPrefix(key, rewind.Prefix) || isExempt(rewind) {
			effects = append(effects, PresenceKept)
			continue
		}
		switch own := combineEffects(rewind.getExecution(), true); {
		case own == PresenceRemoved:
			effects = append(effects, PresenceKept)
		case own == PresenceUnknown || !rewind.IsFinished || rewind.IsInexact:
			effects = append(effects, PresenceUnknown)
		default:
			effects = append(effects, PresenceRemoved)
		}
	}
	return combineEffects(write, false)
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
	for _, boundary := range slices.CompactFunc(boundaries, bytes.Equal) {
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
	earlier, later := record.Scope.findRule(prefix), r.selectForRecord(record).computeEpochRule(record.getExecution(), prefix)
	rule := ScopeRule{Prefix: prefix, Presence: max(earlier.Presence, later.Presence)}
	isUnconditional := func(part ScopeRule) bool { return part.Presence != PresenceKept && !part.hasKeyLists() }
	if !isUnconditional(earlier) && !isUnconditional(later) {
		rule.UnknownListIDs = mergeListIDs(earlier.UnknownListIDs, later.UnknownListIDs)
		rule.RemovedListIDs = mergeListIDs(earlier.RemovedListIDs, later.RemovedListIDs)
	}
	return rule
}

func mergeListIDs(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// computeEpochRule returns the effect of r on write, with unsorted list IDs. It evaluates each key list alone.
// That suffices, because a restore covers all earlier epochs, and a salvage changes the effect of no other Rewind.
func (r Rewinds) computeEpochRule(write execution, prefix []byte) (rule ScopeRule) {
	// mayBeRestored is set once an unfinished or inexact restore may have brought back what an earlier Rewind removed.
	mayBeRestored := false
	for _, list := range r {
		if !list.hasKeyList() || list.IsKeyList() {
			continue
		}
		presence := r.evaluateEpoch(write, prefix, func(other *Rewind) bool { return other.hasKeyList() && other.listID != list.listID })
		if presence == PresenceRemoved && !mayBeRestored {
			rule.RemovedListIDs = append(rule.RemovedListIDs, list.listID)
		} else if presence != PresenceKept {
			rule.RemovedListIDs = slices.DeleteFunc(rule.RemovedListIDs, func(listID uint64) bool { return listID == list.listID })
			rule.UnknownListIDs = append(rule.UnknownListIDs, list.listID)
			mayBeRestored = mayBeRestored || !list.isLossOfKeys()
		}
	}
	switch presence := r.evaluateEpoch(write, prefix, (*Rewind).hasKeyList); {
	case presence == PresenceRemoved && !mayBeRestored:
		return ScopeRule{Presence: PresenceRemoved}
	case presence != PresenceKept:
		return ScopeRule{Presence: PresenceUnknown}
	case rule.hasKeyLists():
		rule.Presence = PresenceUnknown
	}
	return rule
}

// DecideRetry returns the result of a Command with fingerprint and writes whose request ID has records, oldest first.
// isDecided is false if the Command must be executed again.
func (r Rewinds) DecideRetry(records []RequestRecord, fingerprint uint64, writes []Write) (result Result, isDecided bool) {
	// A key has the write if any execution has put it there.
	presences, hasExecution := slices.Repeat([]Presence{PresenceRemoved}, len(writes)), false
	var success, rejection Result
	maxKeptCount := 1
	for _, record := range records {
		if record.Fingerprint != fingerprint {
			continue
		}
		hasExecution, record.Result.Replayed = true, true
		if record.Result.Status != StatusApplied || len(writes) == 0 {
			rejection = cmp.Or(rejection, record.Result)
			continue
		}
		if record.isFromShardOfKey(writes[0].Key) { // The other keys of a multi-tag transaction can be from any shard.
			record.Origins = nil
		}
		keptCount := 0
		for index, write := range writes {
			presence := r.ComputePresence(&record, write.Key)
			if presences[index] = min(presences[index], presence); presence == PresenceKept {
				keptCount++
			}
		}
		if keptCount >= maxKeptCount {
			success, maxKeptCount = record.Result, keptCount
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
