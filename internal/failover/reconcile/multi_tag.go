package reconcile

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// multiTagTransaction has the exported parts of one attempt.
type multiTagTransaction struct {
	// parts are of different shards. That of the home is the first, unless it is missing.
	parts []*Transaction
	// result is that of the execution, or zero without one.
	result command.Result
	// checks is parallel to parts. The element of a shard that was not asked has no results.
	checks []*reapplier.Queue
	// isErasable is set if the promoted site has executed the transaction, and a part depends on a conflict.
	isErasable bool
	// exportedWrites has, by the index of its part, the writes that replaceExpiredSum has changed.
	exportedWrites map[int][]command.ExportedWrite
}

// addPart takes the better one of two exports of a part.
func (m *multiTagTransaction) addPart(part *Transaction) {
	if part.OriginalGeneration == 0 && part.GetID().Generation < part.Generation { // An earlier promotion has retained its prepare.
		part.Writes = slices.Clone(part.Writes)
		command.SetOriginalPosition(part.Writes, part.Part.VoteVersion)
	}
	index := slices.IndexFunc(m.parts, func(other *Transaction) bool { return other.Shard == part.Shard })
	switch {
	case index < 0 && part.Part.IsHome():
		m.parts = slices.Insert(m.parts, 0, part)
	case index < 0:
		m.parts = append(m.parts, part)
	case m.parts[index].withheldReason != "" || part.withheldReason == "" && (part.Part.IsWritten() || isUndone(m.parts[index])):
		part.WasResolution = part.WasResolution || m.parts[index].WasResolution
		m.parts[index] = part
	}
}

func isUndone(part *Transaction) bool { return part.Part.WriteStep == command.UndoneStep }

// mayHaveCommitted is false if the exports have only intents that the promotion has deleted.
func (m *multiTagTransaction) mayHaveCommitted() bool {
	return slices.ContainsFunc(m.parts, func(part *Transaction) bool { return !isUndone(part) })
}

func (m *multiTagTransaction) getID() ConflictID {
	return ConflictID{m.parts[0].Part.Home, m.parts[0].GetID()}
}

// getEpoch returns the commit epoch, or a lower bound.
func (m *multiTagTransaction) getEpoch() (epoch base.Epoch) {
	for _, part := range m.parts {
		epoch = max(epoch, cmp.Or(part.Part.CommitEpoch, part.Epoch))
	}
	return epoch
}

// findWithheldReason returns the reason why no run may execute m now, if any. One that only postpones it takes precedence.
func (m *multiTagTransaction) findWithheldReason() (reason Reason) {
	if len(m.parts) != m.parts[0].Part.PartCount || slices.ContainsFunc(m.parts, func(part *Transaction) bool { return part.isRetained }) {
		reason = ReasonPartsMissing
	}
	for _, part := range m.parts {
		if part.withheldReason.GetKind() == KindPostponed {
			return part.withheldReason
		}
		reason = cmp.Or(reason, part.withheldReason)
	}
	return reason
}

// makePartCommand returns the command with action for the part at index.
func (m *multiTagTransaction) makePartCommand(index int, action command.ReapplyAction) command.Reapplication {
	part := m.parts[index].Reapplication
	part.Action, part.Version, part.After, part.Previous, part.WithheldStatus = action, m.parts[index].getWriteVersion(), 0, 0, 0
	part.SetID(m.parts[0].GetID())
	if requests := m.parts[0].Requests; len(requests) > 0 { // An export of version.V5 has the fingerprint only at the home.
		part.Part.Fingerprint, part.ReceiptEpochs = requests[0].Fingerprint, requests[0].PastEpochs
	}
	return part
}

// replaceExpiredSum takes the first write of a key in the part at partIndex, which is an addition to a value that the promoted site has
// expired. The part then deletes that value, repeats the additions to it without their bounds, so that the change feed has them, and
// deletes their sum unless another write replaces it.
func (m *multiTagTransaction) replaceExpiredSum(partIndex, writeIndex int) {
	part := m.parts[partIndex]
	if m.exportedWrites == nil {
		m.exportedWrites = map[int][]command.ExportedWrite{}
	}
	if m.exportedWrites[partIndex] == nil {
		m.exportedWrites[partIndex] = part.Writes
	}
	writes := part.Writes
	if part.Writes = listWritesAfterExpiry(writes, writeIndex, true); !part.fitsOneCommand() {
		part.Writes = listWritesAfterExpiry(writes, writeIndex, false)
	}
}

