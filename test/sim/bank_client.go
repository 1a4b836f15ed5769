package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/bank"
)

const (
	// BankPrefix starts every key and request ID of a Bank.
	BankPrefix = "bank/"
	// maxBankRequestCount bounds the requests in progress, and so the search for a serial order.
	maxBankRequestCount = 10
	// maxBurstDuration is about the time from a transaction's first prepare to its last resolve.
	maxBurstDuration = 8 * time.Millisecond
)

// Bank runs the workload of package bank in bursts of overlapping requests. Its requests are not among Cluster.Operations.
type Bank struct {
	cluster *Cluster
	// Ledgers are in the order of their creation. The last one gets the new transactions.
	Ledgers []*bank.Ledger
	// IsWide gives each new ledger one account in every shard, instead of 2 to 5 in any shards.
	IsWide bool
	// BothSitesRate is the share of requests that require both sites.
	BothSitesRate float64

	// workload identifies the running StartWorkload, and is nil without one.
	workload *time.Duration
	isPaused bool
	// transactionLimit is that of the last ledger.
	transactionLimit int
	requestCount     int
	targets          map[base.ShardID]*Process
	// generation and firstStateID are those of the last checked promotion.
	generation     base.Generation
	firstStateID   base.StateID
	highestStateID base.StateID
	// abandonedCount is the number of Ledgers that a salvage may have changed.
	abandonedCount int
}

func newBank(c *Cluster) *Bank {
	return &Bank{cluster: c, BothSitesRate: 0.1, targets: map[base.ShardID]*Process{}, generation: 1}
}

// StartBank starts the workload, except in every fifth seed, which stands for a cluster without transactions across tags.
func (c *Cluster) StartBank() {
	if c.Options.Seed%5 != 0 {
		c.Bank.StartWorkload(c.DrawDuration(200*time.Millisecond, time.Second))
	}
}

// StartWorkload starts a burst on average once per interval, until StopWorkload or StopClients.
func (b *Bank) StartWorkload(interval time.Duration) {
	b.workload = &interval
	var scheduleBurst func()
	scheduleBurst = func() {
		b.cluster.Schedule(b.cluster.DrawDuration(0, 2*interval), func() {
			if b.workload == &interval {
				b.StartBurst()
				scheduleBurst()
			}
		})
	}
	scheduleBurst()
}

// StopWorkload ends the bursts and the retries. Attempts that are in progress continue.
func (b *Bank) StopWorkload() { b.workload = nil }

// IsIdle reports whether no request is in progress.
func (b *Bank) IsIdle() bool { return b.requestCount == 0 }

// RunIntoBurst often returns while transactions are in progress, so that a fault at that instant interrupts them.
func (b *Bank) RunIntoBurst() {
	if b.workload != nil && b.cluster.DrawChance(0.5) {
		b.StartBurst()
		b.cluster.RunFor(b.cluster.DrawDuration(0, 2*maxBurstDuration))
	}
}

// ScheduleBurstBefore is RunIntoBurst for a fault that begins after delay.
func (b *Bank) ScheduleBurstBefore(delay time.Duration) {
	if b.workload != nil {
		b.cluster.Schedule(max(0, delay-b.cluster.DrawDuration(0, 2*maxBurstDuration)), b.StartBurst)
	}
}

// StartBurst starts a few requests, and sometimes a snapshot, within maxBurstDuration. It does nothing without a workload.
func (b *Bank) StartBurst() {
	c := b.cluster
	if b.workload == nil {
		return
	}
	for range 1 + c.Random.IntN(8) {
		c.Schedule(c.DrawDuration(0, maxBurstDuration), b.startRandomRequest)
	}
	if c.DrawChance(0.2) {
		c.Schedule(c.DrawDuration(0, maxBurstDuration), b.checkNewSnapshot)
	}
}

