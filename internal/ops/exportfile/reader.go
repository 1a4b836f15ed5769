package exportfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// maxLineSize holds the largest key and value with each byte escaped as six.
const maxLineSize = 7 * command.MaxValueSize

// maxPreallocatedWriteCount bounds the memory that an invalid line_count reserves.
const maxPreallocatedWriteCount = 16

// versionLimit exceeds every version that a shard can issue.
const versionLimit base.Version = 1 << 63

// reader parses the transactions in a part of an export for index.
type reader struct {
	index   *Index
	input   *io.SectionReader
	decoder *lineDecoder
	// lineCount and size describe the input that has been parsed.
	lineCount int
	size      int64
}

func newReader(index *Index, file io.ReaderAt, offset, size int64) *reader {
	input := io.NewSectionReader(file, offset, size)
	return &reader{index: index, input: input, decoder: newLineDecoder(input, len(index.runsByShard))}
}

// readTransaction returns nil at the end of the input. It fails if a line is invalid or missing.
func (r *reader) readTransaction() (*reconcile.Transaction, error) {
	transaction, err := r.parseLines()
	if err != nil {
		return nil, fmt.Errorf("line %d: %w", r.lineCount, err)
	}
	return transaction, nil
}

func (r *reader) parseLines() (*reconcile.Transaction, error) {
	offset := r.size
	next, err := r.readLine()
	if next == nil {
		return nil, err
	}
	transaction, size := next.makeTransaction(), 0
	if next.contents.hasWrite {
		transaction.Writes = make([]command.ExportedWrite, 0, min(next.LineCount, maxPreallocatedWriteCount))
	}
	for missingCount := next.LineCount - 1; ; missingCount = cmp.Or(missingCount, next.LineCount) - 1 {
		if err := next.contents.appendTo(&transaction.Reapplication); err != nil {
			return nil, err
		}
		if next.Key.Text != nil || next.Key.Binary != nil {
			transaction.WriteCount++
		}
		if size += next.estimateSize(); size > maxResidentSize {
			transaction.ReplaceContents(r.iteratePieces(offset, r.size-offset))
		}
		if missingCount == 0 && !next.Continued {
			if transaction.Part.IsSet() && (len(transaction.Writes) > command.MaxExportedWriteCount || len(transaction.Requests) > 1) {
				return nil, fmt.Errorf("transaction=%d of shard=%d is a part, expected at most %d keys and one request ID",
					transaction.Version, transaction.Shard, command.MaxExportedWriteCount)
			}
			return transaction, nil
		}
		if next, err = r.readLine(); err != nil {
			return nil, err
		}
		if next == nil || next.Shard != transaction.Shard || next.Transaction != transaction.Version || next.Part != makePart(transaction.Part) {
			return nil, fmt.Errorf("transaction=%d of shard=%d lacks at least %d lines",
				transaction.Version, transaction.Shard, max(missingCount, 1))
		}
	}
}

// iteratePieces reads size bytes of validated lines from offset again, and yields a piece for each line.
func (r *reader) iteratePieces(offset, size int64) reconcile.PieceSequence {
	return func(yield func(*command.Reapplication, error) bool) {
		for section := newReader(r.index, r.input, offset, size); section.size < size; {
			var piece command.Reapplication
			next, err := section.readLine()
			if next == nil {
				err = fmt.Errorf("read a validated export again: %w", cmp.Or(err, io.ErrUnexpectedEOF))
			} else {
				err = next.contents.appendTo(&piece)
			}
			if !yield(&piece, err) || err != nil {
				return
			}
		}
	}
}

// readLine returns nil at the end of the input, and with an error.
func (r *reader) readLine() (*decodedLine, error) {
	r.lineCount++
	next, size, err := r.decoder.decodeNext()
	if r.size += int64(size); next == nil {
		return nil, err
	}
	if err := r.checkLine(&next.line); err != nil {
		return nil, err
	}
	return next, nil
}

