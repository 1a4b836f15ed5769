package recovery

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/sim"
)

// In half of the seeds, sim.Bank adds transactions across tags to the traffic. Its checks follow the same commands as those of the
// accounts. The other seeds stand for a cluster without such transactions, where a promotion or a restore has other defaults.

// ledgerModel is the state of those checks.
type ledgerModel struct {
	usesLedgers bool
	// mayHavePartial is set once a recovery has reported that it may have split a transaction.
	mayHavePartial bool
	// attemptConflicts has the home's part of each transaction across tags with a conflict in the last `dr reconcile apply`.
	attemptConflicts []unitID
	// wasListed has the ID of each such conflict that checkListedTransfers has seen in this cluster.
	wasListed map[string]bool
	// isRewinding is set while a disaster interrupts a restore or a revert. The ledgers are checked after its repetition.
	isRewinding bool
	// hasRewoundLedgers is set by the first restore or revert of all keys.
	hasRewoundLedgers bool
}

// lostTransfer is an acknowledged transaction of a ledger that a promotion took back.
type lostTransfer struct {
	*bank.Transaction
	ledger *bank.Ledger
}

func (s *scenario) hasLedgers() bool { return len(s.Bank.Ledgers) > 0 }

func (s *scenario) startTransfers() {
	if current := s.GetTopology(); s.usesLedgers && !s.isRewinding && current != nil && current.ClusterVersion >= version.V5 {
		s.Bank.BothSitesRate = s.bothSitesRate
		s.Bank.StartWorkload(sim.DrawItem(s.Cluster, []time.Duration{200 * time.Millisecond, 600 * time.Millisecond}))
	}
}

// checkLastLedger follows each command.
func (s *scenario) checkLastLedger(operation string) {
	if s.hasLedgers() && !s.isRewinding {
		s.Bank.CheckLedger(operation, s.Bank.Ledgers[len(s.Bank.Ledgers)-1])
	}
}

// checkPromotedLedgers records the transactions that the exports of p must have.
func (s *scenario) checkPromotedLedgers(p *promotion, stoppedAt time.Duration) {
	mayBePartial := p.report.MultiTagTransactions == verdict.TransactionsPossiblyPartial
	if s.mayHavePartial = s.mayHavePartial || mayBePartial; !s.usesLedgers || s.isRewinding { // A later audit has the history from before the rewind.
		return
	}
	ledgers := s.Bank.ListCheckedLedgers()
	s.Bank.CheckPromotion(s.ReadPlan().Report, stoppedAt, false)
	s.checkAudit(ledgers, mayBePartial)
	for _, ledger := range s.Bank.ListCheckedLedgers() {
		for _, t := range ledger.ListLost() {
			p.lostTransfers = append(p.lostTransfers, lostTransfer{t, ledger})
		}
	}
	s.counts["transfer lost by a promotion"] += len(p.lostTransfers)
}

// checkForcedLedgers permits a broken transaction only if the report has a shard that may have lost writes.
func (s *scenario) checkForcedLedgers(l *majorityLoss) {
	if s.promotion != nil { // It may also take back what an apply has restored.
		s.promotion.lostTransfers = nil
	}
	ledgers := s.Bank.ListCheckedLedgers()
	isComplete := !slices.ContainsFunc(l.report.Shards, func(affected affectedShard) bool { return !affected.Complete })
	s.Bank.CheckRecovery("a forced recovery", cmp.Or(l.recoveredAt, l.lostAt), 0, bank.Cut{MayBePartial: !isComplete, IsProtected: func(call *bank.Call) bool {
		isSync := base.StateID(call.StateID).GetMode() == base.ModeSync
		return isComplete || l.hasReadableDisks || l.isInOneSite() && (isSync || call.IsInBothSites)
	}})
	s.checkAudit(ledgers, !isComplete)
}

