package reapply

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// The promoted shard can have executed the request of an exported transaction without the old site's knowledge: in a retained
// entry that no old disk has, or for a client's retry. Its request ID, or the receipt of a part, is the evidence of both.

// Execution is one success of a request in a shard.
type Execution struct {
	// EntryVersion differs from Version if an export has put the request back. It orders the writes of a key in this shard.
	Version, EntryVersion base.Version
	// IsRewound is set if a restore, a revert or a salvage may have removed one of its writes.
	IsRewound bool
	// MayHaveReturned is set if its writes are present, but may have been absent between a revert and a later revert or restore.
	MayHaveReturned bool
	// IsImported is set if a restore has stored the record. IsReapplied is set at least if an export has executed it as a
	// multi-tag transaction, under these rules. Version is then that of the old site.
	IsImported, IsReapplied bool
	PastEpochs              command.PastEpochs
}

// VersionRange includes both bounds. The zero value is empty, and so is a range whose First exceeds its Last.
type VersionRange struct{ First, Last base.Version }

func (r VersionRange) isEmpty() bool { return r.Last == 0 || r.First > r.Last }

func (r VersionRange) containsVersion(version base.Version) bool {
	return !r.isEmpty() && r.First <= version && version <= r.Last
}

// Coverage says for which entries a shard still has every Execution, relative to one promotion.
type Coverage struct {
	// Tail has the retained entries that were not known to be committed, or all versions if the shard has no record of that.
	Tail VersionRange
	// HasPin is set if the promotion was of version.V6 or later. The shard has then searched Tail before it listed a conflict.
	HasPin bool
	// HasRetainedEntries concerns Tail, HasLaterEntries all entries since the promotion, and HasEntriesAfterWindow those of
	// them that Retries omit.
	HasRetainedEntries, HasLaterEntries, HasEntriesAfterWindow bool
}

// ExecutionReader reads the request IDs and receipts of a shard, also after the deduplication window. Each generation is one that
// a promotion has ended, and keys are those whose writes Execution.IsRewound concerns.
type ExecutionReader interface {
	// ListExecutions also reports whether the shard has stored a rejection of request in the period of that promotion or later.
	ListExecutions(generation base.Generation, request *command.RequestRecord, keys [][]byte) (_ []Execution, hasRejection bool, _ error)
	// ListPartExecutions returns the writes of a part outside its home, by the attempts that began in generation or earlier.
	ListPartExecutions(generation base.Generation, fingerprint uint64, keys [][]byte) ([]Execution, error)
	// ListLaterPartExecutions returns those by the other attempts.
	ListLaterPartExecutions(generation base.Generation, fingerprint uint64, keys [][]byte) ([]Execution, error)
	// HasRetainedIntent reports whether an attempt that began in generation or earlier is still prepared.
	HasRetainedIntent(generation base.Generation, fingerprint uint64) bool
	// CountRetainedIntents counts those attempts of all requests.
	CountRetainedIntents(generation base.Generation) int
	DescribeCoverage(generation base.Generation) Coverage
}

// presence says whether a shard has executed the request of a transaction. Of several executions, the highest value counts.
type presence uint8

const (
	presenceAbsent presence = iota
	// presenceEarlier and presenceReturned are presenceAbsent beside the writes of an earlier execution. A refused rewind may
	// have removed the former in the old site, and the latter has Execution.MayHaveReturned.
	presenceEarlier
	presenceReturned
	presenceUnknown
	// presencePart means that an attempt from before the promotion has written this part, which proves nothing about the others.
	presencePart
	presenceWhole
)

// isDiverged reports whether version belongs to a retained entry that the old site replaced.
func (t *Transaction) isDiverged(version base.Version) bool {
	return t.diverged.containsVersion(version)
}

// divergedSuffix ends the ID of the record of the diverged entries, which a resolution does not carry. Transaction and Payload are
// their first and last version. No result of makeConflictSuffix has that second byte.
const divergedSuffix = "\x0f\x10"

// storeDivergedRange accompanies each conflict.
func (t *Transaction) storeDivergedRange() {
	if t.header.LastDiverged != 0 {
		t.records.storeShardRecord([]byte(divergedSuffix), Record{Transaction: t.header.FirstDiverged, Payload: uint64(t.header.LastDiverged), IsPermanent: true})
	}
}

// loadDivergedRange sets t.diverged in a resolution.
func (t *Transaction) loadDivergedRange() error {
	if !t.header.IsResolution() {
		return nil
	}
	record, _, err := t.records.loadShardRecord([]byte(divergedSuffix))
	t.diverged = VersionRange{record.Transaction, base.Version(record.Payload)}
	return err
}

