package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	// ledgerWorkerCount bounds the overlapping requests of a process, and so the checker's search.
	ledgerWorkerCount = 8
	// wideAccountCount makes a settlement span more than 64 shards, in a cluster with at least 128.
	wideAccountCount = 120
)

// LedgerClientOptions configure RunLedgerClient.
type LedgerClientOptions struct {
	ConfigPath, BinaryPath string
	// Prefix starts every key and request ID.
	Prefix string
	// Site is as in Restrictions.RestrictToSite.
	Site string
	// Rate is the number of requests per second, while the cluster answers promptly.
	Rate int
}

// RunLedgerClient runs the workload of package bank until ctx ends. It writes each record.LedgerEvent to output before it continues.
func RunLedgerClient(ctx context.Context, options LedgerClientOptions, output io.Writer) error {
	r := &recorder{options: Options{ConfigPath: options.ConfigPath, BinaryPath: options.BinaryPath, Restrictions: &Restrictions{}}, stopped: ctx.Done()}
	defer r.closeConnections()
	r.options.Restrictions.RestrictToSite(options.Site)
	if err := r.connectTransports(ctx); err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	c := &ledgerClient{recorder: r, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), keyPrefix: options.Prefix, emitEvent: func(event *record.LedgerEvent) {
		if err := encoder.Encode(event); err != nil {
			panic(err) // The request of the event must not be sent.
		}
	}}
	// The workers start together, so that their requests overlap at any rate.
	slots := make(chan struct{}, ledgerWorkerCount)
	for r.sleepFor(rand.N(time.Second * ledgerWorkerCount / time.Duration(options.Rate))) {
		for range min(1+rand.IntN(ledgerWorkerCount-1), cap(slots)-len(slots)) {
			slots <- struct{}{}
			r.actions.Go(func() {
				time.Sleep(rand.N(3 * time.Millisecond))
				c.runRequest()
				<-slots
			})
		}
	}
	r.actions.Wait()
	return nil
}

// ledgerClient sends the requests of ledgers through random interfaces.
type ledgerClient struct {
	*recorder
	keyPrefix string
	// mutex guards the ledgers, emitEvent and the fields below.
	mutex     sync.Mutex
	emitEvent func(*record.LedgerEvent)
	random    *rand.Rand
	// open gets new transactions, up to transactionLimit.
	open             *record.LedgerHistory
	transactionLimit int
	ledgerCount      int
}

func getLedgerTime() time.Duration { return time.Duration(record.GetTime()) }

func (c *ledgerClient) openLedger() {
	c.ledgerCount++
	prefix, accounts := fmt.Sprint(c.keyPrefix, c.ledgerCount, "/"), make([]string, 2+c.random.IntN(4))
	if c.transactionLimit = 10 + c.random.IntN(40); c.random.IntN(10) == 0 {
		accounts = make([]string, wideAccountCount)
	}
	for index := range accounts {
		accounts[index] = fmt.Sprintf("%s{%x.%d}/", prefix, c.random.IntN(1<<16), index)
	}
	c.open = &record.LedgerHistory{Ledger: bank.NewLedger(accounts, 0), Prefix: prefix}
	c.emitEvent(&record.LedgerEvent{Prefix: prefix, Accounts: accounts})
}

// runRequest retries most unknown outcomes.
func (c *ledgerClient) runRequest() {
	c.mutex.Lock()
	if c.open == nil || len(c.open.Transactions) >= c.transactionLimit {
		c.openLedger()
	}
	ledger := c.open
	t, key := ledger.DrawRequest(c.random, getLedgerTime())
	c.mutex.Unlock()
	for deadline := time.Now().Add(retryTimeout); time.Now().Before(deadline); {
		if call := c.sendCall(ledger, t, key); t == nil || call.Outcome != bank.OutcomeUnknown || rand.IntN(10) == 0 || !c.sleepFor(rand.N(retryInterval)) {
			break
		}
	}
	if rand.IntN(50) == 0 && c.options.Restrictions.getSite() == "" {
		c.readSnapshot(ledger)
	}
}

