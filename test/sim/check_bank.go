package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/bank"
)

// snapshotReadTimeout is how long a Bank tries to read a snapshot from random nodes.
const snapshotReadTimeout = 5 * time.Second

// splitRetryTimeout is how long a Bank repeats a transaction that a recovery has split.
const splitRetryTimeout = 3 * time.Second

// RequireValid fails the simulation if err, the result of a check of ledger after operation, is not nil.
func (b *Bank) RequireValid(ledger *bank.Ledger, operation string, err error) {
	if err != nil {
		b.cluster.Logf("history:\n%s", ledger.DescribeHistory())
		b.cluster.Failf("%s, accounts=%v: %v", operation, ledger.Accounts[:min(len(ledger.Accounts), 5)], err)
	}
}

func (b *Bank) isAbandoned(ledger *bank.Ledger) bool {
	return slices.Index(b.Ledgers, ledger) < b.abandonedCount || ledger.IsBroken()
}

// checkNewSnapshot requests a snapshot, and reads the last ledger from it, at once and again later.
func (b *Bank) checkNewSnapshot() {
	c := b.cluster
	if len(b.Ledgers) == 0 || b.isPaused {
		return
	}
	ledger, requestedAt := b.Ledgers[len(b.Ledgers)-1], c.now
	segment := ledger.GetSegment()
	c.RequestSnapshot(func(snapshot base.Snapshot) {
		cut := bank.Cut{IsOrdered: true, End: c.now, IsProtected: func(call *bank.Call) bool { return call.End < requestedAt }}
		checkValues := func(values bank.Values) {
			if snapshot.Generation != b.generation || segment != ledger.GetSegment() || b.isAbandoned(ledger) {
				return
			}
			if cut.Values != nil && !maps.Equal(cut.Values, values) {
				c.Failf("I12: the snapshot of epoch=%d was read as %v, and as %v", snapshot.Epoch, cut.Values, values)
			}
			cut.Values = values
			b.RequireValid(ledger, "snapshot "+snapshot.String(), segment.CheckCut(cut))
			c.Counts["bank: snapshot"]++
		}
		b.readSnapshot(snapshot, ledger, ledger.Accounts, bank.Values{}, c.now+snapshotReadTimeout, checkValues)
		c.Schedule(c.DrawDuration(0, snapshotReadTimeout), func() {
			b.readSnapshot(snapshot, ledger, ledger.Accounts, bank.Values{}, c.now+snapshotReadTimeout, checkValues)
		})
	})
}

// readSnapshot adds the keys of accounts to values, and calls done unless deadline passes or a node stops first.
func (b *Bank) readSnapshot(snapshot base.Snapshot, ledger *bank.Ledger, accounts []string, values bank.Values, deadline time.Duration, done func(bank.Values)) {
	c := b.cluster
	if len(accounts) == 0 {
		done(values)
		return
	}
	request := b.encodeRequest(nil, accounts[0])
	request.Query.Snapshot = &snapshot
	holders := c.SelectProcesses(func(p *Process) bool { return p.GetGroup(request.Shard) != nil })
	if len(holders) == 0 || c.now > deadline || b.workload == nil {
		return
	}
	DrawItem(c, holders).SubmitRequest(request, func(response *command.Response) {
		delay := c.DrawDuration(0, 100*time.Millisecond)
		if response.Code == command.CodeOK {
			scan := &bank.Call{Key: accounts[0], Answer: bank.Answer{End: c.now}}
			if recordPage(scan, response.Page); !b.isAbandoned(ledger) && snapshot.Generation == b.generation {
				b.RequireValid(ledger, "snapshot "+snapshot.String(), ledger.CheckQuota(scan))
			}
			maps.Copy(values, scan.Values)
			accounts, delay = accounts[1:], 0
		}
		c.Schedule(delay, func() { b.readSnapshot(snapshot, ledger, accounts, values, deadline, done) })
	})
}

// runRequests retries each request until it has a result.
func (b *Bank) runRequests(description string, requests []*bankRequest) {
	for _, r := range requests {
		r.sendAttempt()
	}
	b.cluster.WaitUntil(description, convergenceTimeout, func() bool {
		return !slices.ContainsFunc(requests, func(r *bankRequest) bool { return r.answered == nil })
	})
}

// ReadLedger returns the keys that ledger had at one instant. It scans until two rounds agree, which suffices because each
// transaction changes a receipt. A scan waits for the intents of its account, so this also requires that those are resolved.
func (b *Bank) ReadLedger(ledger *bank.Ledger) (values bank.Values) {
	for {
		var scans []*bankRequest
		for _, account := range ledger.Accounts {
			scans = append(scans, b.newRequest(ledger, nil, account, func() bool { return true }))
		}
		b.runRequests("the scans of "+ledger.Accounts[0], scans)
		next := bank.Values{}
		for _, scan := range scans {
			maps.Copy(next, scan.answered.Values)
		}
		if values != nil && maps.Equal(values, next) {
			return values
		}
		values = next
	}
}

