package workload

import (
	"errors"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/transfers"
)

// Client is the part of client.Client that generates load.
type Client interface {
	SubmitGet(key []byte, timeout time.Duration, done func(client.Item, error))
	SubmitTransaction(transaction *client.Transaction, timeout time.Duration, done func(client.WriteResult, error))
	GetShardCount() int
	GetGeneration() uint32
}

// request is one operation in flight. It is pooled with its callbacks, so an operation allocates nothing.
type request struct {
	run            *Run
	lane           *lane
	client         Client
	operationIndex int
	shard          base.ShardID
	scheduled      time.Duration
	records        []history.Record
	failure        error
	// answer is the error of a write, also if it is no failure.
	answer error
	// transferID is valid in a KindTransfer.
	transferID transfers.PaymentID
	// expiresAt is that of the item which a get returned.
	expiresAt time.Time
	onGet     func(client.Item, error)
	onWrite   func(client.WriteResult, error)
}

var requestPool sync.Pool

func acquireRequest() *request {
	pooled, found := requestPool.Get().(*request)
	if !found {
		pooled = &request{}
		pooled.onGet, pooled.onWrite = pooled.finishGet, pooled.finishWrite
	}
	return pooled
}

// submitOperation sends the operation with the given sequence number, which was due at scheduled.
func (r *Run) submitOperation(l *lane, g *generator, sequence uint64, scheduled time.Duration) {
	next := acquireRequest()
	next.run, next.lane, next.scheduled, next.operationIndex = r, l, scheduled, g.chooseOperation()
	next.client = r.clients[sequence%uint64(len(r.clients))]
	operation := &g.spec.Operations[next.operationIndex]
	l.inFlight.Add(1)
	if operation.Kind == KindTransfer {
		next.submitTransfer(g, sequence)
		return
	}
	next.records = g.appendRecords(next.records[:0], operation, history.WriteID(r.firstWriteID+sequence), scheduled)
	if first := &next.records[0]; first.Kind == history.KindGet {
		g.buffer = g.dataset.AppendKey(g.buffer[:0], first.Key)
		first.Call = r.GetElapsed()
		next.client.SubmitGet(g.buffer, r.options.Timeout, next.onGet)
	} else {
		transaction := g.buildTransaction(next.records)
		next.shard = topology.ComputeShard(transaction.Writes[0].Key, g.shardCount)
		first.Call = r.GetElapsed()
		next.client.SubmitTransaction(transaction, r.options.Timeout, next.onWrite)
	}
}

func (q *request) isTransfer() bool {
	return q.run.options.Spec.Operations[q.operationIndex].Kind == KindTransfer
}

// fillGetResult completes the record of a get, and returns err unless it only means that the key is absent.
func fillGetResult(record *history.Record, dataset *history.Dataset, item client.Item, err error) error {
	switch {
	case err == nil && record.Key.GetClass() == history.ClassBalance:
		counter, isInteger := command.ParseCounter(item.Value)
		record.Version = base.Version(item.Version)
		record.SetCounter(counter)
		if !isInteger {
			record.Write = history.CorruptValue
		}
	case err == nil:
		record.Version, record.Write = base.Version(item.Version), dataset.IdentifyValue(record.Key, item.Value)
	case client.GetCode(err) != client.CodeNotFound:
		record.Outcome = history.OutcomeNotApplied
		return err
	}
	return nil
}

func (q *request) finishGet(item client.Item, err error) {
	q.expiresAt = item.ExpiresAt
	q.finishRequest(fillGetResult(&q.records[0], &q.run.space.dataset, item, err))
}

func (q *request) finishWrite(result client.WriteResult, err error) {
	for index := range q.records {
		switch record := &q.records[index]; {
		case err == nil:
			record.Version, record.StateID, record.BothSites = base.Version(result.Version), base.StateID(result.StateID), result.BothSites
		case client.IsOutcomeUnknown(err):
			record.Outcome = history.OutcomeUnknown
		default:
			record.Outcome = history.OutcomeNotApplied
		}
	}
	conditional := &q.records[len(q.records)-1]
	q.answer = err
	if len(result.Counters) > 0 {
		conditional.SetCounter(result.Counters[0])
	}
	failure, found := errors.AsType[*client.Error](err)
	if found && failure.Code == client.CodeOutOfBounds {
		conditional.SetCounter(failure.CurrentValue)
	}
	if found && (failure.Code == client.CodeConditionFailed || failure.Code == client.CodeOutOfBounds) {
		conditional.Outcome, conditional.Version, err = history.OutcomeConditionFailed, base.Version(failure.CurrentVersion), nil
		conditional.BothSites = failure.Outcome == client.OutcomeNotApplied
	}
	q.finishRequest(err)
}

// finishRequest queues the operation for the recorder. A failed condition and an absent key are answers, not failures.
func (q *request) finishRequest(failure error) {
	run, l := q.run, q.lane
	call, now, generation := q.records[0].Call, run.GetElapsed(), base.Generation(q.client.GetGeneration())
	for index := range q.records {
		record := &q.records[index]
		record.Call, record.Return, record.Generation = call, now, generation
		run.space.rememberVersion(record)
	}
	q.failure = failure
	l.finished <- q
	l.window.finishOperation()
	l.inFlight.Done()
}

// recordFinishedRequests passes the queued operations to the recorder.
func (r *Run) recordFinishedRequests() {
	var group [prefetchCount]*request
	for _, l := range r.lanes {
		for remainingCount := len(l.finished); remainingCount > 0; remainingCount -= prefetchCount {
			r.recordRequests(l.takeRequests(group[:min(remainingCount, prefetchCount)]))
		}
	}
}

func (r *Run) recordRequests(requests []*request) {
	for _, finished := range requests {
		r.recorder.recordRequest(finished)
		if finished.isTransfer() {
			r.payments.recordAnswer(finished.transferID, finished.answer)
		}
		if !finished.expiresAt.IsZero() {
			delay := MakeMilliseconds(r.start.Add(finished.records[0].Call).Sub(finished.expiresAt))
			r.recorder.report.MaxExpiryDelay, finished.expiresAt = max(r.recorder.report.MaxExpiryDelay, delay), time.Time{}
		}
		finished.run, finished.lane, finished.client, finished.failure, finished.answer = nil, nil, nil, nil, nil
		requestPool.Put(finished)
	}
}

// formatTTL returns an empty text for a permanent key.
func formatTTL(ttl time.Duration) string {
	if ttl == 0 {
		return ""
	}
	return ttl.String()
}