func (r *reader) checkLine(l *line) error {
	if err := r.index.checkOrigin(l.Origin); err != nil {
		return err
	}
	switch shardCount := len(r.index.runsByShard); {
	case int(l.Shard) >= shardCount:
		return fmt.Errorf("shard=%d, expected below %d", l.Shard, shardCount)
	case l.Version == 0 || l.Version > l.Transaction || l.Transaction >= versionLimit:
		return fmt.Errorf("version=%d and transaction=%d, expected 0 < version <= transaction < %d",
			l.Version, l.Transaction, versionLimit)
	case l.SumAfter > l.Version:
		return fmt.Errorf("sum_after=%d, expected at most version=%d", l.SumAfter, l.Version)
	case l.Previous >= l.Transaction:
		return fmt.Errorf("previous=%d, expected below transaction=%d", l.Previous, l.Transaction)
	case l.Epoch >= base.MaxEpoch:
		return fmt.Errorf("epoch=%d, expected below %d", l.Epoch, base.MaxEpoch)
	case l.OriginalGeneration >= l.Generation:
		return fmt.Errorf("original_generation=%d, expected below generation=%d", l.OriginalGeneration, l.Generation)
	case l.Add == nil && (l.Commutative || l.Min != nil || l.Max != nil), l.Add != nil && l.Delete:
		return errors.New("min, max and commutative need add, which excludes delete")
	case l.ExpiryOf != "" && (l.Add == nil || l.Part != part{} || !slices.Contains(expiryOriginNames, l.ExpiryOf)):
		return fmt.Errorf("expiry_of=%.16q, expected command or counter, with add and without part", l.ExpiryOf)
	case l.Rejected && (l.Key.Text != nil || l.Key.Binary != nil):
		return errors.New("rejected=true, expected no key")
	case (l.Discard != nil) != (l.Rejected && l.OriginalGeneration != 0):
		return errors.New("discard needs rejected and original_generation, and those need discard")
	case l.Discard != nil && max(len(l.Discard.Actor), len(l.Discard.Reason)) > command.MaxResolutionTextSize:
		return fmt.Errorf("discard has an actor or a reason of over %d bytes", command.MaxResolutionTextSize)
	case l.Part != part{} && (l.Part.Term == 0 || int(l.Part.Home) >= shardCount || (l.Part.ShardCount > 0) != (l.Part.Home == l.Shard)):
		return fmt.Errorf("part=%+v, expected a term, a home below %d, and a shard_count exactly at the home", l.Part, shardCount)
	case min(l.Part.ShardCount, l.Part.VoteStep, l.Part.WriteStep) < 0 || l.Part.CommitEpoch >= base.MaxEpoch || l.Part.Term != 0 && (!l.Command || l.Rejected || l.Merged):
		return fmt.Errorf("part=%+v, expected a command with a valid epoch and no negative number", l.Part)
	case l.OriginalSequence != 0 && l.Part.Term == 0 && !l.Rejected:
		return errors.New("original_sequence needs part or discard")
	case l.Resolved && (l.OriginalGeneration == 0 || l.Rejected):
		return errors.New("resolved needs original_generation, and excludes rejected")
	case l.LineCount < 1:
		return fmt.Errorf("line_count=%d, expected at least 1", l.LineCount)
	default:
		return nil
	}
}

// makeTransaction returns the transaction of l without its writes and request IDs.
func (l *line) makeTransaction() *reconcile.Transaction {
	// Cluster version 2 exported the keys of a shard without a log in this form, and omitted the deletes.
	lacksDeletes := l.Committed && l.Time.IsZero() && !l.Merged && !l.LacksRejections
	header := command.Reapplication{
		Version: l.Transaction, After: l.After, Previous: l.Previous,
		ReapplicationRules: command.ReapplicationRules{
			Generation: l.Generation, IsUnconditional: l.Unconditional, IsMerged: l.Merged, ComparedAt: l.ComparedAt,
			FirstDiverged: l.FirstDiverged, LastDiverged: l.LastDiverged, Epoch: l.Epoch, IsCommand: l.Command, IsRejection: l.Rejected,
			OriginalGeneration: l.OriginalGeneration, OriginalVersion: l.OriginalTransaction, LacksRejections: l.LacksRejections,
			OriginalSequence: l.OriginalSequence, Part: l.Part.convertToExportedPart(), WasResolution: l.Resolved,
		},
	}
	if l.Discard != nil {
		header.Resolution = command.Resolution{Actor: l.Discard.Actor, Reason: l.Discard.Reason, UnixMilli: max(l.Discard.Time.UnixMilli(), 0)}
	}
	return &reconcile.Transaction{
		Shard: l.Shard, Reapplication: header, IsUnproven: l.Unproven || lacksDeletes, FollowsRestore: l.FollowsRestore, ResumedAt: l.ResumedAt,
		LacksConditions: !l.ListsConditions && !l.Unconditional, IsRemoved: !l.Committed && l.Time.IsZero() && l.Part.WriteStep != command.UnwrittenStep,
	}
}

// lineContents is what a line adds to its transaction, unless err is set.
type lineContents struct {
	write    command.ExportedWrite
	hasWrite bool
	// condition and request may be nil.
	condition *command.ExportedWrite
	request   *command.RequestRecord
	err       error
}