// ListCheckedLedgers omits those that a salvage or a confirmed loss has broken.
func (b *Bank) ListCheckedLedgers() []*bank.Ledger {
	return slices.DeleteFunc(slices.Clone(b.Ledgers[b.abandonedCount:]), (*bank.Ledger).IsBroken)
}

// CheckLedger reads ledger after operation, and verifies its keys and its history. It returns the keys.
func (b *Bank) CheckLedger(operation string, ledger *bank.Ledger) bank.Values {
	values := b.ReadLedger(ledger)
	if !b.isAbandoned(ledger) {
		b.RequireValid(ledger, operation, errors.Join(ledger.CheckValues(values), ledger.CheckCalls()))
	}
	return values
}

// CheckRecovery verifies that a command, which began at startedAt, has left each ledger in a state that satisfies cut. Later answers
// have at least firstStateID, which may be zero if no earlier call is in progress. Requests that are in progress continue.
func (b *Bank) CheckRecovery(operation string, startedAt time.Duration, firstStateID base.StateID, cut bank.Cut) {
	b.startSegments(operation, b.ListCheckedLedgers(), startedAt, firstStateID, func(ledger *bank.Ledger, recovery bank.Recovery) error { return ledger.CheckRecovery(recovery, cut) })
}

// CheckRewind verifies that a command has returned each ledger to a snapshot that was taken from earliest to latest. No call
// may be in progress.
func (b *Bank) CheckRewind(operation string, earliest, latest time.Duration) {
	b.checkRewind(operation, b.ListCheckedLedgers(), earliest, latest)
}

// CheckLedgerRewind is CheckRewind for a command that must have left the other ledgers unchanged.
func (b *Bank) CheckLedgerRewind(operation string, rewound *bank.Ledger, earliest, latest time.Duration) {
	b.checkRewind(operation, []*bank.Ledger{rewound}, earliest, latest)
	for _, ledger := range b.ListCheckedLedgers() {
		b.CheckLedger(operation, ledger)
	}
}

func (b *Bank) checkRewind(operation string, ledgers []*bank.Ledger, earliest, latest time.Duration) {
	b.startSegments(operation, ledgers, b.cluster.now, 0, func(ledger *bank.Ledger, recovery bank.Recovery) error {
		source := ledger.FindSegment(earliest)
		ledger.StartSegment(recovery)
		return source.CheckCut(bank.Cut{
			Values: recovery.Values, End: latest, IsOrdered: true, IsProtected: func(call *bank.Call) bool { return call.End < earliest },
		})
	})
}

// AdoptLedgers continues the ledgers of a lost cluster in this empty one, which has the same clock.
func (b *Bank) AdoptLedgers(lost *Bank) {
	b.Ledgers, b.abandonedCount = lost.Ledgers, lost.abandonedCount
	for _, ledger := range b.Ledgers {
		ledger.StartSegment(bank.Recovery{Start: b.cluster.now, ReadStart: b.cluster.now, ReadEnd: b.cluster.now})
	}
}

// PermitReapplication precedes each run of `dr reconcile apply`.
func (b *Bank) PermitReapplication() {
	for _, ledger := range b.Ledgers {
		ledger.PermitReapplication(b.cluster.now)
	}
}

func (b *Bank) startSegments(
	operation string, ledgers []*bank.Ledger, startedAt time.Duration, firstStateID base.StateID, checkLedger func(*bank.Ledger, bank.Recovery) error,
) {
	c := b.cluster
	b.isPaused = true
	clear(b.targets)
	for _, ledger := range ledgers {
		recovery := bank.Recovery{Start: startedAt, FirstStateID: uint64(firstStateID), ReadStart: c.now}
		recovery.Values = b.ReadLedger(ledger)
		recovery.ReadEnd = c.now
		b.RequireValid(ledger, operation, checkLedger(ledger, recovery))
		c.Counts["bank: transaction broken by "+operation] += len(ledger.ListBroken(recovery.Values))
		if ledger.IsBroken() {
			b.retrySplitTransactions(operation, ledger)
		}
	}
	b.isPaused, b.generation, b.firstStateID = false, c.Generation, firstStateID
}

// retrySplitTransactions follows the recovery that has broken ledger. A retry gets no result while writes are held.
func (b *Bank) retrySplitTransactions(operation string, ledger *bank.Ledger) {
	c, segment := b.cluster, ledger.GetSegment()
	deadline, retryable := c.now+splitRetryTimeout, ledger.ListRetryable(c.now+splitRetryTimeout)
	var retries []*bankRequest
	for _, t := range ledger.ListBroken(segment.Values) {
		if slices.Contains(retryable, t) {
			retry := b.newRequest(ledger, t, "", func() bool { return c.now < deadline })
			retries = append(retries, retry)
			retry.sendAttempt()
		}
	}
	c.WaitUntil("the retries of split transactions", convergenceTimeout, func() bool {
		return c.now >= deadline || !slices.ContainsFunc(retries, func(r *bankRequest) bool { return r.answered == nil })
	})
	b.RequireValid(ledger, "the retries after "+operation, segment.CheckSplitRetries())
}