// sendCall makes one attempt of t, or else one read of key.
func (c *ledgerClient) sendCall(ledger *record.LedgerHistory, t *bank.Transaction, key string) *bank.Call {
	c.mutex.Lock()
	call := ledger.StartCall(t, key, getLedgerTime())
	if t != nil {
		c.emitEvent(&record.LedgerEvent{Prefix: ledger.Prefix, Call: call})
	}
	c.mutex.Unlock()
	var answer bank.Answer
	requiresBothSites := c.drawBothSites()
	_, err := c.runCall(func(ctx context.Context, target store) (err error) {
		if t == nil {
			answer, err = readAccount(ctx, target.selectView(view{requireBothSites: requiresBothSites}), call)
		} else {
			answer, err = commitTransfer(ctx, target, t, requiresBothSites)
		}
		return err
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		if !slices.ContainsFunc(ledger.Calls, func(other *bank.Call) bool { return other != call && other.Transaction == t }) {
			finalizeFirstRejection(err)
		}
		answer = convertFailure(err)
	}
	if answer.Outcome != bank.OutcomeUnknown {
		call.Answer = answer
		call.End = getLedgerTime()
		c.emitEvent(&record.LedgerEvent{Prefix: ledger.Prefix, Call: call})
	}
	return call
}

func readAccount(ctx context.Context, target store, call *bank.Call) (bank.Answer, error) {
	answer := bank.Answer{Outcome: bank.OutcomeOK, Values: bank.Values{}, Versions: map[string]uint64{}}
	if call.IsScan() {
		page, err := target.Scan(ctx, client.ScanOptions{Prefix: []byte(call.Key), Limit: client.MaxScanLimit})
		for _, item := range page.Items {
			answer.Values[string(item.Key)], answer.Versions[string(item.Key)] = string(item.Value), item.Version
		}
		return answer, err
	}
	item, err := target.Get(ctx, []byte(call.Key))
	if client.GetCode(err) == client.CodeNotFound {
		return answer, nil
	}
	answer.Values[call.Key] = string(item.Value)
	return answer, err
}

// commitTransfer gives one attempt in fifty a deadline that often expires in flight.
func commitTransfer(ctx context.Context, target store, t *bank.Transaction, requiresBothSites bool) (bank.Answer, error) {
	request := &client.Transaction{RequestID: []byte(t.RequestID), RequireBothSites: requiresBothSites}
	for _, condition := range t.Conditions {
		request.Conditions = append(request.Conditions, client.Condition{Key: []byte(condition.Key), Version: condition.Version})
	}
	for _, write := range t.Writes {
		converted := client.Write{Key: []byte(write.Key), Value: []byte(write.Value), Delete: write.Add == nil && write.Value == ""}
		if add := write.Add; add != nil {
			converted.Add = &client.Addition{Amount: add.Amount, Min: omitBound(add.Min, math.MinInt64), Max: omitBound(add.Max, math.MaxInt64)}
		}
		request.Writes = append(request.Writes, converted)
	}
	if rand.IntN(50) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, rand.N(10*time.Millisecond))
		defer cancel()
	}
	result, err := target.Commit(ctx, request)
	return bank.Answer{Outcome: bank.OutcomeOK, StateID: result.StateID, IsInBothSites: result.BothSites, Counters: result.Counters}, err
}

func omitBound(bound, unlimited int64) *int64 {
	if bound == unlimited {
		return nil
	}
	return &bound
}

// convertFailure passes the code of an unexpected rejection on as the outcome, which no serial order explains.
func convertFailure(err error) bank.Answer {
	failure := setFailure(&record.Call{}, err)
	answer := bank.Answer{Outcome: bank.Outcome(failure.Code), StateID: failure.StateID, FailedIndex: failure.FailedCondition}
	switch {
	case failure.Code == client.CodePartlyApplied:
	case failure.Outcome != client.OutcomeNotApplied:
		return bank.Answer{}
	case failure.Code == client.CodeOutOfBounds:
		if answer.FailedIndex = failure.FailedWrite; !failure.IsCurrentValueUnknown {
			answer.Counters = []int64{failure.CurrentValue}
		}
	case !isRejection[failure.Code]:
		return bank.Answer{Outcome: bank.OutcomeRefused}
	}
	return answer
}

var isRejection = map[client.Code]bool{
	client.CodeConditionFailed: true, client.CodeOverflow: true, client.CodeNotInteger: true, client.CodeRequestIDReused: true,
	client.CodeInvalid: true, client.CodeLimitExceeded: true,
}

func (c *ledgerClient) readSnapshot(ledger *record.LedgerHistory) {
	if state, err := c.scanNewSnapshot(context.Background(), ledger.Prefix); err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.emitEvent(&record.LedgerEvent{Prefix: ledger.Prefix, State: state})
	}
}

// scanNewSnapshot takes a snapshot, and returns its keys with prefix.
func (r *recorder) scanNewSnapshot(ctx context.Context, prefix string) (*record.LedgerState, error) {
	state := &record.LedgerState{Source: record.LedgerSourceSnapshot, Interval: record.Interval{Start: record.GetTime()}}
	snapshot, err := r.goClients[0].CreateSnapshot(ctx)
	if state.End = record.GetTime(); err != nil {
		return nil, err
	}
	state.Values, err = scanValues(ctx, r.goClients[0].WithSnapshot(snapshot), prefix)
	return state, err
}

func scanValues(ctx context.Context, source *client.Client, prefix string) (bank.Values, error) {
	values := bank.Values{}
	return values, scanItems(ctx, source, prefix, func(item client.Item) { values[string(item.Key)] = string(item.Value) })
}

func scanItems(ctx context.Context, source *client.Client, prefix string, consume func(client.Item)) error {
	for options := (client.ScanOptions{Prefix: []byte(prefix), Unordered: true, Limit: client.MaxScanLimit}); ; {
		page, err := source.Scan(ctx, options)
		for _, item := range page.Items {
			consume(item)
		}
		if options.Cursor = page.Cursor; err != nil || len(page.Cursor) == 0 {
			return err
		}
	}
}
