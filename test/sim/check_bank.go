package sim

import (
	"maps"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/bank"
)

// snapshotReadTimeout is how long a Bank tries to read a snapshot from random nodes.
const snapshotReadTimeout = 5 * time.Second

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
		b.readSnapshot(snapshot, ledger.Accounts, bank.Values{}, c.now+snapshotReadTimeout, checkValues)
		c.Schedule(c.DrawDuration(0, snapshotReadTimeout), func() {
			b.readSnapshot(snapshot, ledger.Accounts, bank.Values{}, c.now+snapshotReadTimeout, checkValues)
		})
	})
}

// readSnapshot adds the keys of accounts to values, and calls done unless deadline passes or a node stops first.
func (b *Bank) readSnapshot(snapshot base.Snapshot, accounts []string, values bank.Values, deadline time.Duration, done func(bank.Values)) {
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
			for _, item := range response.Page.Items {
				values[string(item.Key)] = string(item.Value)
			}
			accounts, delay = accounts[1:], 0
		}
		c.Schedule(delay, func() { b.readSnapshot(snapshot, accounts, values, deadline, done) })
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

// CheckRecovery verifies that a command, which began at startedAt, has left each ledger in a state that satisfies cut. Later answers
// have at least firstStateID. Requests that are in progress continue.
func (b *Bank) CheckRecovery(operation string, startedAt time.Duration, firstStateID base.StateID, cut bank.Cut) {
	c := b.cluster
	b.isPaused = true
	clear(b.targets)
	for _, ledger := range b.Ledgers[b.abandonedCount:] {
		if ledger.IsBroken() {
			continue
		}
		recovery := bank.Recovery{Start: startedAt, FirstStateID: uint64(firstStateID), ReadStart: c.now}
		recovery.Values = b.ReadLedger(ledger)
		recovery.ReadEnd = c.now
		b.RequireValid(ledger, operation, ledger.CheckRecovery(recovery, cut))
		c.Counts["bank: transaction broken by "+operation] += len(ledger.ListBroken(recovery.Values))
	}
	b.isPaused, b.generation, b.firstStateID = false, c.Generation, firstStateID
}

// CheckPromotion verifies I2, I8 and I15 for transactions across tags, and that only a confirmed loss splits one. hasImportedShard
// is set if the promotion left a shard unavailable, which has returned since.
func (b *Bank) CheckPromotion(report *twinkvv1.PromotionReport, startedAt time.Duration, hasImportedShard bool) {
	hasLostDisk := hasImportedShard || len(report.RolledBackNodes)+len(report.RestartedNodes) > 0 ||
		slices.ContainsFunc(report.Shards, func(affected *twinkvv1.AffectedShard) bool { return len(affected.MissingMembers) > 0 })
	isPlainOutsideSync := report.LastMode != base.ModeSync.String() && report.Snapshot == "" && report.ConsistentBeforeStateId == 0
	b.CheckRecovery("a promotion", startedAt, base.StateID(report.StateId), bank.Cut{
		IsOrdered: report.Consistent, MayBePartial: !report.Consistent && (hasLostDisk || isPlainOutsideSync),
		IsProtected: func(call *bank.Call) bool {
			isListed := slices.Contains(report.PossiblyMissingStateIds, call.StateID) ||
				report.LaterStatesPossiblyMissing && call.StateID > report.HighestAckedStateId
			return !isListed || call.IsInBothSites && !hasLostDisk
		},
	})
}

// CheckCalls verifies the calls so far.
func (b *Bank) CheckCalls() {
	for _, ledger := range b.Ledgers[b.abandonedCount:] {
		b.RequireValid(ledger, "the history", ledger.CheckCalls())
	}
}

// AbandonLedgers precedes a salvage, which deletes keys outside any transaction.
func (b *Bank) AbandonLedgers() {
	b.CheckCalls()
	b.abandonedCount = len(b.Ledgers)
}

// CheckConvergence expects a settled cluster without a workload. It retries half of the unknown outcomes, reads every account,
// and verifies the whole history.
func (b *Bank) CheckConvergence() {
	c := b.cluster
	for _, ledger := range b.Ledgers {
		if b.isAbandoned(ledger) {
			b.ReadLedger(ledger)
			continue
		}
		for _, t := range ledger.ListRetryable(c.now + convergenceTimeout) {
			isAnswered := slices.ContainsFunc(ledger.Calls, func(call *bank.Call) bool { return call.Transaction == t && call.IsAnswered() })
			if !isAnswered && c.DrawChance(0.5) || c.DrawChance(0.05) {
				b.runRequests("the retry of "+t.String(), []*bankRequest{b.newRequest(ledger, t, "", func() bool { return true })})
			}
		}
		b.RequireValid(ledger, "the last read", ledger.CheckValues(b.ReadLedger(ledger)))
	}
	b.CheckCalls()
}