// listWritesAfterExpiry returns the writes of replaceExpiredSum. Without keepsAdditions, they are no more than those of the argument.
func listWritesAfterExpiry(writes []command.ExportedWrite, firstIndex int, keepsAdditions bool) []command.ExportedWrite {
	key := writes[firstIndex].Key
	deletion := command.ExportedWrite{Write: command.Write{Key: key, Delete: true}, Version: writes[firstIndex].Version, HadTTL: true}
	deletion.OriginalPosition = writes[firstIndex].OriginalPosition
	replaced, isSumReplaced, sumEnd := append(slices.Clone(writes[:firstIndex]), deletion), false, 0
	for _, write := range writes[firstIndex:] {
		switch {
		case isSumReplaced || !bytes.Equal(write.Key, key):
			replaced = append(replaced, write)
		case write.Delta == nil:
			replaced, isSumReplaced = append(replaced, write), true
		case keepsAdditions:
			write.Delta, write.IsCommutative = &command.Addition{Amount: write.Delta.Amount, Min: math.MinInt64, Max: math.MaxInt64}, false
			replaced = append(replaced, write)
			sumEnd = len(replaced)
		}
	}
	if keepsAdditions && !isSumReplaced {
		return slices.Insert(replaced, sumEnd, deletion)
	}
	return replaced
}

// restoreExportedWrites undoes replaceExpiredSum, because a resolution must not delete a counter that a client has recreated. It
// returns conflict with an index of the restored writes.
func (m *multiTagTransaction) restoreExportedWrites(conflict multiTagConflict) multiTagConflict {
	for index, part := range m.parts {
		writes := m.exportedWrites[index]
		if writes == nil {
			continue
		}
		if index == conflict.partIndex {
			key := part.Writes[conflict.writeIndex].Key
			conflict.writeIndex = slices.IndexFunc(writes, func(write command.ExportedWrite) bool { return bytes.Equal(write.Key, key) })
		}
		part.Writes = writes
	}
	return conflict
}

// makeExecution returns the queue that executes m through its home.
func (m *multiTagTransaction) makeExecution() *reapplier.Queue {
	parts := make([]command.ReappliedPart, len(m.parts))
	for index := range parts {
		parts[index] = encodePart(m.parts[index].Shard, m.makePartCommand(index, command.ReapplyTransaction))
	}
	return reapplier.NewTransactionQueue(parts)
}

// encodePart gives the home's part a request ID that every attempt of the transaction locks.
func encodePart(shard base.ShardID, header command.Reapplication) command.ReappliedPart {
	data := command.MakeCommand(header.Writes)
	for index := range header.Writes {
		header.OriginalPosition = max(header.OriginalPosition, header.FindOriginalPosition(&header.Writes[index]))
	}
	if header.Writes = command.ListTTLMarks(header.Writes); header.IsResolution() {
		data.Conditions = nil
	}
	if len(header.Requests) > 0 {
		data.RequestID = header.Requests[0].RequestID
	} else if header.Part.IsHome() {
		data.RequestID = header.GetID().MakeRequestID()
	}
	return command.ReappliedPart{Shard: shard, Data: command.AppendCommand(nil, &data), Header: command.AppendReapplication(nil, &header)}
}

// makeListing returns the command.ReapplyListParts for the parts of m that are absent, and the conflict of the write at
// writeIndex in the part at partIndex.
func (m *multiTagTransaction) makeListing(status command.Status, partIndex, writeIndex int) command.Reapplication {
	listing := command.Reapplication{Action: command.ReapplyListParts, WithheldStatus: status, IsRepair: m.isErasable}
	listing.Generation, listing.IsCommand, listing.Epoch, listing.Part.PartCount = m.parts[0].Generation, true, m.getEpoch(), len(m.parts)
	listing.SetID(m.parts[0].GetID())
	listing.WasResolution = m.parts[0].WasResolution
	for index, part := range m.parts {
		if index == partIndex {
			listing.FirstWriteIndex = len(listing.Writes) + writeIndex
		}
		if listing.Version = max(listing.Version, part.Version); m.needsListing(index) {
			listing.Writes, listing.Requests = append(listing.Writes, part.Writes...), append(listing.Requests, part.Requests...)
		}
		if len(part.Writes) == 0 && !part.Part.IsHome() {
			listing.EmptyPartShards = append(listing.EmptyPartShards, part.Shard)
		}
	}
	return listing
}

