package reapply

import (
	"cmp"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// Verdict is what the validated parts of a transaction have shown. It starts as the zero value.
type Verdict struct {
	// conflict is that of the first rule that any part has violated, and ruleIndex is the index of that rule in conflictRules.
	conflict  conflict
	ruleIndex int
	// writeCount includes conditions.
	writeCount int
	// hasRepeatedWrite is set if the export of another promotion has performed some write, and hasNewWrite if it lacks one.
	hasRepeatedWrite, hasNewWrite bool
	hasRewindWrite                bool
	// isPresent is set if a retry, a resolution or the other export has provably executed the whole transaction.
	isPresent bool
	// needsRenumbering carries that field of a Transaction between the steps of a job.
	needsRenumbering bool
	// contents describes the validated parts for a WorkItem.
	contents       Contents
	resolvedRewind resolvedRewind
}

// Encode returns the input of DecodeVerdict.
func (v *Verdict) Encode() []byte {
	buffer := codec.AppendUvarint([]byte{byte(v.conflict.status), byte(v.ruleIndex)}, v.conflict.writeIndex)
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendUvarint(buffer, v.writeCount), v.needsRenumbering), v.hasRepeatedWrite)
	buffer = v.resolvedRewind.appendTo(buffer)
	return v.contents.AppendTo(codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, v.hasNewWrite), v.hasRewindWrite), v.isPresent))
}

// DecodeVerdict returns the zero value for empty data.
func DecodeVerdict(data []byte) (v Verdict, _ error) {
	if len(data) == 0 {
		return v, nil
	}
	reader := codec.MakeReader(data)
	v.conflict.status, v.ruleIndex = command.Status(reader.ReadUint8()), int(reader.ReadUint8())
	v.conflict.writeIndex, v.writeCount, v.needsRenumbering = int(reader.ReadUvarint()), int(reader.ReadUvarint()), reader.ReadBool()
	v.hasRepeatedWrite, v.resolvedRewind = reader.ReadBool(), readResolvedRewind(&reader)
	v.hasNewWrite, v.hasRewindWrite = reader.ReadBool(), reader.ReadBool()
	v.isPresent, v.contents = reader.ReadBool(), ReadContents(&reader)
	return v, reader.Finish()
}

// isRepeated reports whether the transaction is already present.
func (v *Verdict) isRepeated() bool {
	return v.isPresent || v.hasRepeatedWrite && !v.hasNewWrite && (!v.conflict.isSet() || v.ruleIndex >= historyRuleCount)
}

func (v *Verdict) isRejected() bool { return v.conflict.isSet() && !v.isRepeated() }

// Transaction is one exported transaction in one shard, for the duration of one log entry.
type Transaction struct {
	// Verdict must be carried from the entry of each part to that of the next.
	Verdict Verdict
	// PartIndex is that of the part in this entry.
	PartIndex int

	header   *command.Reapplication
	shard    Shard
	context  Context
	state    *State
	progress *Progress
	records  recordSet
	// The remaining fields are the results of loadHistory. item is the zero value unless the work list has the transaction.
	item     WorkItem
	retries  Retries
	presence presence
	// earlierPresence is presenceEarlier, presenceReturned or presenceAbsent. presence never has the first two values.
	earlierPresence presence
	// diverged has the versions of the diverged entries, also in a resolution.
	diverged VersionRange
	// lastRetry is the result of findLastRetry.
	lastRetry base.Version
	// finishedVersion is zero, or the version that restoreOldVersion has replaced.
	finishedVersion base.Version
	// replacedRequests is a result of findRetriedUnit.
	replacedRequests []command.RequestRecord
	// hasOriginalResult is set if the shard remembers the exported result, so the keys may have the transaction.
	hasOriginalResult bool
	// sums are the results of computeSums for the last validated part.
	sums []command.RebasedSum
	// canRenumber is set if the writes can get new versions: in one entry, or in the job of a revert.
	// needsRenumbering is set if one follows a renumbered write.
	canRenumber, needsRenumbering bool
}

// OpenTransaction ignores the Writes and Requests of header. It returns nil unless header is a resolution, or one of the
// last two promotions has ended its Generation. The methods of the result change state.
func OpenTransaction(shard Shard, context Context, state *State, header *command.Reapplication) *Transaction {
	progress := state.FindProgress(header.Generation)
	if !header.IsResolution() && header.Action != command.ReapplyListParts && (progress == nil || header.Generation+1 < context.LastGeneration) {
		return nil
	}
	return &Transaction{
		Verdict: Verdict{writeCount: header.FirstWriteIndex},
		header:  header, shard: shard, context: context, state: state, progress: progress, records: recordSet{shard, state, header.Generation},
		diverged: VersionRange{header.FirstDiverged, header.LastDiverged},
	}
}