// hasRequestRecord reports whether the shard of part stores the request ID, and not a receipt.
func (t *Transaction) hasRequestRecord(part *command.Reapplication) bool {
	return len(part.Requests) == 1 && (!t.header.IsMultiTag() || t.header.Part.IsHome())
}

// loadPresence sets t.presence and t.retries. It is the only source of that answer, for a transaction, a part or a resolution.
func (t *Transaction) loadPresence(part *command.Reapplication) (err error) {
	if err := t.loadDivergedRange(); !t.header.IsCommand || t.header.IsRejection || err != nil {
		return err
	}
	coverage := t.shard.DescribeCoverage(t.header.Generation)
	executions, err := t.listExecutions(part)
	if err := cmp.Or(err, t.restoreOldVersion(part, executions)); err != nil {
		return err
	}
	if t.presence, t.lastRetry = presenceAbsent, 0; t.hasRequestRecord(part) {
		t.lastRetry = t.findLastRetry(executions)
	}
	for _, execution := range executions {
		t.presence = max(t.presence, t.classifyExecution(part, execution, &coverage))
	}
	if t.earlierPresence = presenceAbsent; t.presence < presenceUnknown {
		t.earlierPresence, t.presence = t.presence, presenceAbsent
	}
	switch {
	case t.presence != presenceAbsent:
	case t.retries.HasSuccess:
		t.presence = presenceWhole
	case t.header.IsResolution() && t.item.Status == command.StatusPresenceUnknown:
		t.presence = presenceUnknown
	case t.mayLackExecution(part, &coverage):
		isAbsent, err := t.findUnwrittenKey(part, &coverage)
		if !isAbsent {
			t.presence = presenceUnknown
		}
		return err
	}
	return nil
}

func listWrittenKeys(part *command.Reapplication) (keys [][]byte) {
	for index := range part.Writes {
		if write := &part.Writes[index]; !write.IsCondition {
			keys = append(keys, write.Key)
		}
	}
	return keys
}

func (t *Transaction) listExecutions(part *command.Reapplication) (executions []Execution, err error) {
	generation, keys := t.header.Generation, listWrittenKeys(part)
	if !t.hasRequestRecord(part) {
		if t.header.Part.IsHome() || t.header.Part.Fingerprint == 0 {
			return nil, nil
		}
		return t.shard.ListPartExecutions(generation, t.header.Part.Fingerprint, keys)
	}
	request, mayHaveRetry := &part.Requests[0], t.hasClientCommand() || t.isEarlierExport()
	if t.header.IsMultiTag() || part.HasDelta() && mayHaveRetry { // A retained intent is a retry that is no client's command.
		if t.retries, err = t.shard.FindRetries(generation, request); err != nil {
			return nil, err
		}
	}
	executions, hasRejection, err := t.shard.ListExecutions(generation, request, keys)
	t.retries.HasRejection = t.retries.HasRejection || hasRejection && mayHaveRetry
	for _, execution := range executions {
		t.hasOriginalResult = t.hasOriginalResult || execution.Version == request.Result.Version
	}
	return executions, err
}

// classifyExecution ignores an execution that the old site knew when it began t. That had left the deduplication window or had
// been reverted, so t is a second one.
func (t *Transaction) classifyExecution(part *command.Reapplication, execution Execution, coverage *Coverage) presence {
	header, hasRequestRecord := t.header, t.hasRequestRecord(part)
	start := header.Part.VoteVersion
	if hasRequestRecord && (start == 0 || execution.IsImported) {
		start = part.Requests[0].Result.Version
	}
	isUnknownToOldSite := start != 0 && execution.Version > start || t.isDiverged(execution.Version) && !execution.IsImported
	if hasRequestRecord && execution.PastEpochs.Precedes(part.Requests[0].PastEpochs, header.Generation) {
		return t.classifyEarlierExecution(execution, false) // It has returned with a new version.
	}
	// A run whose decision a salvage has dropped may have installed the transaction.
	isInstalled := header.IsResolution() && execution.Version == start && !execution.IsImported
	isWhole := hasRequestRecord && (!header.IsMultiTag() || execution.IsReapplied || t.shard.FindIssuingGeneration(execution.Version) > header.Generation)
	switch {
	case !isUnknownToOldSite && !isInstalled:
		hasDivergedRange := coverage.HasPin && t.progress != nil && t.progress.LostRecords&ShardRecords == 0
		if header.IsResolution() && !hasDivergedRange && coverage.Tail.containsVersion(execution.Version) && !execution.IsImported {
			return presenceUnknown // No record says which entries have diverged.
		}
		if !hasRequestRecord && header.Part.WriteStep == command.UnwrittenStep && !execution.IsRewound {
			return presenceUnknown // A delayed prepare can store the intent of a written part again, and a receipt names no attempt.
		}
		return t.classifyEarlierExecution(execution, execution.Version == start)
	case execution.IsRewound:
		return presenceUnknown
	case isWhole:
		return presenceWhole
	case header.IsResolution():
		return presenceUnknown
	default:
		return presencePart
	}
}