func (c *lineContents) appendTo(transaction *command.Reapplication) error {
	if c.hasWrite {
		transaction.Writes = append(transaction.Writes, c.write)
	}
	if c.condition != nil {
		transaction.Writes = append(transaction.Writes, *c.condition)
	}
	if c.request == nil {
		return c.err
	}
	if count := len(transaction.Requests); count > 0 && isSameExecution(&transaction.Requests[count-1], c.request) {
		transaction.Requests = transaction.Requests[:count-1] // Each write of a client's transaction repeats its ID.
	}
	transaction.Requests = append(transaction.Requests, *c.request)
	return c.err
}

// isSameExecution is false for two executions of one request ID, which a merged transaction has around a revert.
func isSameExecution(a, b *command.RequestRecord) bool {
	return bytes.Equal(a.RequestID, b.RequestID) && a.Result.Version == b.Result.Version && a.PastEpochs == b.PastEpochs
}

// decodeContents depends on no other line, and accepts one that checkLine would refuse.
func (l *line) decodeContents(shardCount int) (contents lineContents) {
	writeError, conditionError, requestError := l.decodeWrite(&contents, shardCount), l.decodeCondition(&contents, shardCount), l.decodeRequest(&contents)
	contents.err = errors.Join(writeError, conditionError, requestError)
	return contents
}

func (l *line) decodeCondition(contents *lineContents, shardCount int) error {
	if l.ConditionKey == nil && l.BinaryConditionKey == nil {
		return nil
	}
	key, err := jsonapi.DecodeBytes("condition_key", l.ConditionKey, l.BinaryConditionKey)
	condition := command.ExportedWrite{Write: command.Write{Key: key}, Version: l.Version, IsUpdate: l.Update, IsCondition: true, IsAbsent: l.Absent}
	contents.condition = &condition
	return cmp.Or(err, command.ValidateExportedWrite(&condition, l.Shard, shardCount))
}

func (l *line) decodeWrite(contents *lineContents, shardCount int) (err error) {
	hasValue := l.Value.Text != nil || l.Value.Binary != nil
	if l.Key.Text == nil && l.Key.Binary == nil && !hasValue && !l.Delete {
		return nil
	}
	write := command.ExportedWrite{Write: command.Write{Delete: l.Delete}, Version: l.Version, IsUpdate: l.Update, IsValueUnknown: l.ValueUnknown}
	write.Expiry = command.Expiry{TTL: l.TTL, ExpiresAt: command.MakeExpiry(0, l.ExpiresAt).ExpiresAt}
	write.Key, err = jsonapi.DecodeBytes("key", l.Key.Text, l.Key.Binary)
	write.SumOrigin, write.OriginalPosition = command.SumOrigin{Version: l.SumAfter, WasAbsent: l.SumOfAbsentKey}, l.OriginalPosition
	if l.Add != nil {
		write.Delta = &command.Addition{Amount: *l.Add, Min: *cmp.Or(l.Min, new(int64(math.MinInt64))), Max: *cmp.Or(l.Max, new(int64(math.MaxInt64)))}
		write.IsCommutative, write.HadTTL = l.Commutative, l.HadTTL
		write.ExpiryOrigin = command.ExpiryOrigin(max(slices.Index(expiryOriginNames, l.ExpiryOf), 0))
	}
	hasUnknownSum := (l.Unproven || l.Part.Term != 0) && l.Add != nil
	if err == nil && (hasValue || !l.Delete && !hasUnknownSum) {
		write.Value, err = jsonapi.DecodeBytes("value", l.Value.Text, l.Value.Binary)
	}
	contents.write, contents.hasWrite = write, true
	return cmp.Or(err, command.ValidateExportedWrite(&write, l.Shard, shardCount))
}

func (l *line) decodeRequest(contents *lineContents) error {
	if l.RequestID == nil && l.BinaryRequestID == nil {
		return nil
	}
	requestID, err := jsonapi.DecodeBytes("request_id", l.RequestID, l.BinaryRequestID)
	if err == nil && (len(requestID) == 0 || len(requestID) > command.MaxRequestIDSize) {
		err = fmt.Errorf("request ID size=%d, expected 1 to %d", len(requestID), command.MaxRequestIDSize)
	}
	pastEpochs, epochsError := command.ParsePastEpochs(l.PastEpochs)
	contents.request = &command.RequestRecord{
		RequestID: requestID, Fingerprint: l.Fingerprint, PastEpochs: pastEpochs,
		Result: command.Result{Status: command.StatusApplied, Version: l.Version, Counters: command.MakeCounters(l.Counters...)},
	}
	return cmp.Or(err, epochsError, command.CheckLimit("counter count", len(l.Counters), command.MaxAdditionCount))
}
