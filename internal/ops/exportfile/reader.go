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

// ReadTransactions parses a whole export of origin, for a cluster with shardCount shards. It fails if any line is
// invalid, or if a transaction lacks a line.
func ReadTransactions(input io.Reader, origin Origin, shardCount int) ([]reconcile.Transaction, error) {
	r, scanner, lineNumber := reader{origin: origin, shardCount: shardCount}, bufio.NewScanner(input), 1
	scanner.Buffer(nil, maxLineSize)
	for ; scanner.Scan(); lineNumber++ {
		if err := r.addLine(scanner.Bytes()); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := cmp.Or(scanner.Err(), r.checkComplete()); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return r.transactions, nil
}

type reader struct {
	origin       Origin
	shardCount   int
	transactions []reconcile.Transaction
	// missingCount is the number of lines that the last transaction still lacks.
	missingCount int
}

func (r *reader) getLastTransaction() *reconcile.Transaction {
	return &r.transactions[len(r.transactions)-1]
}

func (r *reader) checkComplete() error {
	if r.missingCount == 0 {
		return nil
	}
	last := r.getLastTransaction()
	return fmt.Errorf("transaction=%d of shard=%d lacks %d lines", last.Version, last.Shard, r.missingCount)
}

func (r *reader) addLine(data []byte) error {
	var next line
	if err := json.Unmarshal(data, &next, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if err := r.checkLine(&next); err != nil {
		return err
	}
	if r.missingCount == 0 {
		started := reconcile.Transaction{Shard: next.Shard, Reapplication: command.Reapplication{Version: next.Transaction}}
		r.transactions, r.missingCount = append(r.transactions, started), next.LineCount
	}
	transaction := r.getLastTransaction()
	if next.Shard != transaction.Shard || next.Transaction != transaction.Version {
		return r.checkComplete()
	}
	r.missingCount--
	return errors.Join(next.addWrite(transaction, r.shardCount), next.addRequest(transaction))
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
	write := command.ExportedWrite{Write: command.Write{Delete: l.Delete}, Version: l.Version, Existed: l.Existed}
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
		RequestID: requestID, Fingerprint: l.Fingerprint, Result: command.Result{Status: command.StatusApplied, Version: l.Version},
	})
	return err
}
