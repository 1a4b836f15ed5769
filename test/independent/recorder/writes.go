package recorder

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	retryInterval = 500 * time.Millisecond
	// retryTimeout and maxRepeatDelay together stay within the deduplication window of 10 minutes.
	retryTimeout   = time.Minute
	maxRepeatDelay = 8*time.Minute + 20*time.Second
)

// newWrite gives the transaction its IDs.
func (r *recorder) newWrite(conditions []record.Condition, mutations ...record.Mutation) *record.Write {
	writeID := r.writeCount.Add(1)
	return &record.Write{
		ID: writeID, RequestID: fmt.Sprint(r.prefix, writeID), Conditions: conditions, Mutations: mutations,
		RequireBothSites: r.drawBothSites(), Shard: r.goClients[0].ComputeShard([]byte(mutations[0].Key)),
	}
}

func buildTransaction(write *record.Write) *client.Transaction {
	transaction := &client.Transaction{RequestID: []byte(write.RequestID), RequireBothSites: write.RequireBothSites}
	for _, condition := range write.Conditions {
		transaction.Conditions = append(transaction.Conditions, client.Condition{Key: []byte(condition.Key), Version: condition.Version})
	}
	for _, mutation := range write.Mutations {
		entry := client.Write{Key: []byte(mutation.Key), Delete: mutation.Delete}
		if add := mutation.Add; add != nil {
			entry.Add = &client.Addition{Amount: add.Amount, Min: &add.Min, Max: &add.Max}
		} else if !mutation.Delete {
			entry.Value = encodeValue(write.ID, mutation.Key, mutation.ValueSize)
		}
		transaction.Writes = append(transaction.Writes, entry)
	}
	return transaction
}

// sendWrite makes one attempt, unless writes are suspended.
func (r *recorder) sendWrite(write *record.Write) (isSent bool) {
	return r.options.Restrictions.runUnlessSuspended(func() { r.sendAttempt(write) })
}

// sendAttempt calls the cluster once. One call in fifty has a deadline so short that it often expires in flight.
func (r *recorder) sendAttempt(write *record.Write) {
	var result client.WriteResult
	transaction, hasShortDeadline := buildTransaction(write), rand.IntN(50) == 0
	call, err := r.runCall(func(ctx context.Context, target store) (err error) {
		if hasShortDeadline {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, rand.N(10*time.Millisecond))
			defer cancel()
		}
		result, err = target.Commit(ctx, transaction)
		return err
	})
	call.HasShortDeadline = hasShortDeadline
	r.addAttempt(write, call, result, err)
}

func (r *recorder) addAttempt(write *record.Write, call record.Call, result client.WriteResult, err error) {
	attempt := record.Attempt{Call: call}
	if err != nil {
		if len(write.Attempts) == 0 {
			finalizeFirstRejection(err)
		}
		failure := setFailure(&attempt.Call, err)
		attempt.Version, attempt.FailedCondition = failure.CurrentVersion, failure.FailedCondition
		attempt.StateID = failure.StateID
		if failure.Code == client.CodeOutOfBounds {
			attempt.Counters = []int64{failure.CurrentValue}
		}
	} else {
		attempt.Version, attempt.StateID, attempt.Mode = result.Version, result.StateID, string(result.Mode)
		attempt.Shard, attempt.BothSites, attempt.Replayed = result.Shard, result.BothSites, result.Replayed
		attempt.Counters = result.Counters
		r.raiseHighestStateID(result.StateID)
		for _, mutation := range write.Mutations {
			if mutation.Delete {
				r.rememberVersion(mutation.Key, 0)
			} else {
				r.rememberVersion(mutation.Key, result.Version)
			}
		}
	}
	write.Attempts = append(write.Attempts, attempt)
}

// finalizeFirstRejection takes the error of the first call with a request ID. The checker then holds call_not_applied to
// the promise of not-applied.
func finalizeFirstRejection(err error) {
	if failure, found := errors.AsType[*client.Error](err); found && failure.IsCallNotApplied {
		failure.Outcome = client.OutcomeNotApplied
	}
}

func (r *recorder) runWrite(write *record.Write) {
	if r.sendWrite(write) {
		r.finishWrite(write)
	}
}

// finishWrite follows the first attempt. It retries most unknown outcomes until they are known, repeats
// some answered writes after a delay, and reuses the request ID of others for a different write.
func (r *recorder) finishWrite(write *record.Write) {
	isRetried := rand.IntN(10) > 0
	deadline := time.Now().Add(retryTimeout)
	for isRetried && write.Attempts[len(write.Attempts)-1].Outcome == record.OutcomeUnknown && time.Now().Before(deadline) && r.sleepFor(retryInterval) {
		r.sendWrite(write)
	}
	switch draw, code := rand.IntN(100), write.Attempts[len(write.Attempts)-1].Code; {
	case draw < 4 && (code == "" || code == record.CodeConditionFailed):
		r.actions.Go(func() {
			// The delay is log-uniform, from 10 ms.
			r.sleepFor(time.Duration(1e7 * math.Pow(float64(maxRepeatDelay)/1e7, rand.Float64())))
			r.sendWrite(write)
			r.writer.AppendLine(record.Line{Write: write})
		})
		return
	case draw == 4 && code == "" && write.Mutations[0].Add == nil && write.Mutations[0].ValueSize < maxOrdinaryValueSize:
		other := r.newWrite(nil, newPut(write.Mutations[0].Key))
		other.RequestID = write.RequestID
		if r.sendWrite(other) {
			r.writer.AppendLine(record.Line{Write: other})
		}
	}
	r.writer.AppendLine(record.Line{Write: write})
}
