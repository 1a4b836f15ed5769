package exportfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// maxLineSize holds the largest key and value with each byte escaped as six.
const maxLineSize = 7 * command.MaxValueSize

// reader parses the transactions in a part of an export of origin, for a cluster with shardCount shards.
type reader struct {
	origin     Origin
	shardCount int
	scanner    *bufio.Scanner
	// lineCount and size describe the input that has been parsed.
	lineCount int
	size      int64
}

func newReader(input io.Reader, origin Origin, shardCount int) *reader {
	r := &reader{origin: origin, shardCount: shardCount, scanner: bufio.NewScanner(input)}
	r.scanner.Buffer(nil, maxLineSize)
	r.scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		size, token, err := bufio.ScanLines(data, isAtEnd)
		r.size += int64(size)
		return size, token, err
	})
	return r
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
	next, err := r.readLine()
	if next == nil {
		return nil, err
	}
	transaction := &reconcile.Transaction{Shard: next.Shard, Reapplication: command.Reapplication{Version: next.Transaction}}
	for missingCount := next.LineCount - 1; ; missingCount-- {
		if err := errors.Join(next.addWrite(transaction, r.shardCount), next.addRequest(transaction)); err != nil {
			return nil, err
		}
		if missingCount == 0 {
			return transaction, nil
		}
		if next, err = r.readLine(); err != nil {
			return nil, err
		}
		if next == nil || next.Shard != transaction.Shard || next.Transaction != transaction.Version {
			return nil, fmt.Errorf("transaction=%d of shard=%d lacks %d lines", transaction.Version, transaction.Shard, missingCount)
		}
	}
}

// readLine returns nil at the end of the input, and with an error.
func (r *reader) readLine() (*line, error) {
	r.lineCount++
	if !r.scanner.Scan() {
		return nil, r.scanner.Err()
	}
	next := &line{}
	if err := json.Unmarshal(r.scanner.Bytes(), next, json.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	if err := r.checkLine(next); err != nil {
		return nil, err
	}
	return next, nil
}

func (r *reader) checkLine(l *line) error {
	switch versionLimit := failover.ComputeFirstVersion(r.origin.Generation + 1); {
	case l.Origin != r.origin:
		return fmt.Errorf("cluster_id=%.32q and generation=%d, expected %q and %d, which the last promotion ended",
			l.ClusterID, l.Generation, r.origin.ClusterID, r.origin.Generation)
	case int(l.Shard) >= r.shardCount:
		return fmt.Errorf("shard=%d, expected below %d", l.Shard, r.shardCount)
	case l.Version == 0 || l.Version > l.Transaction || l.Transaction >= versionLimit:
		return fmt.Errorf("version=%d and transaction=%d, expected 0 < version <= transaction < %d",
			l.Version, l.Transaction, versionLimit)
	case l.LineCount < 1:
		return fmt.Errorf("line_count=%d, expected at least 1", l.LineCount)
	default:
		return nil
	}
}

func (l *line) addWrite(transaction *reconcile.Transaction, shardCount int) (err error) {
	hasValue := l.Value.Text != nil || l.Value.Binary != nil
	if l.Key.Text == nil && l.Key.Binary == nil && !hasValue && !l.Delete {
		return nil
	}
	write := command.ExportedWrite{Write: command.Write{Delete: l.Delete}, Version: l.Version}
	write.Key, err = jsonapi.DecodeBytes("key", l.Key.Text, l.Key.Binary)
	if err == nil && (hasValue || !l.Delete) {
		write.Value, err = jsonapi.DecodeBytes("value", l.Value.Text, l.Value.Binary)
	}
	transaction.Writes = append(transaction.Writes, write)
	return cmp.Or(err, command.ValidateExportedWrite(&write, l.Shard, shardCount))
}

func (l *line) addRequest(transaction *reconcile.Transaction) error {
	if l.RequestID == nil && l.BinaryRequestID == nil {
		return nil
	}
	requestID, err := jsonapi.DecodeBytes("request_id", l.RequestID, l.BinaryRequestID)
	if err == nil && (len(requestID) == 0 || len(requestID) > command.MaxRequestIDSize) {
		err = fmt.Errorf("request ID size=%d, expected 1 to %d", len(requestID), command.MaxRequestIDSize)
	}
	transaction.Requests = append(transaction.Requests, command.RequestRecord{
		RequestID: requestID, Fingerprint: l.Fingerprint,
		Result: command.Result{Status: command.StatusApplied, Version: l.Version, Counters: command.MakeCounters(l.Counters...)},
	})
	return cmp.Or(err, command.CheckLimit("counter count", len(l.Counters), command.MaxAdditionCount))
}
