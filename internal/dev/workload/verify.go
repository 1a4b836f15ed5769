package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/history"
)

const (
	readBackConcurrency = 2048
	// readBackWindowSize bounds the bytes of values in flight.
	readBackWindowSize = 32 << 20
	// maxUnreadKeyCount ends a read-back early, because each unavailable key takes a full timeout.
	maxUnreadKeyCount = 1000
)

// VerifyOptions configure Verify.
type VerifyOptions struct {
	// PossiblyMissingStateIDs are those that a promotion reported. Losing their writes is not a violation.
	PossiblyMissingStateIDs []base.StateID
	// OnProgress, if set, is called about once a second during the read-back.
	OnProgress func(readCount, keyCount int)
}

// Verification is the result of Verify.
type Verification struct {
	RecordCount int `json:"record_count"`
	KeyCount    int `json:"key_count"`
	// ReadBackCount and UnreadKeyCount divide the written keys into those that were read back and the rest.
	ReadBackCount  int    `json:"read_back_count"`
	UnreadKeyCount int    `json:"unread_key_count"`
	ReadBackError  string `json:"read_back_error,omitempty"`
	// WrongAnswerCount is the number of Violations: keys with at least one wrong answer.
	WrongAnswerCount       int                    `json:"wrong_answer_count"`
	MissingWriteCount      int                    `json:"missing_write_count"`
	MissingWritesByStateID map[base.StateID]int   `json:"missing_writes_by_state_id"`
	Violations             []history.Violation    `json:"violations"`
	MissingWrites          []history.MissingWrite `json:"missing_writes"`
}

// GetError returns nil if every answer was correct and every written key was read back. The loss of a
// write outside PossiblyMissingStateIDs is a wrong answer.
func (v *Verification) GetError() error {
	var problems []error
	if v.WrongAnswerCount > 0 {
		problems = append(problems, fmt.Errorf("wrong_answer_count=%d, missing_write_count=%d; first key %s: %s",
			v.WrongAnswerCount, v.MissingWriteCount, v.Violations[0].Key, v.Violations[0].Reason))
	}
	if v.UnreadKeyCount > 0 {
		problems = append(problems, fmt.Errorf("unread_key_count=%d: %s", v.UnreadKeyCount, v.ReadBackError))
	}
	return errors.Join(problems...)
}

// Verify reads back every key that the history tried to write, and checks the history together with those
// reads. With a nil reader it checks only the recorded answers. It does not modify recorded.
func Verify(ctx context.Context, reader Client, recorded *history.History, options VerifyOptions) *Verification {
	result := &Verification{RecordCount: recorded.GetRecordCount(), MissingWritesByStateID: map[base.StateID]int{}}
	complete := recorded.Fork()
	if reader != nil {
		readBackKeys(ctx, reader, complete, options.OnProgress, result)
	}
	findings := history.Check(complete, options.PossiblyMissingStateIDs)
	result.KeyCount, result.WrongAnswerCount, result.MissingWriteCount = findings.KeyCount, len(findings.Violations), len(findings.MissingWrites)
	result.Violations = append([]history.Violation{}, findings.Violations...)
	result.MissingWrites = append([]history.MissingWrite{}, findings.MissingWrites...)
	for _, missing := range findings.MissingWrites {
		result.MissingWritesByStateID[missing.StateID]++
	}
	return result
}

// listKeys returns the distinct keys of the records that match.
func listKeys(recorded *history.History, matches func(*history.Record) bool) (keys []history.KeyID) {
	for record := range recorded.IterateRecords() {
		if matches(record) {
			keys = append(keys, record.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// keyReader appends reads to a History, on a clock that continues from its last record.
type keyReader struct {
	client     Client
	start      time.Time
	onProgress func(readCount, keyCount int)
	mutex      sync.Mutex // Guards output while reads are in flight.
	output     *history.History
}

func readBackKeys(ctx context.Context, source Client, output *history.History, onProgress func(int, int), result *Verification) {
	var end time.Duration
	for record := range output.IterateRecords() {
		end = max(end, record.Return)
	}
	reader := &keyReader{client: source, start: time.Now().Add(-end - 1), onProgress: onProgress, output: output}
	keys := listKeys(output, func(record *history.Record) bool { return record.Kind.IsWrite() })
	// A transaction with an unknown outcome may commit between the reads of its keys. Only if one of them
	// was seen before the read-back began does the absence of another prove a partial transaction.
	uncertainKeys := listKeys(output, func(record *history.Record) bool { return record.Outcome == history.OutcomeUnknown })
	_, _ = reader.readKeys(ctx, uncertainKeys, history.KindGet) // The read-back reports unavailable keys.
	var err error
	if result.ReadBackCount, err = reader.readKeys(ctx, keys, history.KindReadBack); err != nil {
		result.UnreadKeyCount, result.ReadBackError = len(keys)-result.ReadBackCount, err.Error()
	}
}

// readKeys returns the number of keys that it read, and an error if that is not all of them. It repeats the
// reads that were refused as overloaded, each time with fewer in flight.
func (r *keyReader) readKeys(ctx context.Context, keys []history.KeyID, kind history.Kind) (readCount int, err error) {
	concurrency := min(readBackConcurrency, readBackWindowSize/r.output.Dataset.GetMaxValueSize())
	for ; len(keys) > 0 && concurrency > 0; concurrency /= 4 {
		count, refused, passErr := r.readPass(ctx, keys, kind, concurrency)
		readCount, keys, err = readCount+count, refused, cmp.Or(passErr, err)
	}
	if len(keys) > 0 {
		err = cmp.Or(err, fmt.Errorf("the cluster kept refusing the reads of %d keys as overloaded", len(keys)))
	}
	return readCount, err
}

// readPass reads each key once. It returns an error if a key is neither read nor in refused.
func (r *keyReader) readPass(
	ctx context.Context, keys []history.KeyID, kind history.Kind, concurrency int,
) (readCount int, refused []history.KeyID, lastError error) {
	dataset := &r.output.Dataset
	window := make(chan struct{}, concurrency)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var name []byte
	failureCount, lastProgress := 0, time.Now()
	for index := 0; index < len(keys) && ctx.Err() == nil; index++ {
		window <- struct{}{}
		record := history.Record{Key: keys[index], Kind: kind, Call: time.Since(r.start)}
		name = dataset.AppendKey(name[:0], record.Key)
		r.client.SubmitGet(name, 0, func(item client.Item, err error) {
			defer func() { <-window }()
			record.Return, record.Generation = time.Since(r.start), base.Generation(r.client.GetGeneration())
			err = fillGetResult(&record, dataset, item, err)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if err == nil {
				r.output.Append(record)
				readCount++
			} else if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Code == client.CodeOverloaded {
				refused = append(refused, record.Key)
			} else if lastError, failureCount = err, failureCount+1; failureCount >= maxUnreadKeyCount {
				cancel()
			}
		})
		if r.onProgress != nil && time.Since(lastProgress) >= time.Second {
			lastProgress = time.Now()
			r.onProgress(index, len(keys))
		}
	}
	for range cap(window) {
		window <- struct{}{}
	}
	if readCount+len(refused) < len(keys) {
		return readCount, refused, cmp.Or(lastError, ctx.Err())
	}
	return readCount, refused, nil
}
