package reapply

import (
	"cmp"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// An addition returns with its exported value and version if its counter has the value that it read in the old site.
// Otherwise it is rebased: its delta is added to the current value, within its bounds, and the sum gets a new version.

// isCommutative reports whether write may be rebased. The remembered result may stand for an execution that the counter
// already includes.
func (t *Transaction) isCommutative(write *command.ExportedWrite) bool {
	return write.IsCommutative && t.header.IsCommand && (t.header.IsMultiTag() || !t.hasOriginalResult)
}

// checkChangedCounter takes a commutative write whose key has a later version. That is a conflict unless the key has only
// been added to, and none of those additions can have been a retry of t.
func (t *Transaction) checkChangedCounter(write *command.ExportedWrite) (command.Status, error) {
	current, err := t.shard.ReadValue(write.Key)
	if err != nil {
		return 0, err
	}
	origin := current.SumOrigin
	exportedOrigin, err := t.records.findExportedOrigin(write.Key, cmp.Or(origin.Version, current.Version))
	if exportedOrigin != 0 {
		origin = command.SumOrigin{Version: exportedOrigin}
	}
	switch {
	case err != nil:
		return 0, err
	case origin.Version == 0 || origin.Version > write.Version && !origin.WasAbsent:
		return command.StatusConditionFailed, nil
	case len(t.header.Requests) > 0 && t.hasClientCommand() && !t.retries.IsComplete:
		return command.StatusRejectionsUnknown, nil
	case origin.Version > write.Version: // A client has created the counter, so a delta brings back nothing that a diverged entry has deleted.
		return t.checkRecordedDeletes(write)
	default:
		return 0, nil
	}
}

// checkReplacedCounters finds, in a resolution, a put that may be the sum of an addition and whose key may have been added to since.
// The puts of a client's command, a restore or a revert are no sums. A value with a ttl stores no SumOrigin, so any integer may be one.
func (t *Transaction) checkReplacedCounters(part *command.Reapplication) (conflict, error) {
	if t.header.IsCommand || t.item.HasRewind && !t.item.ID.IsMerged {
		return conflict{}, nil
	}
	plainRequests := t.indexPlainRequests(part)
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if _, isInteger := command.ParseCounter(write.Value); !isInteger || plainRequests[write.Version] != nil || write.Delta != nil || write.Delete || write.IsCondition {
			return 0, nil
		}
		current, err := t.shard.ReadValue(write.Key)
		_, isInteger := command.ParseCounter(current.Body)
		mayBeSum := current.SumOrigin.Version != 0 || isInteger && current.Expiry.Deadline != 0
		return selectStatus(mayBeSum && current.Version > write.Version, command.StatusCounterChanged), err
	})
}

// checkRestoredAdditions finds, in a resolution, an addition that a restored backup from before a promotion may include. epoch is
// that of the transaction in the generation of its export. A backup of another generation has it if that had executed it, which is unknown.
func (t *Transaction) checkRestoredAdditions(part *command.Reapplication, epoch base.Epoch) (conflict, error) {
	var additions []command.ExportedWrite
	for _, write := range part.Writes {
		if t.header.IsMultiTag() { // The work list has one version for all shards.
			write.Version, epoch = math.MaxInt64, max(epoch, lowestEpoch)
		}
		if write.Delta != nil {
			additions = append(additions, write)
		}
	}
	for generation := t.header.GetID().Generation; generation <= t.context.LastGeneration && len(additions) > 0; generation++ {
		if progress := t.state.FindProgress(generation); progress != nil && progress.LostRecords&ShardRecords != 0 {
			return conflict{status: command.StatusPresenceUnknown}, nil // The record of a restore may be among them.
		}
		rules := command.ReapplicationRules{Generation: generation, Epoch: lowestEpoch}
		if generation == t.header.Generation {
			rules.Epoch = epoch
		}
		if index, err := t.shard.FindRestoredWrite(&rules, additions); index >= 0 || err != nil {
			return conflict{status: command.StatusSuperseded}, err
		}
	}
	return conflict{}, nil
}

// lowestEpoch precedes the snapshot of every backup.
const lowestEpoch base.Epoch = 1

// counter is the value to which a delta is added.
type counter struct {
	value     int64
	isInteger bool
	// isRebased is set unless the exported value of the write replaces the counter.
	isRebased bool
	isAbsent  bool
}

