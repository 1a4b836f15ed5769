package reapply

import (
	"math"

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
}

// Encode returns the input of DecodeVerdict.
func (v *Verdict) Encode() []byte {
	buffer := codec.AppendUvarint([]byte{byte(v.conflict.status), byte(v.ruleIndex)}, v.conflict.writeIndex)
	buffer = codec.AppendBool(codec.AppendUvarint(buffer, v.writeCount), v.hasRepeatedWrite)
	return codec.AppendBool(codec.AppendBool(buffer, v.hasNewWrite), v.hasRewindWrite)
}

// DecodeVerdict returns the zero value for empty data.
func DecodeVerdict(data []byte) (v Verdict, _ error) {
	if len(data) == 0 {
		return v, nil
	}
	reader := codec.MakeReader(data)
	v.conflict.status, v.ruleIndex = command.Status(reader.ReadUint8()), int(reader.ReadUint8())
	v.conflict.writeIndex, v.writeCount = int(reader.ReadUvarint()), int(reader.ReadUvarint())
	v.hasRepeatedWrite, v.hasNewWrite, v.hasRewindWrite = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	return v, reader.Finish()
}

// isRepeated reports whether the transaction is already present through the export of another promotion.
func (v *Verdict) isRepeated() bool {
	return v.hasRepeatedWrite && !v.hasNewWrite && (!v.conflict.isSet() || v.ruleIndex >= historyRuleCount)
}

func (v *Verdict) isRejected() bool { return v.conflict.isSet() && !v.isRepeated() }

// Transaction is one exported transaction in one shard, for the duration of one log entry.
type Transaction struct {
	// Verdict must be carried from the entry of each part to that of the next.
	Verdict Verdict

	header   *command.Reapplication
	shard    Shard
	context  Context
	state    *State
	progress *Progress
	records  recordSet
}

// OpenTransaction ignores the Writes and Requests of header. It returns nil unless one of the last two promotions
// has ended its Generation. The methods of the result change state.
func OpenTransaction(shard Shard, context Context, state *State, header *command.Reapplication) *Transaction {
	progress := state.FindProgress(header.Generation)
	if progress == nil || header.Generation+1 < context.LastGeneration {
		return nil
	}
	return &Transaction{
		Verdict: Verdict{writeCount: header.FirstWriteIndex},
		header:  header, shard: shard, context: context, state: state, progress: progress, records: recordSet{shard, state, header.Generation},
	}
}

// hasClientCommand is false for as long as writes have been held since the promotion.
func (t *Transaction) hasClientCommand() bool {
	return t.context.ClientGeneration > t.header.Generation
}

// ExecuteCommand executes a header that is a whole command.
func (t *Transaction) ExecuteCommand() (command.Result, error) {
	if t.header.Action != command.ReapplyTransaction {
		t.progress.Legacy.IsReleased = t.progress.Legacy.IsReleased || t.header.Action == command.ReapplyRelease
		return t.describeProgress(), nil
	}
	if result, isFinal, err := t.ValidatePart(t.header, true); isFinal || err != nil {
		return result, err
	}
	return t.GetResult(), t.InstallPart(t.header, true)
}

func (t *Transaction) describeProgress() command.Result {
	result := command.Result{Status: command.StatusApplicable, Version: t.progress.Position}
	if t.hasClientCommand() {
		result.Status = command.StatusShardChanged
	} else if legacy := t.progress.Legacy; legacy.Interruption != InterruptionNone && !legacy.IsReleased {
		result.Status = command.StatusInterrupted
	}
	return result
}

// ValidatePart changes only t.Verdict. With isFinal, the transaction ends with result and nothing is installed. Replayed
// then means that the shard had decided it before.
func (t *Transaction) ValidatePart(part *command.Reapplication, isLast bool) (result command.Result, isFinal bool, err error) {
	switch position := t.progress.Position; {
	case t.header.After > position:
		return command.Result{Status: command.StatusOutOfOrder, Version: position}, true, nil
	case t.header.Version <= position:
		decided, err := t.findDecidedConflict(part)
		return t.makeResult(decided, true), true, err
	}
	if err := t.extendVerdict(part); err != nil || !isLast {
		return command.Result{}, false, err
	}
	result = t.GetResult()
	if t.header.IsDryRun && result.Status == command.StatusApplied {
		result.Status = command.StatusApplicable
	}
	return result, t.header.IsDryRun || t.header.IsTentative && t.Verdict.isRejected(), nil
}

// GetResult follows the validation of all parts.
func (t *Transaction) GetResult() command.Result {
	if t.Verdict.isRepeated() {
		return t.makeResult(conflict{}, true)
	}
	return t.makeResult(t.Verdict.conflict, false)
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
	verdict.writeCount, verdict.hasRewindWrite = verdict.writeCount+len(part.Writes), verdict.hasRewindWrite || part.HasRewindWrite()
	t.Verdict = verdict
	return nil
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
		found, err := t.checkEarlierConflicts(part)
		return conflict{found.status, t.Verdict.writeCount + found.writeIndex}, err
	default:
		return conflict{}, nil
	}
}

// InstallPart follows the validation of all parts. It stores part or, after a conflict, blocks its keys. The last part also
// advances the position. After an error nothing has changed.
func (t *Transaction) InstallPart(part *command.Reapplication, isLast bool) (err error) {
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
	if err == nil {
		finish()
	}
	return err
}

// blockKeys makes the later transactions with a written key of part conflicts, because they build on that write.
func (t *Transaction) blockKeys(part *command.Reapplication) error {
	var keys [][]byte
	for index := range part.Writes {
		write := &part.Writes[index]
		earlier, err := t.records.loadKeyConflict(write.Key)
		if err != nil {
			return err
		}
		if earlier.transaction == 0 && !write.IsCondition {
			keys = append(keys, write.Key)
		}
	}
	for _, key := range keys {
		t.records.storeKeyConflict(key, keyConflict{t.header.Version, t.Verdict.conflict.status})
	}
	return nil
}

func (t *Transaction) installContents(part *command.Reapplication) error {
	overlaps, err := t.loadOverlaps(part)
	if err != nil {
		return err
	}
	if !t.Verdict.isRepeated() {
		if err := t.shard.InstallContents(part, t.getFirstEpoch()); err != nil {
			return err
		}
		for index := range part.Writes {
			t.storeMarks(&part.Writes[index])
		}
	}
	t.updateOverlaps(part, overlaps)
	return nil
}

func (t *Transaction) getFirstEpoch() base.Epoch {
	if t.progress.Position == 0 {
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
		progress.HasRewindConflict = progress.HasRewindConflict || isRejected && t.Verdict.hasRewindWrite
		progress.FirstEpoch = t.getFirstEpoch()
		progress.Position, progress.LastEpoch = t.header.Version, t.context.Epoch
	}, nil
}