// classifyEarlierExecution takes an execution that preceded t in the old site, or with isOwn the result of t that a restore has imported.
// If the shard has its writes, the old site may have lacked them: they have returned since, or a restore or a revert that has had a
// conflict removed them there. t would then be the second execution.
func (t *Transaction) classifyEarlierExecution(execution Execution, isOwn bool) presence {
	mayHaveReturned := execution.MayHaveReturned && !isOwn
	switch {
	case execution.IsRewound:
		return presenceAbsent
	case t.header.IsResolution() && (mayHaveReturned || t.state.mayHaveRewindConflict(t.header.Generation)):
		return presenceUnknown
	case mayHaveReturned:
		return presenceReturned
	case !t.header.IsResolution() && t.header.FollowsRefusedRewind && !isOwn:
		return presenceEarlier
	default:
		return presenceAbsent
	}
}

// findUnexportedVersions returns the retained entries that the export of t does not know, and that may have executed its request.
func (t *Transaction) findUnexportedVersions(coverage *Coverage) VersionRange {
	switch header := t.header; {
	case header.IsResolution():
		return coverage.Tail
	case header.LastDiverged != 0:
		return VersionRange{header.FirstDiverged, header.LastDiverged}
	case header.Part.WriteStep == command.UnwrittenStep:
		return VersionRange{header.Version + 1, coverage.Tail.Last}
	default:
		return VersionRange{}
	}
}

// mayLackExecution reports whether the result of listExecutions may be incomplete.
func (t *Transaction) mayLackExecution(part *command.Reapplication, coverage *Coverage) bool {
	header, hasRequestRecord := t.header, t.hasRequestRecord(part)
	if !hasRequestRecord && (!header.IsMultiTag() || part.CountWrites() == 0) {
		return false // Nothing can repeat one entry without a request ID, and a part without writes changes nothing.
	}
	isIdentified := hasRequestRecord || !header.Part.IsHome() && header.Part.Fingerprint != 0
	wasSearched := header.IsResolution() && coverage.HasPin
	if !wasSearched && !t.findUnexportedVersions(coverage).isEmpty() && (!isIdentified || !coverage.HasRetainedEntries) {
		return true
	}
	hasRetryRecords := t.retries.IsComplete && coverage.HasEntriesAfterWindow
	return hasRequestRecord && !coverage.HasLaterEntries && !hasRetryRecords
}

// findUnwrittenKey reports whether a key proves that no execution has performed the writes of part.
func (t *Transaction) findUnwrittenKey(part *command.Reapplication, coverage *Coverage) (bool, error) {
	unexported := t.findUnexportedVersions(coverage)
	hasKeyRecords := unexported.isEmpty() && t.progress != nil && t.progress.LostRecords == 0
	for index := range part.Writes {
		write := &part.Writes[index]
		if write.IsCondition {
			continue
		}
		current, err := t.shard.ReadVersion(write.Key)
		if err != nil {
			return false, err
		}
		isOlder := current != 0 && current < write.Version && t.shard.FindIssuingGeneration(current) <= t.header.Generation
		if isOlder && (unexported.isEmpty() || current < unexported.First) {
			return true, nil
		} else if !hasKeyRecords {
			continue
		}
		if isUnwritten, err := t.hasOnlyExportedWrites(write.Key, current); isUnwritten || err != nil {
			return isUnwritten, err
		}
	}
	return false, nil
}

// hasOnlyExportedWrites reports whether the records of key, which has the version current, rule out any other write since the promotion.
func (t *Transaction) hasOnlyExportedWrites(key []byte, current base.Version) (bool, error) {
	state, err := t.records.loadKeyState(key, current)
	if err != nil || state.unconfirmedCount > 0 || current != 0 {
		return state.isRenumbered && state.unconfirmedCount == 0, err
	}
	if isDeleted, err := t.findLaterMark(key, markLaterDelete); isDeleted || err != nil {
		return false, err
	}
	deletion, err := t.findClientEvent(KeyDeleted, key)
	return deletion == EventAbsent, err
}

// isUnsafeToRepeat reports whether the shard may have executed the transaction, and a second execution could then give another
// result than the first. The other parts of a multi-tag transaction may have additions.
func (t *Transaction) isUnsafeToRepeat(part *command.Reapplication) bool {
	return t.presence == presenceUnknown && (part.HasDelta() || t.header.IsMultiTag())
}