// readCounter takes the first write of a transaction to a key, which must have a delta.
func (t *Transaction) readCounter(write *command.ExportedWrite) (c counter, _ error) {
	current, err := t.shard.ReadValue(write.Key)
	if err != nil {
		return c, err
	}
	c.value, c.isInteger = command.ParseCounter(current.Body)
	c.isAbsent = current.Version == 0
	if c.isInteger = c.isInteger || c.isAbsent; t.header.IsResolution() || t.header.IsMultiTag() || current.Version > write.Version {
		if current.Expiry.Deadline != 0 && !write.HadTTL && !t.header.IsResolution() { // The old site had expired that value.
			c = counter{isInteger: true, isAbsent: true}
		}
		c.isRebased = true
		return c, nil
	}
	// An expired value, or one that a salvage has lost, is replaced. Any other difference is a transaction that did not return.
	exported, _ := command.ParseCounter(write.Value)
	isComparable := c.isInteger && !c.isAbsent && current.Version != write.Version && current.Expiry.Deadline == 0
	skipped, err := t.records.loadKeyConflict(write.Key)
	c.isRebased = skipped.transaction != 0 || t.isDiverged(current.Version) || isComparable && c.value+write.Delta.Amount != exported
	return c, err
}

// computeSums evaluates the deltas of part for which isSelected holds, and returns the rebased ones or the first failure.
func (t *Transaction) computeSums(
	part *command.Reapplication, isSelected func(*command.ExportedWrite) bool,
) (sums []command.RebasedSum, _ conflict, err error) {
	if !part.HasDelta() {
		return nil, conflict{}, nil
	}
	written := map[string]counter{}
	for index := range part.Writes {
		write := &part.Writes[index]
		c, isWritten := written[string(write.Key)]
		if !write.IsCondition {
			written[string(write.Key)] = parseWrittenCounter(write)
		}
		if !isSelected(write) {
			continue
		}
		if !isWritten {
			c, err = t.readCounter(write)
		}
		c.isRebased = c.isRebased || t.header.IsResolution() // An unproven write may lack its sum.
		switch sum, status := write.Delta.ComputeSum(c.value); {
		case err != nil:
			return nil, conflict{}, err
		case !c.isRebased:
		case !c.isInteger:
			return nil, conflict{command.StatusNotInteger, index}, nil
		case status != command.StatusApplied:
			return nil, conflict{status, index}, nil
		default:
			sums = append(sums, command.RebasedSum{WriteIndex: index, Sum: sum})
			written[string(write.Key)] = counter{value: sum, isInteger: true, isRebased: true}
		}
	}
	return sums, conflict{}, nil
}

// parseWrittenCounter returns the value that write leaves, unless it is rebased.
func parseWrittenCounter(write *command.ExportedWrite) (c counter) {
	c.value, c.isInteger = command.ParseCounter(write.Value)
	c.isInteger = c.isInteger || write.Delete
	return c
}

// checkDeltas finds a rebased sum outside its bounds, and otherwise sets t.sums. The sender of a dry run does that with
// the result of previewCounters, because the shard lacks the earlier transactions.
func (t *Transaction) checkDeltas(part *command.Reapplication) (found conflict, err error) {
	if t.header.IsDryRun || t.header.IsMultiTag() { // A prepare checks the bounds of a part against the intents.
		return conflict{}, nil
	}
	if t.sums, found, err = t.computeSums(part, t.isCommutative); t.needsRenumbering {
		t.sums = append(t.sums, command.RebasedSum{WriteIndex: command.AllWrites})
	}
	return found, err
}

// previewCounters returns, for each write of part with IsPreviewed, the value to which the shard would now add its delta.
func (t *Transaction) previewCounters(part *command.Reapplication) (command.Counters, error) {
	var values []int64
	for index := range part.Writes {
		write := &part.Writes[index]
		if !part.IsPreviewed(write) {
			continue
		}
		if write.IsCommutative && !t.isCommutative(write) { // That applies to the whole transaction.
			return "", nil
		}
		c, err := t.readCounter(write)
		if err != nil {
			return "", err
		}
		// If an earlier transaction of the dry run has the absent key, it either gives it a value or has a conflict.
		if exported, _ := command.ParseCounter(write.Value); !c.isRebased && (!c.isAbsent || write.PreviewedVersion == 0) {
			c.value = exported - write.Delta.Amount
		}
		if write.HadTTL && c.isAbsent {
			c.value = command.ExpiredCounter
		}
		values = append(values, c.value)
	}
	return command.MakeCounters(values...), nil
}

// rebasePart returns part with the writes to perform.
func (t *Transaction) rebasePart(part *command.Reapplication) *command.Reapplication {
	rebased := *part
	rebased.Action, rebased.Reverted = t.header.Action, command.RevertedVersions{}
	if t.header.Reverted.End != 0 && !t.isInterleavedWithOtherExport() {
		rebased.Reverted = t.header.Reverted
	}
	return rebased.ComputeInstalledForm(command.EncodeRebasedSums(t.sums), t.context.Version)
}