func (b *Bank) getOpenLedger() *bank.Ledger {
	c := b.cluster
	if count := len(b.Ledgers); count > b.abandonedCount && len(b.Ledgers[count-1].Transactions) < b.transactionLimit && !b.Ledgers[count-1].IsBroken() {
		return b.Ledgers[count-1]
	}
	var accounts []string
	if b.IsWide {
		for _, shard := range c.Random.Perm(c.Options.ShardCount) {
			accounts = append(accounts, fmt.Sprintf("%s%d/%s/", BankPrefix, len(b.Ledgers), c.GetKeyPrefix(base.ShardID(shard))))
		}
	} else {
		for index := range 2 + c.Random.IntN(4) {
			accounts = append(accounts, fmt.Sprintf("%s%d/{%[2]d.%d}/", BankPrefix, len(b.Ledgers), index))
		}
	}
	b.Ledgers, b.transactionLimit = append(b.Ledgers, bank.NewLedger(accounts, uint64(b.firstStateID))), 10+c.Random.IntN(40)
	return b.Ledgers[len(b.Ledgers)-1]
}

func (b *Bank) startRandomRequest() {
	c := b.cluster
	if b.workload == nil || b.isPaused || b.requestCount >= maxBankRequestCount {
		return
	}
	ledger, deadline := b.getOpenLedger(), c.now+c.DrawDuration(0, operationTimeout)
	t, key := ledger.DrawRequest(c.Random, c.now)
	r := b.newRequest(ledger, t, key, func() bool { return b.workload != nil && c.now < deadline })
	r.request.RequireBothSites = c.DrawChance(b.BothSitesRate)
	if c.DrawChance(0.05) {
		r.request.Timeout = c.DrawDuration(time.Millisecond, DrawItem(c, []time.Duration{maxBurstDuration, time.Second}))
	}
	r.sendAttempt()
}

// bankRequest is a transaction or a read with its retries.
type bankRequest struct {
	*Bank
	ledger      *bank.Ledger
	transaction *bank.Transaction
	key         string
	request     command.Request
	shouldRetry func() bool
	// answered is the first call that has a result, or nil.
	answered *bank.Call
}

// newRequest counts the request as in progress, so its sendAttempt must follow.
func (b *Bank) newRequest(ledger *bank.Ledger, t *bank.Transaction, key string, shouldRetry func() bool) *bankRequest {
	b.requestCount++
	return &bankRequest{Bank: b, ledger: ledger, transaction: t, key: key, request: b.encodeRequest(t, key), shouldRetry: shouldRetry}
}

func (b *Bank) encodeRequest(t *bank.Transaction, key string) command.Request {
	shardCount := b.cluster.Options.ShardCount
	if t == nil {
		query := command.Query{Kind: command.QueryGet, Key: []byte(key)}
		if (&bank.Call{Key: key}).IsScan() {
			query.Kind, query.Limit = command.QueryScan, command.MaxPageItemCount
		}
		return command.Request{Shard: topology.ComputeShard(query.Key, shardCount), Query: query}
	}
	update := &command.Command{RequestID: []byte(t.RequestID)}
	for _, condition := range t.Conditions {
		update.Conditions = append(update.Conditions, command.Condition{Key: []byte(condition.Key), Version: base.Version(condition.Version)})
	}
	for _, write := range t.Writes {
		update.Writes = append(update.Writes, command.Write{
			Key: []byte(write.Key), Value: []byte(write.Value), Delete: write.Add == nil && write.Value == "", Add: (*command.Addition)(write.Add),
		})
	}
	home, err := command.ValidateTransaction(update, shardCount)
	if err != nil {
		b.cluster.Failf("validate %s: %v", t, err)
	}
	return command.Request{Shard: home, Command: command.AppendCommand(nil, update), IsMultiTag: update.IsMultiTag()}
}

