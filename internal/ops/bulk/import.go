package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/requestid"
	"github.com/puvela/twinkv/internal/ops/retry"
)

const (
	// A batch ends with the line that reaches either limit. Its request also has each key in a condition, and must stay
	// within client.MaxRequestSize.
	maxBatchLineCount = 4096
	maxBatchSize      = 1 << 20
	// maxBatchGetCount gets fit in one batch whatever their values.
	maxBatchGetCount = client.MaxBatchResultSize / client.MaxValueSize
	// A key that changes during each of maxRoundCount rounds is in use by a client, and counts as a conflict.
	maxRoundCount = 4
)

// Options configure Import.
type Options struct {
	// Overwrite replaces the values of existing keys. Otherwise a different value or expiry stays, and is a conflict.
	Overwrite bool
	// RetryTimeout is how long one batch may keep failing.
	RetryTimeout time.Duration
	// ReportProgress is called after each batch.
	ReportProgress func(Summary)
	ReportConflict func(Line)
	// PrepareShards, unless it is nil, takes the shards of each batch before their first operation.
	PrepareShards func(ctx context.Context, shards []int) error
}

// Summary counts the lines up to LastLine, all of which are processed. After an error, some later ones may be too.
type Summary struct {
	WrittenCount int `json:"written_count"`
	// UnchangedCount counts the keys that already had their value and their expiry.
	UnchangedCount int `json:"unchanged_count"`
	ConflictCount  int `json:"conflict_count"`
	DataSize       int `json:"data_size"`
	LastLine       int `json:"last_line"`
	// PastExpiryCount counts the written keys whose expires_at has passed on the local clock. They last for their ttl.
	PastExpiryCount int `json:"past_expiry_count,omitzero"`
	// HighestStateID is at least the highest one that a write was acknowledged with.
	HighestStateID uint64 `json:"highest_state_id"`
}

// GetKeyCount returns the number of processed items.
func (s Summary) GetKeyCount() int { return s.WrittenCount + s.UnchangedCount + s.ConflictCount }

type importer struct {
	Options
	target  *client.Client
	summary Summary
	// generation is the one that served a read before the first put, or zero before that.
	generation uint32
	// A line's request ID starts with requestIDPrefix, its number and round, so a delayed attempt cannot replace a later write.
	requestIDPrefix string
	round           int

	// lines are the next batch. They have distinct keys, because the operations of a batch run in any order.
	lines []Line
	keys  map[string]bool
	size  int
}

// Import puts the items of input, those of one key in order. It processes all lines that precede an invalid one.
// After a promotion it processes the remaining lines, and then fails.
func Import(ctx context.Context, target *client.Client, input io.Reader, options Options) (Summary, error) {
	i := &importer{Options: options, target: target, requestIDPrefix: requestid.NewPrefix(), keys: map[string]bool{}}
	cancelableInput := NewCancelableReader(ctx, input)
	defer cancelableInput.Close()
	err := VisitLines(cancelableInput, func(line Line) error { return i.addLine(ctx, line) })
	if ctx.Err() != nil && errors.Is(err, ErrInvalidInput) { // The cancellation has truncated the input.
		err = ctx.Err()
	}
	if err == nil || errors.Is(err, ErrInvalidInput) {
		err = errors.Join(err, i.commitBatch(ctx))
	}
	if i.generation != 0 && target.GetGeneration() != i.generation {
		err = errors.Join(err, errors.New("the cluster was promoted during the import, which may have dropped imported keys: import all lines again"))
	}
	i.summary.HighestStateID = target.GetHighestStateID()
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
	if i.PrepareShards != nil {
		shards := make([]int, len(i.lines))
		for index, line := range i.lines {
			shards[index] = int(i.target.ComputeShard(line.Key))
		}
		if err := i.PrepareShards(ctx, shards); err != nil {
			return err
		}
	}
	if i.generation == 0 {
		// The client's first shard map may come from a site that an earlier promotion has fenced.
		if _, _, err := i.compareLines(ctx, i.lines[:1]); err != nil {
			return err
		}
		i.generation = i.target.GetGeneration()
	}
	summary, pending := i.summary, i.lines
	for i.round = 0; i.round < maxRoundCount && len(pending) > 0; i.round++ {
		var err error
		if pending, err = i.runRound(ctx, pending, &summary); err != nil {
			return err
		}
	}
	i.summary = summary
	i.recordConflicts(pending, &i.summary)
	i.summary.DataSize += i.size
	i.summary.LastLine = i.lines[len(i.lines)-1].Number
	i.lines, i.size = nil, 0
	clear(i.keys)
	i.ReportProgress(i.summary)
	return nil
}

