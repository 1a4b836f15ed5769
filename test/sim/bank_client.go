package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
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
	// recoveryToken is the highest of any response. requiredTokens has the one that the calls of a transaction send, or zero.
	recoveryToken  recoverytoken.Token
	requiredTokens map[*bank.Transaction]recoverytoken.Token
}

// quotaTTLs are the choices for bank.Ledger.QuotaTTLs. The longer ones can end between a disaster and its `apply`.
var quotaTTLs = [][]time.Duration{nil, {20 * time.Millisecond, time.Second}, {time.Second, 5 * time.Second, 15 * time.Second}, {8 * time.Second, time.Minute, 100 * time.Hour}}

func newBank(c *Cluster) *Bank {
	return &Bank{cluster: c, BothSitesRate: 0.1, targets: map[base.ShardID]*Process{}, generation: 1, requiredTokens: map[*bank.Transaction]recoverytoken.Token{}}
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
	ledger := bank.NewLedger(accounts, uint64(b.firstStateID))
	ledger.QuotaTTLs = DrawItem(c, quotaTTLs)
	b.Ledgers, b.transactionLimit = append(b.Ledgers, ledger), 10+c.Random.IntN(40)
	return ledger
}

func (b *Bank) startRandomRequest() {
	c := b.cluster
	if b.workload == nil || b.isPaused || b.requestCount >= maxBankRequestCount {
		return
	}
	ledger, deadline := b.getOpenLedger(), c.now+c.DrawDuration(0, operationTimeout)
	previousCount := len(ledger.Transactions)
	t, key := ledger.DrawRequest(c.Random, c.now)
	if len(ledger.Transactions) > previousCount && c.DrawChance(0.5) {
		b.requiredTokens[t] = b.recoveryToken
	}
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
	if t.Quota != nil {
		update.Writes = append(update.Writes, makeQuotaWrite(t))
	}
	home, err := command.ValidateTransaction(update, shardCount)
	if err != nil {
		b.cluster.Failf("validate %s: %v", t, err)
	}
	claim := recoverytoken.Claim{Token: b.requiredTokens[t], IsCondition: b.requiredTokens[t] != 0}
	return command.Request{Shard: home, Command: command.AppendCommand(nil, update), IsMultiTag: update.IsMultiTag(), Claim: claim}
}

func makeQuotaWrite(t *bank.Transaction) command.Write {
	key := []byte(t.Quota.Account + bank.QuotaSuffix)
	if t.Quota.TTL == 0 {
		return command.Write{Key: key, Add: &command.Addition{Amount: t.GetQuotaAmount(), Min: math.MinInt64, Max: math.MaxInt64}}
	}
	return command.Write{Key: key, Value: fmt.Append(nil, t.GetQuotaAmount()), Expiry: command.MakeExpiry(t.Quota.TTL, time.Time{})}
}

// recordPage sets the keys that call, which is a read, has returned.
func recordPage(call *bank.Call, page command.Page) {
	call.Outcome, call.Values, call.Versions = bank.OutcomeOK, bank.Values{}, map[string]uint64{}
	for _, item := range page.Items {
		key := call.Key
		if call.IsScan() {
			key = string(item.Key)
		}
		if key == call.Key+bank.QuotaSuffix {
			call.Quota = bank.ParseQuota(string(item.Value), item.Expiry.IsSet())
		} else {
			call.Values[key], call.Versions[key] = string(item.Value), uint64(item.Version)
		}
	}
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
		case response.Leader != 0 && response.Leader != target.Spec.ID:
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
	token := r.request.Claim.Token
	call.Token, call.HasOutdatedToken = uint64(token), token != 0 && token.GetGeneration() < target.GetNode().GetIdentity().Generation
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
	command.StatusPartlyApplied:        bank.OutcomePartlyApplied,
	command.StatusRecoveryTokenChanged: bank.OutcomeTokenChanged,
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
		End: c.now, Outcome: bankOutcomes[result.Status], StateID: uint64(response.StateID), IsReplayed: result.Replayed,
		MayBeRevived:  response.MayBeRevived || result.HasAbortedAttempt && !response.BothSites,
		IsInBothSites: response.BothSites || r.request.RequireBothSites || response.StateID.GetMode() == base.ModeSync,
		FailedIndex:   result.FailedCondition, Counters: result.Counters.ListValues(),
	}
	if call.Transaction == nil {
		recordPage(call, response.Page)
	} else if c.Counts["bank: transaction "+string(call.Outcome)]++; call.Outcome == bank.OutcomeUnknown && !r.isAbandoned(r.ledger) {
		c.Failf("unexpected result=%+v: %s", result, call)
	}
	if t := call.Transaction; t != nil {
		if t.Quota != nil && t.Quota.TTL == 0 && call.Outcome == bank.OutcomeOK && len(call.Counters) > 0 {
			call.Counters = call.Counters[:len(call.Counters)-1]
		}
		r.checkToken(call, response)
	}
	r.recoveryToken = max(r.recoveryToken, response.RecoveryToken)
	if r.highestStateID = max(r.highestStateID, response.StateID); r.answered == nil {
		r.answered = call
	}
}

// checkToken verifies the answer to call. After a rejection of its token, half of the transactions use the new one from then on.
func (r *bankRequest) checkToken(call *bank.Call, response *command.Response) {
	c, isRejected := r.cluster, call.Outcome == bank.OutcomeTokenChanged
	if isRejected && (call.Token == 0 || call.Token >= uint64(response.RecoveryToken)) {
		c.Failf("a current token was rejected with token=%d: %s", response.RecoveryToken, call)
	}
	if call.HasOutdatedToken && call.Outcome == bank.OutcomeOK && !response.Result.Replayed {
		c.Failf("I10: a call with an outdated token was executed: %s", call)
	}
	if isRejected && c.DrawChance(0.5) {
		r.requiredTokens[call.Transaction] = max(r.requiredTokens[call.Transaction], response.RecoveryToken)
	}
}