// sendAttempt keeps using a leader until that one fails. An attempt without a response overlaps the next one.
func (r *bankRequest) sendAttempt() {
	c, shard, isOver := r.cluster, r.request.Shard, false
	endAttempt := func(next *Process, backoff time.Duration) {
		if isOver {
			return
		}
		if isOver, r.targets[shard] = true, next; r.answered != nil || !r.shouldRetry() {
			r.requestCount--
		} else {
			c.Schedule(backoff, r.sendAttempt)
		}
	}
	target := r.targets[shard]
	if target == nil {
		target = DrawItem(c, c.GetNodes())
	}
	if !target.IsRunning() {
		endAttempt(nil, 10*time.Millisecond)
		return
	}
	c.Schedule(AttemptTimeout, func() { endAttempt(nil, 0) })
	r.submitCall(target, func(response *command.Response) {
		switch {
		case response.Code == command.CodeOK:
			endAttempt(target, 0)
		case response.Leader != 0:
			endAttempt(c.GetProcess(response.Leader), 5*time.Millisecond)
		default:
			endAttempt(nil, c.DrawDuration(0, 100*time.Millisecond))
		}
	})
}

// submitCall records the call and, unless the network loses it, its response.
func (r *bankRequest) submitCall(target *Process, done func(*command.Response)) {
	c, hasResponse := r.cluster, false
	call := r.ledger.StartCall(r.transaction, r.key, c.now)
	target.Run.scheduleDeadline(c.Options.Settings.MaxWriteStall, func() bool { return hasResponse }, call)
	target.SubmitRequest(r.request, func(response *command.Response) {
		if hasResponse {
			c.Failf("I10: %s answered twice: %s", target, call)
		}
		hasResponse, response = true, new(*response)
		response.Page.Items = slices.Clone(response.Page.Items)
		c.recordDigest(fmt.Append(nil, response.Code, response.StateID, response.Result))
		if response.Code == command.CodeOK {
			c.checkResponder(target, response)
		}
		if r.workload != nil && c.DrawChance(responseLossRate) {
			return
		}
		c.Schedule(c.DrawDuration(50*time.Microsecond, time.Millisecond), func() {
			r.recordAnswer(call, response)
			c.Logf("BANK %s code=%s %s", target, response.Code, call)
			done(response)
		})
	})
}

var bankOutcomes = map[command.Status]bank.Outcome{
	command.StatusApplied: bank.OutcomeOK, command.StatusConditionFailed: bank.OutcomeConditionFailed, command.StatusOutOfBounds: bank.OutcomeOutOfBounds,
	command.StatusPartlyApplied: bank.OutcomePartlyApplied,
}

func (r *bankRequest) recordAnswer(call *bank.Call, response *command.Response) {
	c, result := r.cluster, response.Result
	if response.Code == command.CodeInvalid {
		c.Failf("a valid request was refused as invalid: %s", call)
	}
	if response.Code != command.CodeOK {
		if !response.Code.IsOutcomeUnknown() {
			call.End, call.Outcome = c.now, bank.OutcomeRefused
		}
		c.Counts["bank: "+response.Code.String()]++
		return
	}
	call.Answer = bank.Answer{
		End: c.now, Outcome: bankOutcomes[result.Status], StateID: uint64(response.StateID),
		MayBeRevived:  response.MayBeRevived || result.HasAbortedAttempt && !response.BothSites,
		IsInBothSites: response.BothSites || r.request.RequireBothSites || response.StateID.GetMode() == base.ModeSync,
		FailedIndex:   result.FailedCondition, Counters: result.Counters.ListValues(),
	}
	if call.Transaction == nil {
		call.Outcome, call.Values, call.Versions = bank.OutcomeOK, bank.Values{}, map[string]uint64{}
		for _, item := range response.Page.Items {
			key := call.Key
			if call.IsScan() {
				key = string(item.Key)
			}
			call.Values[key], call.Versions[key] = string(item.Value), uint64(item.Version)
		}
	} else if c.Counts["bank: transaction "+string(call.Outcome)]++; call.Outcome == bank.OutcomeUnknown && !r.isAbandoned(r.ledger) {
		c.Failf("unexpected result=%+v: %s", result, call)
	}
	if r.highestStateID = max(r.highestStateID, response.StateID); r.answered == nil {
		r.answered = call
	}
}