// checkAudit follows a recovery of ledgers. `dr audit` must list each transaction that it broke, unless that precedes the history, and
// none if no recovery can have broken one.
func (s *scenario) checkAudit(ledgers []*bank.Ledger, mayBePartial bool) {
	if s.mayHavePartial = s.mayHavePartial || mayBePartial; len(ledgers) == 0 {
		return
	}
	var report struct {
		UnknownBefore time.Time `json:"unknown_before"`
		Transactions  []struct{ Writes []struct{ Key string } }
	}
	result := s.runCommand("dr", "audit")
	if result.stdout == "" {
		s.requireSuccess(result, nil)
	}
	if s.decodeJSON(result.stdout, &report); len(report.Transactions) > 0 && (!s.mayHavePartial || result.exitCode == 0) {
		s.Failf("the audit lists a transaction, with possible loss=%t: %s", s.mayHavePartial, result)
	}
	isListed := map[string]bool{}
	for _, listed := range report.Transactions {
		for _, write := range listed.Writes {
			isListed[write.Key] = true
		}
	}
	for _, ledger := range ledgers {
		for _, t := range ledger.ListBroken(ledger.GetSegment().Values) {
			if slices.ContainsFunc(t.ListReceiptKeys(), func(key string) bool { return isListed[key] }) {
				s.counts["partial transfer in an audit"]++
			} else if report.UnknownBefore.IsZero() || ledger.FindFirstCall(t).Start > convertTime(report.UnknownBefore)+maxRoundDuration {
				s.Failf("I14: the audit omits the partial %s: %s", t, result)
			}
		}
	}
}

// checkRewoundLedgers follows a restore or a revert of all keys to the snapshot of takenAt.
func (s *scenario) checkRewoundLedgers(operation string, takenAt time.Duration) {
	s.isRewinding, s.hasRewoundLedgers = false, true
	s.Bank.CheckRewind(operation, takenAt, takenAt+maxRoundDuration)
	if s.hasLedgers() {
		s.counts["rewind of ledgers"]++
	}
	if s.promotion != nil {
		s.promotion.lostTransfers = nil
	}
}

// recordRestoredTransfers follows checkRewoundLedgers for a restore of the backup of takenAt.
func (s *scenario) recordRestoredTransfers(takenAt time.Duration) {
	if s.promotion == nil || takenAt > s.promotion.promotedAt {
		return
	}
	if s.promotion.restoredTransfers == nil {
		s.promotion.restoredTransfers = map[*bank.Ledger]bank.Set{}
	}
	for _, ledger := range s.Bank.ListCheckedLedgers() {
		s.promotion.restoredTransfers[ledger] |= ledger.FindApplied(ledger.GetSegment().Values)
	}
}

// revertPartOfLedger requires a refusal to revert one account, once a transaction across tags has written it. The revert reads only
// the shard of that account, and splits nothing if that has had no such transaction.
func (s *scenario) revertPartOfLedger() {
	s.runTraffic()
	asOf, ledger := s.pastTimes[len(s.pastTimes)-1], s.Bank.Ledgers[len(s.Bank.Ledgers)-1]
	var receiptKeys []string
	for _, call := range ledger.Calls {
		if call.IsAcknowledged() && call.Start > s.historyStartedAt && call.Start > s.changedAt && len(call.Transaction.ListReceiptKeys()) > 1 {
			receiptKeys = append(receiptKeys, call.Transaction.ListReceiptKeys()...)
		}
	}
	index := slices.IndexFunc(ledger.Accounts, func(prefix string) bool {
		return slices.ContainsFunc(receiptKeys, func(key string) bool { return strings.HasPrefix(key, prefix) })
	})
	if s.hasHistory(asOf) && index >= 0 {
		result := s.runCommand("revert", "--confirm", sim.ClusterName, "--as-of="+formatTime(asOf), "--prefix="+ledger.Accounts[index])
		s.checkRefusal("revert of a part of a ledger", result, splitRefusal)
	}
}

