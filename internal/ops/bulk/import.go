package bulk

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/ops/retry"
)

const (
	// A batch ends with the line that reaches either limit.
	maxBatchLineCount = 4096
	maxBatchSize      = 2 << 20
	// maxBatchGetCount gets fit in one batch whatever their values.
	maxBatchGetCount = client.MaxBatchResultSize / client.MaxValueSize
)

// Options configure Import.
type Options struct {
	// Overwrite replaces the values of existing keys. Otherwise a different value stays, and is a conflict.
	Overwrite bool
	// RetryTimeout is how long one batch may keep failing.
	RetryTimeout time.Duration
	// ReportProgress is called after each batch.
	ReportProgress func(Summary)
	ReportConflict func(Line)
}

// Summary counts the lines up to LastLine, all of which are processed. After an error, some later ones may be too.
type Summary struct {
	WrittenCount int `json:"written_count"`
	// UnchangedCount counts the keys that already had their value.
	UnchangedCount int `json:"unchanged_count"`
	ConflictCount  int `json:"conflict_count"`
	DataSize       int `json:"data_size"`
	LastLine       int `json:"last_line"`
	// PastExpiryCount counts the written keys whose expires_at has passed on the local clock. They last for their ttl.
	PastExpiryCount int `json:"past_expiry_count,omitzero"`
}

// GetKeyCount returns the number of processed items.
func (s Summary) GetKeyCount() int { return s.WrittenCount + s.UnchangedCount + s.ConflictCount }

type importer struct {
	Options
	target  *client.Client
	summary Summary
	// A line's request ID is requestIDPrefix and its number, so a delayed attempt cannot replace a later write.
	requestIDPrefix string

	// lines are the next batch. They have distinct keys, because the operations of a batch run in any order.
	lines []Line
	keys  map[string]bool
	size  int
}

// Import puts the items of input, those of one key in order. It processes all lines that precede an invalid one.
func Import(ctx context.Context, target *client.Client, input io.Reader, options Options) (Summary, error) {
	i := &importer{Options: options, target: target, requestIDPrefix: rand.Text(), keys: map[string]bool{}}
	err := VisitLines(input, func(line Line) error { return i.addLine(ctx, line) })
	if err == nil || errors.Is(err, ErrInvalidInput) {
		err = errors.Join(err, i.commitBatch(ctx))
	}
	return i.summary, err
}

func (i *importer) addLine(ctx context.Context, line Line) error {
	if i.keys[string(line.Key)] || len(i.lines) == maxBatchLineCount || i.size >= maxBatchSize {
		if err := i.commitBatch(ctx); err != nil {
			return err
		}
	}
	i.lines, i.keys[string(line.Key)] = append(i.lines, line), true
	i.size += len(line.Key) + len(line.Value)
	return nil
}

func (i *importer) commitBatch(ctx context.Context) error {
	if len(i.lines) == 0 {
		return nil
	}
	var existing, conflicts []Line
	err := i.runOperations(ctx, i.lines, i.makePut, func(line Line, result client.OperationResult) error {
		if client.GetCode(result.Err) != client.CodeConditionFailed {
			return result.Err
		}
		existing = append(existing, line)
		return nil
	})
	if err == nil {
		conflicts, err = i.findConflicts(ctx, existing)
	}
	if err != nil {
		return err
	}
	for _, line := range conflicts {
		i.ReportConflict(line)
	}
	i.summary.WrittenCount += len(i.lines) - len(existing)
	i.summary.UnchangedCount += len(existing) - len(conflicts)
	i.summary.ConflictCount += len(conflicts)
	now := time.Now()
	i.summary.PastExpiryCount += countPastExpiries(i.lines, now) - countPastExpiries(existing, now)
	i.summary.DataSize += i.size
	i.summary.LastLine = i.lines[len(i.lines)-1].Number
	i.lines, i.size = nil, 0
	clear(i.keys)
	i.ReportProgress(i.summary)
	return nil
}

func countPastExpiries(lines []Line, now time.Time) (count int) {
	for _, line := range lines {
		if !line.ExpiresAt.IsZero() && line.ExpiresAt.Before(now) {
			count++
		}
	}
	return count
}

func (i *importer) makePut(line Line) client.Operation {
	requestID := strconv.AppendInt([]byte(i.requestIDPrefix), int64(line.Number), 36)
	put := client.NewPut(line.Key, line.Value, client.WithRequestID(requestID))
	put.Writes[0].TTL, put.Writes[0].ExpiresAt = line.TTL, line.ExpiresAt
	if !i.Overwrite {
		client.IfAbsent()(put)
	}
	return client.Operation{Transaction: put}
}

// findConflicts returns those of lines whose key does not have their value.
func (i *importer) findConflicts(ctx context.Context, lines []Line) (conflicts []Line, err error) {
	var oversized []Line
	makeGet := func(line Line) client.Operation { return client.Operation{GetKey: line.Key} }
	compareValue := func(line Line, result client.OperationResult) error {
		switch code := client.GetCode(result.Err); {
		case code == client.CodeLimitExceeded:
			oversized = append(oversized, line)
		case code == client.CodeNotFound, code == "" && !bytes.Equal(result.Item.Value, line.Value):
			conflicts = append(conflicts, line)
		default:
			return result.Err
		}
		return nil
	}
	if err := i.runOperations(ctx, lines, makeGet, compareValue); err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(oversized, maxBatchGetCount) {
		if err := i.runOperations(ctx, chunk, makeGet, compareValue); err != nil {
			return nil, err
		}
	}
	return conflicts, nil
}

// runOperations runs one operation for each of lines, and passes each result that is not transient to handleResult.
func (i *importer) runOperations(
	ctx context.Context, lines []Line,
	makeOperation func(Line) client.Operation, handleResult func(Line, client.OperationResult) error,
) error {
	return retry.RunAttempts(ctx, i.RetryTimeout, func() (isRetryable bool, err error) {
		operations := make([]client.Operation, len(lines))
		for index, line := range lines {
			operations[index] = makeOperation(line)
		}
		results, err := i.target.RunBatch(ctx, operations)
		var failed []Line
		for index, result := range results {
			line := lines[index]
			if retry.IsTransient(result.Err) {
				failed, err = append(failed, line), fmt.Errorf("line %d: %w", line.Number, result.Err)
			} else if err := handleResult(line, result); err != nil {
				return false, fmt.Errorf("line %d: %w", line.Number, err)
			}
		}
		lines = failed
		return len(failed) > 0, err
	})
}