// ResumeJob continues with the part at partIndex. verdict is empty, or the result of EncodeVerdict after the preceding part.
func (t *Transaction) ResumeJob(verdict []byte, partIndex int) (err error) {
	t.Verdict, err = DecodeVerdict(verdict)
	t.PartIndex, t.canRenumber, t.needsRenumbering = partIndex, t.header.IsTentative, t.Verdict.needsRenumbering
	if t.needsRenumbering {
		t.sums = []command.RebasedSum{{WriteIndex: command.AllWrites}}
	}
	return err
}

// EncodeVerdict returns what the validated parts have shown.
func (t *Transaction) EncodeVerdict() []byte {
	t.Verdict.needsRenumbering = t.needsRenumbering
	return t.Verdict.Encode()
}

// hasClientCommand is false for as long as writes have been held since the promotion.
func (t *Transaction) hasClientCommand() bool {
	return t.context.ClientGeneration > t.header.Generation
}

// ExecuteCommand executes a header that is a whole command.
func (t *Transaction) ExecuteCommand() (command.Result, error) {
	if t.header.Action == command.ReapplyQuery || t.header.Action == command.ReapplyRelease {
		t.progress.Legacy.IsReleased = t.progress.Legacy.IsReleased || t.header.Action == command.ReapplyRelease
		return t.describeProgress(), nil
	}
	if t.header.Action == command.ReapplyMarkReplacements {
		return t.markReplacements()
	}
	if t.header.Action == command.ReapplyDiscard && t.shard.IsReexecuting(t.header.GetID()) {
		return command.Result{Status: command.StatusShardLocked}, nil
	}
	if t.header.IsMultiTag() && t.header.Action != command.ReapplyDiscard && !t.header.IsRejection {
		return t.executeMultiTagCommand()
	}
	if err := t.listEarlierReplacements(); err != nil {
		return command.Result{}, err
	}
	t.canRenumber = true
	result, isFinal, err := t.ValidatePart(t.header, true)
	if err != nil || isFinal && !result.Status.IsAdditionFailure() && result.Status != command.StatusWriteObsolete {
		return result, err
	}
	// Any other conflict holds whatever becomes of the intents, which a busy key always has.
	if !result.Replayed && (!t.Verdict.isRejected() || t.Verdict.conflict.status.IsAdditionFailure()) {
		if isLocked, err := t.shard.IsLocked(t.header); isLocked || err != nil {
			return command.Result{Status: command.StatusShardLocked}, err
		}
	}
	if isFinal {
		return result, nil
	}
	return t.GetResult(), t.installValidatedPart(t.header, true)
}

func (t *Transaction) describeProgress() command.Result {
	result := command.Result{Status: command.StatusApplicable, Version: t.progress.Position, Replayed: t.progress.UndonePosition != 0}
	result.FailedCondition = t.shard.CountRetainedIntents(t.header.Generation)
	if t.hasClientCommand() {
		result.Status = command.StatusShardChanged
	} else if legacy := t.progress.Legacy; legacy.Interruption != InterruptionNone && !legacy.IsReleased {
		result.Status = command.StatusInterrupted
	}
	return result
}

// finalStatuses take precedence over Reapplication.WithheldStatus.
var finalStatuses = []command.Status{command.StatusDiscarded, command.StatusProgressLost, command.StatusPresenceUnknown}

// ValidatePart changes no key. With isFinal, the transaction ends with result and nothing is installed. Replayed
// then means that the shard had decided it before.
func (t *Transaction) ValidatePart(part *command.Reapplication, isLast bool) (result command.Result, isFinal bool, err error) {
	if err := t.loadHistory(part); err != nil {
		return command.Result{}, false, err
	}
	t.Verdict.resolvedRewind.addEnds(t.header, part)
	if t.header.IsResolution() {
		return t.validateResolution(part)
	}
	switch position := t.progress.Position; {
	case t.header.After > position:
		return command.Result{Status: command.StatusOutOfOrder, Version: position}, true, nil
	case t.restoresErasedItem(part):
		t.Verdict.conflict = conflict{t.item.Status, t.item.WriteIndex}
		t.Verdict.contents.AddPart(part)
		return command.Result{}, false, nil
	case t.header.Version <= position:
		result, err = t.repeatDecision(part, isLast)
		return result, true, err
	}
	if err := t.extendVerdict(part); err != nil || !isLast {
		return command.Result{}, false, err
	}
	if part == t.header && t.Verdict.conflict.status == command.StatusRequestIDReused && !t.Verdict.isPresent {
		if t.Verdict.isPresent, err = t.findRetriedUnit(part); err != nil {
			return command.Result{}, false, err
		}
	}
	if v := &t.Verdict; t.header.WithheldStatus != 0 && !v.isRepeated() && !slices.Contains(finalStatuses, v.conflict.status) {
		v.conflict, v.ruleIndex = conflict{status: t.header.WithheldStatus}, 0
	}
	result = t.GetResult()
	mayDepend := !t.Verdict.isPresent || t.lastRetry != 0 // Only the sender of a dry run knows its conflicts.
	if t.header.IsDryRun && result.Status == command.StatusApplied && mayDepend {
		result.Status = command.StatusApplicable
		result.Counters, err = t.previewCounters(part)
	}
	isUndecided := t.header.IsTentative && t.Verdict.isRejected() || t.header.WithheldStatus != 0 && !t.needsWorkItem()
	return result, t.header.IsDryRun || isUndecided, err
}