// revertOneLedger reverts the prefix of a whole ledger. That splits no transaction, although it needs the flag.
func (s *scenario) revertOneLedger() {
	s.runTraffic()
	ledgers, asOf, startedAt := s.Bank.ListCheckedLedgers(), s.pastTimes[len(s.pastTimes)-1], s.GetTime()
	if len(ledgers) == 0 || !s.hasHistory(asOf) {
		return
	}
	ledger := ledgers[len(ledgers)-1]
	prefix, _, _ := strings.Cut(ledger.Accounts[0], "{")
	var report struct {
		AsOf time.Time `json:"as_of"`
	}
	s.requireSuccess(s.runCommand("revert", "--confirm", sim.ClusterName, "--as-of="+formatTime(asOf), "--prefix="+prefix, "--allow-partial-transactions"), &report)
	s.Bank.CheckLedgerRewind("a revert of one ledger", ledger, convertTime(report.AsOf), convertTime(report.AsOf)+maxRoundDuration)
	s.checkAccounts("a revert of one ledger", startedAt, nil)
	s.counts["revert of one ledger"]++
}

func isLedgerKey(key string) bool { return strings.HasPrefix(key, sim.BankPrefix) }

// mayLackParts reports whether result may name shard for the lack of the history of its transactions across tags. That needs a lost disk,
// or a promoted log from before history_retention.
func (s *scenario) mayLackParts(shard base.ShardID, result commandResult) bool {
	p := s.promotion
	return s.usesLedgers && strings.Contains(result.stderr, reconcile.ErrPartsMerged.Error()) &&
		(p.lostDisk != nil || p.hasWipedDisk || len(p.report.findShard(shard).MissingMembers) > 0)
}

// checkExportedTransfers verifies that lines have each lost transaction with all of its parts.
func (s *scenario) checkExportedTransfers(lines []exportLine) {
	for _, t := range s.promotion.lostTransfers {
		for _, key := range t.ListReceiptKeys() {
			if !s.promotion.hasExportWarning && !slices.ContainsFunc(lines, func(line exportLine) bool { return line.Key == key }) {
				s.Failf("I11: no export has key=%s of the acknowledged %s", key, t)
			}
		}
	}
}

func (u *unit) isOfLedger() bool {
	return len(u.keys) == 0 && slices.ContainsFunc(u.lines, func(line exportLine) bool { return isLedgerKey(line.Key) || isLedgerKey(line.RequestID) })
}

// checkReappliedTransfers follows an apply of lines. With all exports, it must put back each lost transaction, or list its conflict.
func (s *scenario) checkReappliedTransfers(p *promotion, lines []exportLine) {
	if p.hasAttemptConflict = len(s.attemptConflicts) > 0; s.isRewinding {
		s.checkListedTransfers(nil)
		return
	}
	applied := map[*bank.Ledger]bank.Set{}
	for _, ledger := range s.Bank.ListCheckedLedgers() {
		applied[ledger] = ledger.FindApplied(s.Bank.CheckLedger("dr reconcile apply", ledger))
	}
	s.checkListedTransfers(applied)
	p.lostTransfers = slices.DeleteFunc(p.lostTransfers, func(t lostTransfer) bool {
		present, isChecked := applied[t.ledger]
		isListed := slices.ContainsFunc(lines, func(line exportLine) bool {
			return slices.Contains(t.ListReceiptKeys(), line.Key) && (p.hasConflict[line.unitID] || slices.Contains(s.attemptConflicts, line.unitID))
		})
		switch {
		case !isChecked:
			return true
		case present.Contains(t.Transaction):
			s.counts["reconciled transfer"]++
			return true
		case isListed:
			s.counts["transfer with a conflict"]++
		case p.isApplied && !p.hasExportWarning:
			s.Failf("I14: dr reconcile apply has neither put back nor listed %s", t)
		}
		return false
	})
}
