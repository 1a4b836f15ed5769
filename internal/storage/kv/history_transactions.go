package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The changed keys do not tell which writes were additions, nor what a command wrote first to a key that it wrote twice. So the
// history records a transaction, unless it has a singleWriteKind: in its exported form, or as a plain command. Under version.V5 it
// records only those with an addition. An export also needs the values that were replaced within the epoch, so an epoch keeps
// those from its first recorded transaction on.

// maxRecordedValueSize covers every counter. A record omits a longer value, and an export finds it by its key and version.
const maxRecordedValueSize = 20

// singleWriteKind is the condition of a client's command that is one put or delete, with no condition on another key. With the
// changed key it describes that command completely. It is zero for any other command, and below version.V6.
type singleWriteKind uint8

const (
	singleWriteUnconditional singleWriteKind = iota + 1
	singleWriteIfAbsent
	singleWriteIfVersion
)

// classifySingleWrite must precede evaluateAdditions.
func (b *Batch) classifySingleWrite() singleWriteKind {
	switch c := &b.command; {
	case len(c.Writes) != 1 || c.Writes[0].Add != nil || !b.store.hasVersion6.Load() || command.IsRewindRequestID(c.RequestID):
		return 0
	case len(c.Conditions) == 0:
		return singleWriteUnconditional
	case len(c.Conditions) > 1 || !bytes.Equal(c.Conditions[0].Key, c.Writes[0].Key):
		return 0
	case c.Conditions[0].Version == 0:
		return singleWriteIfAbsent
	default:
		return singleWriteIfVersion
	}
}

// epochSummary describes the changes of an epoch that this process has started. It is not stored, and the zero value is always valid.
type epochSummary struct {
	epoch          base.Epoch
	hasTransaction bool
	// lastUnrecordedVersion is the highest of a write that belongs to no recorded transaction, or that replaces a put of its own. The
	// intermediate value of such a key and version must be the last one, which a leader with a history of version.V5 may refer to.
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
	b.addTransactionChange(handle, transaction)
	return nil
}

func (b *Batch) addTransactionChange(handle *shardHandle, transaction *command.Reapplication) {
	omitStoredValues(transaction.Writes, b.store.hasVersion6.Load())
	b.value = command.AppendStoredReapplication(b.value[:0], transaction)
	handle.recordChange(change{epoch: b.epoch, key: b.value, kind: changeTransaction})
}

// omitStoredValues gives writes the form of a record. A key and a version identify only the last write of a transaction to that key, so
// the earlier ones keep their values.
func omitStoredValues(writes []command.ExportedWrite, hasVersion6 bool) {
	if hasVersion6 && slices.ContainsFunc(writes, isOmittedPut) {
		command.MarkOverwrittenPuts(writes)
	}
	for index := range writes {
		write := &writes[index]
		if isOmittedPut(*write) && !write.IsOverwritten {
			write.Value = nil
		}
		if !hasVersion6 {
			write.ExpiryOrigin = command.ExpiryOriginUnknown
		}
	}
}

func isOmittedPut(write command.ExportedWrite) bool {
	return !write.IsCondition && !write.Delete && (len(write.Value) == 0 || len(write.Value) > maxRecordedValueSize)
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

// describeCommand returns the argument of recordTransaction for b.command, which is nil without an addition. It must precede
// evaluateAdditions, and completeCommand must follow that.
func (b *Batch) describeCommand(handle *shardHandle, version base.Version) *command.Reapplication {
	if !b.recordsTransactions(handle) || b.command.CountAdditions() == 0 {
		return nil
	}
	return exportCommand(&b.command, version)
}

// exportCommand omits the outcome of c, and its request ID.
func exportCommand(c *command.Command, version base.Version) *command.Reapplication {
	transaction := &command.Reapplication{Version: version, Writes: c.ListExportedWrites(version)}
	transaction.IsCommand, transaction.IsUnconditional = true, len(c.Conditions) == 0 && c.CountAdditions() == 0
	return transaction
}

// completeCommand adds the outcome of b.command to a result of describeCommand.
func (b *Batch) completeCommand(handle *shardHandle, transaction *command.Reapplication, result command.Result) {
	if transaction == nil {
		return
	}
	command.SetSums(transaction.Writes, result.Counters)
	command.SetStoredExpiries(transaction.Writes, b.describeStoredExpiries(handle))
	if len(b.command.RequestID) > 0 {
		transaction.Requests = []command.RequestRecord{{RequestID: b.command.RequestID, Fingerprint: command.ComputeFingerprint(b.entry.Data), Result: result}}
	}
}

// describeStoredExpiries returns the Effect.Expiries of the entry that is being applied.
func (b *Batch) describeStoredExpiries(handle *shardHandle) (expiries []command.Expiry) {
	if b.hasStoredExpiry() {
		for _, expiry := range b.expiries {
			expiries = append(expiries, handle.clock.expiry.describeExpiry(expiry))
		}
	}
	return expiries
}

func (b *Batch) hasStoredExpiry() bool {
	return slices.ContainsFunc(b.expiries, func(expiry schema.Expiry) bool { return expiry.Deadline != 0 })
}

// describeReapplication returns the argument of recordTransaction for the installed part. The changed keys would not tell which request IDs
// belong to its writes, nor separate two reverts of one epoch. The records of all parts of a job have the version of its commit.
// Under version.V5 a job, a restore and a revert have no record.
func (b *Batch) describeReapplication(installed *command.Reapplication, installation reapply.Installation) *command.Reapplication {
	header, version := installation.Header, installation.Version
	if header == nil {
		header, version = b.command.Reapplication, base.ComputeVersion(b.entry.Term, b.entry.Index)
		if header == nil || header.Legacy != nil || installed.HasRewindRequest() {
			return nil
		}
	}
	transaction := &command.Reapplication{Version: version, Writes: slices.Clone(installed.Writes), Requests: installed.Requests}
	transaction.SetOrigin(header)
	transaction.IsCommand, transaction.IsUnconditional = header.IsCommand, header.IsUnconditional
	return transaction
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
		location, err := makeValueLocation(key, record)
		location.isIntermediate = record.Exists()
		return location, err
	}
	stored, isFound, err := p.reader.Get(key, nil)
	if err != nil || !isFound {
		return valueLocation{}, err
	}
	value, err := schema.DecodeValue(key, stored)
	return valueLocation{Value: value, size: len(value.Body), isIntermediate: true}, err
}

// findValue is getValue with readsBody, and otherwise locateValue.
func (p pastReader) findValue(userKey []byte, readsBody bool) (valueLocation, error) {
	if !readsBody {
		return p.locateValue(userKey)
	}
	value, err := p.getValue(userKey)
	return valueLocation{Value: value, size: len(value.Body)}, err
}