// loadHistory reads what has happened to the transaction as a whole.
func (t *Transaction) loadHistory(part *command.Reapplication) (err error) {
	if t.item, err = t.loadWorkItem(); err != nil {
		return err
	}
	return t.loadPresence(part)
}

// GetResult follows the validation of all parts. The Version of a conflict is zero unless the work list has it.
func (t *Transaction) GetResult() command.Result {
	switch {
	case t.header.IsResolution():
		return t.getResolutionResult()
	case t.Verdict.isRepeated():
		return t.makeResult(conflict{}, true)
	}
	result := t.makeResult(t.Verdict.conflict, false)
	if !t.Verdict.isRejected() {
		result.Counters = command.EncodeRebasedSums(t.sums)
	} else if t.needsWorkItem() && !t.header.IsDryRun && !t.header.IsTentative {
		result.Version = t.header.Version
	}
	return result
}

func (t *Transaction) makeResult(c conflict, isReplayed bool) command.Result {
	if c.isSet() {
		return command.Result{Status: c.status, FailedCondition: c.writeIndex, Replayed: isReplayed}
	}
	return command.Result{Status: command.StatusApplied, Version: t.header.Version, Replayed: isReplayed}
}

func (t *Transaction) extendVerdict(part *command.Reapplication) error {
	verdict := t.Verdict
	found, ruleIndex, err := t.findConflict(part)
	if err != nil {
		return err
	}
	if found.isSet() && (!verdict.conflict.isSet() || ruleIndex < verdict.ruleIndex) {
		verdict.conflict, verdict.ruleIndex = conflict{found.status, verdict.writeCount + found.writeIndex}, ruleIndex
		if t.progress.Legacy.Interruption == InterruptionPending || t.progress.SalvagedVersion == t.header.Version {
			verdict.conflict.status = command.StatusProgressLost // Any other status states that the transaction is absent.
		}
	}
	if err := t.compareWithOtherExport(part, &verdict); err != nil {
		return err
	}
	isInstalled, err := t.findInstallation()
	if err != nil {
		return err
	}
	// The other export has a command whole or not at all, but its deltas and deletes may have other versions there.
	verdict.hasNewWrite = verdict.hasNewWrite && (!t.header.IsCommand || !verdict.hasRepeatedWrite)
	if isInstalled || t.item.State == ItemApplied { // That execution has followed those of the earlier transactions.
		t.lastRetry = 0
	}
	isErasable := t.lastRetry != 0 && verdict.conflict.status == command.StatusDependent // See erased_retries.go.
	verdict.isPresent = isInstalled || t.presence == presenceWhole && !isErasable || t.item.State == ItemApplied
	verdict.writeCount, verdict.hasRewindWrite = verdict.writeCount+len(part.Writes), verdict.hasRewindWrite || part.HasRewindWrite()
	verdict.contents.AddPart(part)
	t.Verdict = verdict
	return nil
}