// makeConfirmation returns the command that closes a conflict which an earlier run has listed for the present parts of m.
func (m *multiTagTransaction) makeConfirmation() *reapplier.Queue {
	listing := m.makeListing(command.StatusPartRecovered, 0, 0)
	listing.Writes, listing.Requests, listing.IsTentative = nil, nil, m.findWithheldReason() != ""
	for _, part := range m.parts {
		listing.Writes = append(listing.Writes, omitValues(part.Writes)...)
	}
	return newCommandQueue(m.getID().Shard, &listing)
}

// getCheck returns the result of the command.ReapplyCheckPart at index, or the zero value.
func (m *multiTagTransaction) getCheck(index int) command.Result {
	if len(m.checks[index].Results) == 0 {
		return command.Result{}
	}
	return m.checks[index].Results[0]
}

// isPresent reports whether the promoted shard has the part at index without this export.
func (m *multiTagTransaction) isPresent(index int) bool {
	status := m.getCheck(index).Status
	return m.parts[index].isRetained || status == command.StatusPartRecovered || status == command.StatusRecoveredDependent
}

// needsListing reports whether a resolution may have to write the part at index.
func (m *multiTagTransaction) needsListing(index int) bool {
	return m.isErasable || !m.isPresent(index)
}

// isRecovered reports whether retained entries have performed all writes of m, and the home has not closed it as a retry.
func (m *multiTagTransaction) isRecovered() bool {
	return m.hasNoAbsentWrite() && m.getCheck(0).Status != command.StatusApplied && m.getCheck(0).Status != command.StatusDiscarded &&
		(!m.isPresent(0) || !m.getCheck(0).Replayed)
}

// canAskHome reports whether the exports have a part of the home that the promotion has not retained.
func (m *multiTagTransaction) canAskHome() bool {
	return m.parts[0].Part.IsHome() && !m.parts[0].isRetained
}

// isRetried reports whether the home knows of an execution that may be a client's retry.
func (m *multiTagTransaction) isRetried() bool {
	return m.canAskHome() && (m.getCheck(0).Status == command.StatusRetried || m.getCheck(0).Status == command.StatusRetriedDependent)
}

// isWhollyPresent reports whether the home knows of an execution of m, or else each shard with absent writes of a retry.
func (m *multiTagTransaction) isWhollyPresent() bool {
	if m.canAskHome() {
		return m.getCheck(0).Status == command.StatusApplied || m.isRetried()
	}
	isRetried := false
	for index, part := range m.parts {
		if m.getCheck(index).Status == command.StatusRetried {
			isRetried = true
		} else if !m.isPresent(index) && part.CountWrites() > 0 {
			return false
		}
	}
	return isRetried
}

// isListedAsDependent reports whether an earlier run has listed m with command.StatusDependent.
func (m *multiTagTransaction) isListedAsDependent() bool {
	return m.getCheck(0).Replayed && m.getCheck(0).Status == command.StatusDependent
}

func (m *multiTagTransaction) countPresentParts() (count int) {
	for index := range m.parts {
		if m.isPresent(index) {
			count++
		}
	}
	return count
}

// hasNoAbsentWrite reports whether the exports have nothing to put back. A part without writes leaves no receipt.
func (m *multiTagTransaction) hasNoAbsentWrite() bool {
	for index, part := range m.parts {
		if !m.isPresent(index) && part.CountWrites() > 0 {
			return false
		}
	}
	return m.countPresentParts() > 0 || !m.parts[0].Part.IsHome()
}

// hasUnknownPart reports whether a shard cannot tell if it has executed its part.
func (m *multiTagTransaction) hasUnknownPart() bool {
	for index := range m.parts {
		if check := m.getCheck(index); check.Status == command.StatusPresenceUnknown && !check.Replayed {
			return true
		}
	}
	return false
}

func newCommandQueue(shard base.ShardID, next *command.Reapplication) *reapplier.Queue {
	return &reapplier.Queue{Shard: shard, Commands: [][]byte{command.AppendReapplication(nil, next)}}
}
