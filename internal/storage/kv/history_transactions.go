package kv

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The keys of a command do not tell which writes were additions, so from version.V5 on the history records such a transaction
// in its exported form. It can then be exported by itself, with its deltas, when no log entry is left. That also needs the
// values that were replaced within the epoch, so an epoch keeps those from its first recorded transaction on.

// maxRecordedValueSize covers every counter. A record omits a longer value, and an export finds it by its key and version.
const maxRecordedValueSize = 20

// epochSummary describes the changes of an epoch that this process has started. It is not stored, and the zero value is always valid.
type epochSummary struct {
	epoch          base.Epoch
	hasTransaction bool
	// lastUnrecordedVersion is the highest of a write that belongs to no recorded transaction.
	lastUnrecordedVersion base.Version
}

// needsIntermediateValue reports whether an export may need a value with size and version that epoch has written and replaces.
func (s *epochSummary) needsIntermediateValue(epoch base.Epoch, version base.Version, size int) bool {
	isInRecord := version > s.lastUnrecordedVersion && size > 0 && size <= maxRecordedValueSize
	return s.epoch != epoch || s.hasTransaction && !isInRecord
}

// recordsTransactions reports whether recordTransaction adds to the history.
func (b *Batch) recordsTransactions(handle *shardHandle) bool {
	return b.store.hasVersion5.Load() && b.needsHistory(handle)
}

// recordTransaction calls performWrites, and records transaction, which describes them and has the version of the entry.
// transaction is nil if the changed keys suffice. It changes transaction.Writes.
func (b *Batch) recordTransaction(handle *shardHandle, transaction *command.Reapplication, performWrites func() error) error {
	if transaction == nil || !b.recordsTransactions(handle) {
		return performWrites()
	}
	if err := handle.performRecordedWrites(performWrites); err != nil {
		return err
	}
	for index := range transaction.Writes {
		if write := &transaction.Writes[index]; len(write.Value) > maxRecordedValueSize {
			write.Value = nil
		}
	}
	b.value = command.AppendStoredReapplication(b.value[:0], transaction)
	handle.recordChange(change{epoch: b.epoch, key: b.value, kind: changeTransaction})
	return nil
}

// recordParts follows an entry that has written parts of multi-tag transactions. Each has a commit record.
func (b *Batch) recordParts(handle *shardHandle) {
	if b.needsHistory(handle) {
		b.value = codec.AppendUvarint(b.value[:0], b.entry.Index)
		handle.recordChange(change{epoch: b.epoch, key: b.value, kind: changeParts})
	}
}

func (r *shardRecord) performRecordedWrites(performWrites func() error) error {
	r.summary.hasTransaction, r.isRecordingTransaction = true, true
	err := performWrites()
	r.isRecordingTransaction, r.listed = false, listedCommand{}
	return err
}

// describeCommand returns the argument of recordTransaction for b.command. It must precede evaluateAdditions, and
// completeCommand must follow that.
func (b *Batch) describeCommand(handle *shardHandle, version base.Version) *command.Reapplication {
	if b.command.CountAdditions() == 0 || !b.recordsTransactions(handle) {
		return nil
	}
	transaction := &command.Reapplication{Version: version, Writes: b.command.ListExportedWrites(version)}
	transaction.IsCommand = true
	return transaction
}

// completeCommand adds the outcome of b.command to a result of describeCommand.
func (b *Batch) completeCommand(handle *shardHandle, transaction *command.Reapplication, result command.Result) {
	if transaction == nil {
		return
	}
	command.SetSums(transaction.Writes, result.Counters)
	for index, expiry := range b.expiries {
		write := &transaction.Writes[index]
		write.Expiry = handle.clock.expiry.describeExpiry(expiry)
		write.IsCommutative = write.IsCommutative && !write.Expiry.IsSet() // A sum inherits the ttl of its counter.
	}
	if len(b.command.RequestID) > 0 {
		transaction.Requests = []command.RequestRecord{{RequestID: b.command.RequestID, Fingerprint: command.ComputeFingerprint(b.entry.Data), Result: result}}
	}
}

// describeReapplication returns the argument of recordTransaction for the installed part. A job, a restore and a revert have no delta.
func (b *Batch) describeReapplication(installed *command.Reapplication) *command.Reapplication {
	if header := b.command.Reapplication; header != nil && header.Legacy == nil && !installed.HasRewindRequest() {
		transaction := &command.Reapplication{
			Version: base.ComputeVersion(b.entry.Term, b.entry.Index), Writes: slices.Clone(installed.Writes), Requests: installed.Requests,
		}
		transaction.SetID(header.GetID())
		transaction.IsCommand, transaction.IsUnconditional = header.IsCommand, header.IsUnconditional
		return transaction
	}
	return nil
}

// keepIntermediateValue takes the record of userKey that b.epoch has written with version, and now replaces.
func (b *Batch) keepIntermediateValue(handle *shardHandle, userKey []byte, version base.Version, stored engine.Record) {
	inline, _ := schema.DecodeValue(nil, stored.GetHead()) // The caller has decoded the header. A long value has no inline body.
	if b.store.hasVersion5.Load() && handle.summary.needsIntermediateValue(b.epoch, version, len(inline.Body)) {
		b.key = schema.AppendIntermediateKey(b.key[:0], handle.Shard, handle.keyspace, userKey, version, b.epoch)
		b.writes.SetRecord(b.key, stored)
	}
}

// locateWrittenValue returns the value that the epoch before p.epoch gave userKey with version. It returns the zero value if
// that write was a delete, or if the history lacks it. With readsBody the result has the body.
func (p pastReader) locateWrittenValue(userKey []byte, version base.Version, readsBody bool) (valueLocation, error) {
	last, err := p.findValue(userKey, readsBody)
	if err != nil || last.Version == version {
		return last, err
	}
	key := schema.AppendIntermediateKey(nil, p.record.Shard, p.record.keyspace, userKey, version, p.epoch-1)
	if !readsBody {
		record, err := p.reader.GetRecord(key, nil)
		if err != nil {
			return valueLocation{}, err
		}
		return makeValueLocation(key, record)
	}
	stored, isFound, err := p.reader.Get(key, nil)
	if err != nil || !isFound {
		return valueLocation{}, err
	}
	value, err := schema.DecodeValue(key, stored)
	return valueLocation{Value: value, size: len(value.Body)}, err
}

// findValue is getValue with readsBody, and otherwise locateValue.
func (p pastReader) findValue(userKey []byte, readsBody bool) (valueLocation, error) {
	if !readsBody {
		return p.locateValue(userKey)
	}
	value, err := p.getValue(userKey)
	return valueLocation{Value: value, size: len(value.Body)}, err
}