// repeatDecision returns the first decision on a transaction that the position has passed, or its resolution. It adds a
// conflict of one part to the work list, which lacks it after a salvage or an upgrade.
func (t *Transaction) repeatDecision(part *command.Reapplication, isLast bool) (command.Result, error) {
	decided, err := t.findDecidedConflict(part)
	if err != nil || !decided.isSet() {
		return t.makeResult(conflict{}, true), err
	}
	// A part without contents says nothing about the transaction that the shard has decided at its version.
	canStore := isLast && t.PartIndex == 0 && !t.header.IsDryRun && !t.header.IsTentative && len(part.Writes)+len(part.Requests) > 0
	if t.item.wasResolvedWithoutWrites() && part.CountWrites() > 0 {
		t.correctEmptyResolution(part, canStore)
	}
	state, err := t.findResolvedState(decided)
	if err != nil {
		return command.Result{}, err
	}
	switch state {
	case ItemApplied:
		return t.makeResult(conflict{}, true), nil
	case ItemDiscarded:
		return t.makeResult(conflict{status: command.StatusDiscarded}, true), nil
	}
	// The keys may have such a transaction, or the work list may have it within a merged one.
	isKnownAbsent := decided.status != command.StatusProgressLost && decided.status != command.StatusMergedConflict
	isListedLater, err := t.isListedAsRemovedResolution()
	if err != nil {
		return command.Result{}, err
	}
	if isKnownAbsent && canStore && !isListedLater {
		t.Verdict = Verdict{conflict: decided}
		t.Verdict.contents.AddPart(part)
		t.storeWorkPart(part, true)
	}
	result := t.makeResult(decided, true)
	if t.item.State == ItemOpen {
		result.Version = t.header.Version
	}
	return result, nil
}

// findDecidedConflict returns the first decision on a transaction that the position has passed.
func (t *Transaction) findDecidedConflict(part *command.Reapplication) (conflict, error) {
	if !t.progress.HasConflict {
		return conflict{}, nil
	}
	version, lost := t.header.Version, conflict{status: command.StatusProgressLost}
	if passed, _, err := t.records.searchRanges(version); passed.isAbsent && passed.after < version || err != nil {
		return conflict{status: command.StatusMergedConflict}, err
	}
	stored, err := t.records.loadConflict(version)
	if err != nil {
		return conflict{}, err
	}
	if stored.isSet() {
		if isPartial, err := t.records.hasLegacyParts(version); isPartial || err != nil {
			return lost, err
		}
		return stored, nil
	}
	switch lacksRecords := t.progress.Legacy.LacksVersion4Records; {
	case t.progress.LostRecords&ShardRecords != 0, lacksRecords && t.progress.LostRecords != 0:
		return lost, nil
	case lacksRecords:
		found, err := t.findVersion3Conflict(part)
		return conflict{found.status, t.Verdict.writeCount + found.writeIndex}, err
	default:
		return conflict{}, nil
	}
}

// InstallPart follows the validation of all parts. It stores part or, after a conflict, blocks its keys and adds it to the work
// list. The last part also advances the position. After an error nothing has changed.
func (t *Transaction) InstallPart(part *command.Reapplication, isLast bool) (err error) {
	if t.item, err = t.loadWorkItem(); err != nil {
		return err
	}
	return t.installValidatedPart(part, isLast)
}

func (t *Transaction) installValidatedPart(part *command.Reapplication, isLast bool) (err error) {
	switch {
	case t.header.IsResolution():
		err := t.installResolution(part, isLast)
		if err == nil && t.header.Action == command.ReapplyForce && !t.Verdict.isPresent {
			t.shard.RecordRewindEnds(part.Requests)
		}
		return err
	case t.header.WithheldStatus != 0, t.restoresErasedItem(part):
		t.storeWorkPart(part, isLast)
		return nil
	}
	finish := func() {}
	if isLast {
		if finish, err = t.prepareFinish(); err != nil {
			return err
		}
	}
	if t.Verdict.isRejected() {
		err = t.blockKeys(part)
	} else {
		err = t.installContents(part)
	}
	if err != nil {
		return err
	}
	if t.needsWorkItem() {
		t.storeWorkPart(part, isLast)
	} else if isLast {
		t.updateWorkItem()
	}
	finish()
	return nil
}

// loadKeyConflicts returns one element for each write of part.
func (t *Transaction) loadKeyConflicts(part *command.Reapplication) (conflicts []keyConflict, err error) {
	conflicts = make([]keyConflict, len(part.Writes))
	for index := 0; index < len(conflicts) && err == nil; index++ {
		conflicts[index], err = t.records.loadKeyConflict(part.Writes[index].Key)
	}
	return conflicts, err
}