// runRound adds lines to summary, except those whose key expired or changed between two of its steps, which it returns.
func (i *importer) runRound(ctx context.Context, lines []Line, summary *Summary) (changed []Line, err error) {
	existing, err := i.putLines(ctx, lines, nil)
	if err != nil {
		return nil, err
	}
	conflicts, renewedVersions, err := i.compareLines(ctx, existing)
	if err != nil {
		return nil, err
	}
	var renewals []Line
	for _, line := range existing {
		if version, isListed := renewedVersions[line.Number]; version != 0 {
			renewals = append(renewals, line)
		} else if isListed {
			changed = append(changed, line)
		}
	}
	rejected, err := i.putLines(ctx, renewals, renewedVersions)
	if err != nil {
		return nil, err
	}
	i.recordConflicts(conflicts, summary)
	summary.WrittenCount += len(lines) - len(existing) + len(renewals) - len(rejected)
	summary.UnchangedCount += len(existing) - len(renewals) - len(changed) - len(conflicts)
	now := time.Now()
	summary.PastExpiryCount += countPastExpiries(lines, now) - countPastExpiries(existing, now)
	return append(changed, rejected...), nil
}

func (i *importer) recordConflicts(conflicts []Line, summary *Summary) {
	for _, line := range conflicts {
		i.ReportConflict(line)
	}
	summary.ConflictCount += len(conflicts)
}

func countPastExpiries(lines []Line, now time.Time) (count int) {
	for _, line := range lines {
		if !line.ExpiresAt.IsZero() && line.ExpiresAt.Before(now) {
			count++
		}
	}
	return count
}

// putLines returns the lines whose condition has failed. replacedVersions is indexed by Line.Number, and lacks absent keys.
func (i *importer) putLines(ctx context.Context, lines []Line, replacedVersions map[int]uint64) (rejected []Line, err error) {
	makePut := func(line Line) client.Operation { return i.makePut(line, replacedVersions[line.Number]) }
	err = i.runOperations(ctx, lines, makePut, func(line Line, result client.OperationResult) error {
		if client.GetCode(result.Err) != client.CodeConditionFailed {
			return result.Err
		}
		rejected = append(rejected, line)
		return nil
	})
	return rejected, err
}

func (i *importer) makePut(line Line, replacedVersion uint64) client.Operation {
	requestID := fmt.Appendf(nil, "%s%x-%x-%x", i.requestIDPrefix, line.Number, i.round, replacedVersion)
	put := client.NewPut(line.Key, line.Value, client.WithRequestID(requestID))
	put.Writes[0].TTL, put.Writes[0].ExpiresAt = line.TTL, line.ExpiresAt
	if !i.Overwrite {
		client.IfVersion(replacedVersion)(put)
	}
	return client.Operation{Transaction: put}
}

// matchesItem compares the value and the expiry. A ttl without an expires_at counts from each import, so it matches
// every key that expires.
func (l Line) matchesItem(item client.Item) bool {
	return bytes.Equal(item.Value, l.Value) && (item.TTL == 0) == (l.TTL == 0) &&
		(l.ExpiresAt.IsZero() || item.ExpiresAt.Equal(command.MakeExpiry(l.TTL, l.ExpiresAt).GetTime()))
}

// compareLines returns the lines that their key does not match. For each line without an expires_at whose key matches
// but would expire before the end of its ttl, renewedVersions has the key's version at Line.Number. It has zero for an absent key.
func (i *importer) compareLines(ctx context.Context, lines []Line) (conflicts []Line, renewedVersions map[int]uint64, err error) {
	var oversized []Line
	renewedVersions = map[int]uint64{}
	makeGet := func(line Line) client.Operation { return client.Operation{GetKey: line.Key} }
	compareValue := func(line Line, result client.OperationResult) error {
		switch code := client.GetCode(result.Err); {
		case code == client.CodeLimitExceeded:
			oversized = append(oversized, line)
		case code == client.CodeNotFound:
			renewedVersions[line.Number] = 0
		case code == "" && !line.matchesItem(result.Item):
			conflicts = append(conflicts, line)
		case code == "" && line.ExpiresAt.IsZero() && result.Item.TTL < line.TTL:
			renewedVersions[line.Number] = result.Item.Version
		default:
			return result.Err
		}
		return nil
	}
	if err := i.runOperations(ctx, lines, makeGet, compareValue); err != nil {
		return nil, nil, err
	}
	for chunk := range slices.Chunk(oversized, maxBatchGetCount) {
		if err := i.runOperations(ctx, chunk, makeGet, compareValue); err != nil {
			return nil, nil, err
		}
	}
	return conflicts, renewedVersions, nil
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