// RetryRecentTransactions repeats some transactions of the last two ledgers, until each has a result. Writes must not be held.
func (b *Bank) RetryRecentTransactions() {
	c, ledgers := b.cluster, b.ListCheckedLedgers()
	for _, ledger := range ledgers[max(0, len(ledgers)-2):] {
		for _, t := range ledger.ListRetryable(c.now + convergenceTimeout) {
			if c.DrawChance(0.2) {
				b.runRequests("the retry of "+t.String(), []*bankRequest{b.newRequest(ledger, t, "", func() bool { return true })})
			}
		}
	}
}

// CheckPromotion verifies I2, I8 and I15 for transactions across tags, and that none is split unless the report admits it. hasImportedShard
// is set if the promotion left a shard unavailable, which has returned since.
func (b *Bank) CheckPromotion(report *twinkvv1.PromotionReport, startedAt time.Duration, hasImportedShard bool) {
	hasLostDisk := hasImportedShard || len(report.RolledBackNodes)+len(report.RestartedNodes) > 0 ||
		slices.ContainsFunc(report.Shards, func(affected *twinkvv1.AffectedShard) bool { return len(affected.MissingMembers) > 0 })
	// The report describes only the survivors, which may have had no transaction.
	mayBePartial := report.MultiTagTransactions == verdict.TransactionsPossiblyPartial || report.MultiTagTransactions == "" && hasImportedShard
	b.cluster.Counts["bank: promotion with multi_tag_transactions="+report.MultiTagTransactions]++
	b.CheckRecovery("a promotion", startedAt, base.StateID(report.StateId), bank.Cut{
		IsOrdered: report.Consistent, MayBePartial: mayBePartial,
		IsProtected: func(call *bank.Call) bool {
			isListed := slices.Contains(report.PossiblyMissingStateIds, call.StateID) ||
				report.LaterStatesPossiblyMissing && call.StateID > report.HighestAckedStateId
			return !isListed || call.IsInBothSites && !hasLostDisk
		},
	})
}

// CheckPartialRefusal fails the simulation unless a fault explains why a promotion of site without flags, which began at startedAt,
// cannot keep transactions whole.
func (c *Cluster) CheckPartialRefusal(site base.SiteID, startedAt time.Duration, refusal error) {
	survivors := c.listSurvivors(site, startedAt)
	isJustified := c.collectSurvivorFacts(site, survivors).hasUnknownDisk || c.GetSummary().GetSwitchoverRunning()
	for shard, surviving := range c.listSurvivingShards(survivors) {
		isJustified = isJustified || len(surviving.holders) == 0 || c.mayLackHistory(site, base.ShardID(shard))
	}
	if c.Counts["bank: promotion that needs a confirmation"]++; !isJustified {
		c.Failf("I14: nothing justifies the refusal %q", refusal)
	}
}

// CheckCalls verifies the calls so far.
func (b *Bank) CheckCalls() {
	for _, ledger := range b.Ledgers[b.abandonedCount:] {
		b.RequireValid(ledger, "the history", ledger.CheckCalls())
	}
}

// AbandonLedgers precedes a salvage, which deletes keys outside any transaction.
func (b *Bank) AbandonLedgers() {
	if b.generation == b.cluster.Generation { // Otherwise a promotion has not been checked yet.
		b.CheckCalls()
	}
	b.abandonedCount = len(b.Ledgers)
}

// CheckConvergence expects a settled cluster without a workload. It retries half of the unknown outcomes, reads every account,
// and verifies the whole history, and that no record of a transaction remains.
func (b *Bank) CheckConvergence() {
	c := b.cluster
	for _, ledger := range b.Ledgers {
		for _, t := range ledger.ListRetryable(c.now + convergenceTimeout) {
			isAnswered := slices.ContainsFunc(ledger.Calls, func(call *bank.Call) bool { return call.Transaction == t && call.IsAnswered() })
			if !b.isAbandoned(ledger) && (!isAnswered && c.DrawChance(0.5) || c.DrawChance(0.05)) {
				b.runRequests("the retry of "+t.String(), []*bankRequest{b.newRequest(ledger, t, "", func() bool { return true })})
			}
		}
		b.CheckLedger("the last read", ledger)
	}
	if len(b.Ledgers) > 0 {
		c.WaitUntilTransactionsForgotten()
	}
}

// LoadTransactions returns the stored records of the leader of shard, and none without a leader.
func (c *Cluster) LoadTransactions(shard base.ShardID) *transaction.Table {
	leader := c.FindLeader(shard)
	if leader == nil {
		return &transaction.Table{}
	}
	table, err := leader.GetNode().GetStore().LoadTransactions(shard)
	if err != nil {
		c.Failf("load the transactions of shard=%d on %s: %v", shard, leader, err)
	}
	return table
}

// WaitUntilTransactionsForgotten expects sync and no workload.
func (c *Cluster) WaitUntilTransactionsForgotten() {
	c.PollUntil("the end of all intents, decisions and vote records", 20*time.Second, func() bool {
		for shard := range base.ShardID(c.Options.ShardCount) {
			if table := c.LoadTransactions(shard); table.CountIntents()+table.CountRetainedRecords() > 0 {
				return false
			}
		}
		return true
	})
}