// blockKeys makes the later transactions with a written key of part conflicts, because they build on that write.
func (t *Transaction) blockKeys(part *command.Reapplication) error {
	conflicts, err := t.loadKeyConflicts(part)
	if err != nil {
		return err
	}
	listReplacements, err := t.planReplacements(part, conflicts)
	if err != nil {
		return err
	}
	listReplacements()
	t.storeDivergedRange()
	for _, isDelta := range [...]bool{true, false} { // Another write of the same key replaces the record of a delta.
		for index, earlier := range conflicts {
			write := &part.Writes[index]
			if !write.IsCondition && isDelta == (write.Delta != nil) && (earlier.transaction == 0 || earlier.hasOnlyDeltas && !isDelta) {
				first := cmp.Or(earlier, keyConflict{transaction: t.header.Version, status: t.Verdict.conflict.status})
				t.records.storeKeyConflict(write.Key, keyConflict{first.transaction, first.status, isDelta})
			}
			if isDelta && write.IsCommutative && !write.IsUpdate && t.header.LastDiverged != 0 { // It would have created the counter.
				t.records.storeReappliedAbsence(write.Key, t.header.Version)
			}
		}
	}
	return nil
}

func (t *Transaction) installContents(part *command.Reapplication) error {
	if t.header.IsRejection {
		t.recordRejection(part)
		return nil
	}
	overlaps, err := t.loadOverlaps(part)
	if err != nil {
		return err
	}
	if !t.Verdict.isRepeated() {
		installed := t.rebasePart(part)
		renumberKeys, err := t.planRenumbering(part, installed)
		if err != nil {
			return err
		}
		if err := t.shard.InstallContents(installed, t.describeInstallation(part)); err != nil {
			return err
		}
		renumberKeys()
		t.shard.RecordRewindEnds(part.Requests)
		t.recordInstallation(part)
		t.recordWrittenKeys(part, installed)
		for index := range part.Writes {
			t.storeMarks(&part.Writes[index])
		}
	} else if len(t.replacedRequests) > 0 {
		requests := *part
		requests.Writes, requests.Requests = nil, t.replacedRequests
		if err := t.shard.InstallContents(&requests, t.describeInstallation(&requests)); err != nil {
			return err
		}
	}
	t.updateOverlaps(part, overlaps)
	return nil
}

// planRenumbering is that method of recordSet for the writes of part that have a new version in installed. Without its record,
// the later transactions would take a rebased sum for the write of a client.
func (t *Transaction) planRenumbering(part, installed *command.Reapplication) (func(), error) {
	var writes []command.ExportedWrite
	for index := range part.Writes {
		if installed.Writes[index].Version != part.Writes[index].Version {
			writes = append(writes, part.Writes[index])
		}
	}
	return t.records.planRenumbering(t.shard, writes, t.context.Version, t.header)
}

func (t *Transaction) describeInstallation(part *command.Reapplication) Installation {
	return Installation{Header: t.header, FirstEpoch: t.getFirstEpoch(), Version: t.context.Version, Overwrites: t.describeOverwrites(part)}
}

func (t *Transaction) getFirstEpoch() base.Epoch {
	if t.progress == nil || t.progress.Position == 0 {
		return t.context.Epoch
	}
	return t.progress.FirstEpoch
}

// computeAbsentEnd returns the version before which the shard lacks all transactions after its position, or zero.
func (t *Transaction) computeAbsentEnd() base.Version {
	switch {
	case t.header.IsMerged && t.Verdict.isRejected():
		return t.header.Version
	case t.header.Previous > t.progress.Position:
		return t.header.Previous + 1
	default:
		return 0
	}
}

// prepareFinish does the reads of the returned function, which records the decision.
func (t *Transaction) prepareFinish() (finish func(), err error) {
	progress, isRejected, absentEnd := t.progress, t.Verdict.isRejected(), t.computeAbsentEnd()
	var rangeCount int
	if absentEnd != 0 {
		if _, rangeCount, err = t.records.searchRanges(math.MaxUint64); err != nil {
			return nil, err
		}
	}
	var completeInterruption func()
	if t.completesInterruption() && !isRejected {
		if completeInterruption, err = prepareLegacyCompletion(t.shard, progress.Generation); err != nil {
			return nil, err
		}
	}
	return func() {
		if absentEnd != 0 {
			t.records.storeAbsentRange(rangeCount, progress.Position, absentEnd)
		}
		if isRejected {
			t.records.storeConflict(t.header.Version, t.Verdict.conflict)
		}
		if completeInterruption != nil {
			completeInterruption()
			progress.Legacy.Interruption = InterruptionNone
		} else if progress.Legacy.Interruption == InterruptionPending {
			progress.Legacy.Interruption = InterruptionPermanent
		}
		progress.HasConflict = progress.HasConflict || isRejected || absentEnd != 0
		progress.HasRewindConflict = progress.HasRewindConflict || isRejected && (t.Verdict.hasRewindWrite || t.header.FollowsRefusedRewind)
		t.recordMergedRejections()
		progress.FirstEpoch = t.getFirstEpoch()
		progress.Position, progress.LastEpoch = t.header.Version, t.context.Epoch
	}, nil
}
