package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/removal"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// extensions are the replicated fields of a shard that exist from version.V5 on. Its record and the header of its image
// hold them, so damage cannot remove them separately. Copies share the fields, which must therefore be immutable.
type extensions struct {
	jobs *staging.Table
	// salvageIndex is that of the last replicamerge.Plan that was executed, or zero.
	salvageIndex base.LogIndex
	// reapplyState is nil until a promotion or a command.Reapplication.
	reapplyState *reapply.State
	removals     removal.State
	// transactionSummary describes the records of schema.NamespaceTransaction.
	transactionSummary transaction.Summary
	// pins is empty until a promotion of version.V6.
	pins requestPins
}

// Each field that is set is encoded after its tag, so the zero value has no bytes. The encoding precedes that of
// HistoryBounds, which cannot start with one of these tags.
const (
	jobsTag = 3*uint64(base.MaxEpoch) + iota
	salvageIndexTag
	reapplyStateTag
	transactionSummaryTag
	requestPinsTag
)

func (e *extensions) appendExtensions(buffer []byte) []byte {
	if e.jobs != nil {
		buffer = e.jobs.AppendTo(codec.AppendUvarint(buffer, jobsTag))
	}
	if e.salvageIndex != 0 {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, salvageIndexTag), e.salvageIndex)
	}
	if e.reapplyState != nil {
		buffer = e.reapplyState.AppendTo(codec.AppendUvarint(buffer, reapplyStateTag))
	}
	if e.transactionSummary.IsUsed {
		buffer = e.transactionSummary.AppendTo(codec.AppendUvarint(buffer, transactionSummaryTag))
	}
	if len(e.pins) > 0 {
		buffer = e.pins.appendTo(codec.AppendUvarint(buffer, requestPinsTag))
	}
	return e.removals.AppendTo(buffer)
}

func readExtensions(reader *codec.Reader) (e extensions) {
	if skipTag(reader, jobsTag) {
		e.jobs = staging.ReadTable(reader)
	}
	if skipTag(reader, salvageIndexTag) {
		e.salvageIndex = base.LogIndex(reader.ReadUvarint())
	}
	if skipTag(reader, reapplyStateTag) {
		e.reapplyState = new(reapply.ReadState(reader))
	}
	if skipTag(reader, transactionSummaryTag) {
		e.transactionSummary = transaction.ReadSummary(reader)
	}
	if skipTag(reader, requestPinsTag) {
		e.pins = readRequestPins(reader)
	}
	e.removals = removal.ReadState(reader)
	return e
}

// skipTag reads the next varint if that is tag.
func skipTag(reader *codec.Reader, tag uint64) (isSkipped bool) {
	if lookahead := *reader; lookahead.ReadUvarint() == tag {
		*reader, isSkipped = lookahead, true
	}
	return isSkipped
}
