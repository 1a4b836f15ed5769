package bank

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"time"
)

// The quota of an account is a counter that expires, at a time that no serial order can predict. So it is not among the Values.
// Each QuotaWrite puts or adds the bit of its transaction, and a read thus shows which writes the counter reflects.

// QuotaSuffix follows the prefix of an account in the key of its quota.
const QuotaSuffix = "quota"

// ErrQuota is the violation of a quota.
var ErrQuota = errors.New("no order of the writes and expiries explains a quota")

// QuotaWrite follows the Writes of its transaction, which has a receipt in Account. It is a put with TTL or, if that is zero, an
// addition without bounds.
type QuotaWrite struct {
	Account string        `json:"account"`
	TTL     time.Duration `json:"ttl,omitempty"`
}

// GetQuotaAmount returns the value or the amount of t.Quota.
func (t *Transaction) GetQuotaAmount() int64 { return int64(t.getBit()) }

// Quota is the counter that a scan has returned. The zero value stands for an absent key.
type Quota struct {
	Reflected Set  `json:"reflected,omitempty"`
	HasTTL    bool `json:"has_ttl,omitempty"`
}

// ParseQuota takes the value of a present key. Any invalid one reflects all transactions, which no check accepts.
func ParseQuota(value string, hasTTL bool) Quota {
	reflected, err := strconv.ParseInt(value, 10, 64)
	if err != nil || reflected == 0 {
		reflected = -1
	}
	return Quota{Set(reflected), hasTTL}
}

// addQuotaWrite prefers the first account, so that its quota gets several writes in one lifetime.
func (b *builder) addQuotaWrite() {
	account, t := b.drawAccount(), b.transaction
	if first := b.Accounts[0]; slices.Contains(t.ListReceiptKeys(), t.formatReceiptKey(first)) {
		account = first
	}
	if slices.Contains(t.ListReceiptKeys(), t.formatReceiptKey(account)) {
		if t.Quota = (&QuotaWrite{Account: account}); b.random.IntN(4) == 0 {
			t.Quota.TTL = b.QuotaTTLs[b.random.IntN(len(b.QuotaTTLs))]
		}
	}
}

// listQuotaWriters returns the transactions that have a receipt in scan, and write its quota.
func (l *Ledger) listQuotaWriters(scan *Call) (writers []*Transaction) {
	for _, t := range l.Transactions {
		if t.Quota != nil && t.Quota.Account == scan.Key && scan.Values[t.formatReceiptKey(scan.Key)] != "" {
			writers = append(writers, t)
		}
	}
	return writers
}

func makeSet(transactions []*Transaction) (set Set) {
	for _, t := range transactions {
		set |= t.getBit()
	}
	return set
}

// CheckQuota verifies what holds for every answered scan, also one of a snapshot.
func (l *Ledger) CheckQuota(scan *Call) error {
	var puts Set
	writers, reflected, mayHaveExpired := l.listQuotaWriters(scan), scan.Quota.Reflected, false
	for _, t := range writers {
		if t.Quota.TTL != 0 {
			puts, mayHaveExpired = puts|t.getBit(), mayHaveExpired || l.FindFirstCall(t).Start+t.Quota.TTL <= scan.End
		}
	}
	for _, call := range l.Calls { // A write that `apply` has put back follows the expiry of a put that a restore has removed since.
		if t := call.Transaction; call.IsAcknowledged() && t.Quota != nil && t.Quota.Account == scan.Key && t.Quota.TTL != 0 && l.hasReapplication(writers) {
			mayHaveExpired = mayHaveExpired || l.FindFirstCall(t).Start+t.Quota.TTL <= scan.End
		}
	}
	var violation string
	switch putCount := bits.OnesCount64(uint64(reflected & puts)); {
	case reflected&^makeSet(writers) != 0:
		violation = "it reflects a transaction without a receipt"
	case putCount > 1:
		violation = "it reflects two puts"
	case scan.Quota.HasTTL != (putCount == 1):
		violation = "it must have a ttl exactly if it reflects a put"
	case putCount == 0 && reflected != makeSet(writers) && !mayHaveExpired:
		violation = "it lacks a write, although no ttl has passed"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s: %s", ErrQuota, violation, scan)
}

// hasReapplication reports whether `apply` may have executed one of transactions.
func (l *Ledger) hasReapplication(transactions []*Transaction) bool {
	return slices.ContainsFunc(l.Calls, func(call *Call) bool { return call.IsReapplication && slices.Contains(transactions, call.Transaction) })
}

func (s *Segment) listScans() []*Call {
	return slices.DeleteFunc(slices.Clone(s.ledger.Calls), func(call *Call) bool {
		return !call.IsScan() || call.Outcome != OutcomeOK || call.Start < s.ReadStart || s.ledger.findSegmentIndex(call) != s.index
	})
}

func (s *Segment) checkQuotas() error {
	if len(s.ledger.QuotaTTLs) == 0 {
		return nil
	}
	requests := map[*Transaction]request{}
	for _, t := range s.ledger.Transactions {
		requests[t] = s.collectRequest(t)
	}
	for _, scan := range s.listScans() {
		if err := errors.Join(s.ledger.CheckQuota(scan), s.checkQuotaOrder(scan, requests)); err != nil {
			return err
		}
	}
	return s.checkReappliedQuotas()
}

// checkQuotaOrder requires that the reflected writes are the last ones, and start with their put.
func (s *Segment) checkQuotaOrder(scan *Call, requests map[*Transaction]request) error {
	initial, reflected, writers := s.ledger.FindApplied(s.Values), scan.Quota.Reflected, s.ledger.listQuotaWriters(scan)
	for _, earlier := range writers {
		end := s.findQuotaWriteEnd(earlier, requests[earlier], scan)
		for _, later := range writers {
			isOrdered := end < requests[later].start
			isReplaced := !reflected.Contains(later) || later.Quota.TTL != 0
			if earlier != later && isOrdered && !initial.Contains(later) && reflected.Contains(earlier) && isReplaced {
				return fmt.Errorf("%w: %s precedes %s: %s", ErrQuota, earlier, later, scan)
			}
		}
	}
	return nil
}

// findQuotaWriteEnd returns the time by which t has executed its QuotaWrite for the last time before scan, or -1 if that precedes s.
// The resolution of a transaction that a retry has executed repeats the write, if the resolution of an earlier put has erased it.
func (s *Segment) findQuotaWriteEnd(t *Transaction, r request, scan *Call) time.Duration {
	end := Never
	if s.ledger.FindApplied(s.Values).Contains(t) {
		end = -1
	} else if len(r.answers) > 0 {
		end = r.answers[0].End
	}
	for _, call := range s.ledger.Calls {
		isResolution := call.IsResolution && call.IsAcknowledged() && call.Transaction == t
		if isResolution && call.Start >= s.Start && call.Start <= scan.End && s.ledger.hasErasingResolution(t, end, call.Start) {
			end = call.End
		}
	}
	return end
}

// hasErasingResolution reports whether, from start to end, a resolution has put the quota of t for a transaction that
// may precede the first execution of t.
func (l *Ledger) hasErasingResolution(t *Transaction, start, end time.Duration) bool {
	return slices.ContainsFunc(l.Calls, func(resolution *Call) bool {
		put := resolution.Transaction
		if !resolution.IsResolution || !resolution.IsAcknowledged() || put == t ||
			put.Quota == nil || put.Quota.Account != t.Quota.Account || put.Quota.TTL == 0 {
			return false
		}
		isLater := slices.ContainsFunc(l.Calls, func(call *Call) bool {
			return call.Transaction == t && call.IsAcknowledged() && call.End < l.FindFirstCall(put).Start
		})
		return !isLater && start < resolution.End && resolution.Start < end
	})
}

// checkReappliedQuotas requires that a write which `apply` has put back joins the same writes as before the Recovery. So it must
// neither extend a value that had expired before it, nor outlast the value that it had added to.
func (s *Segment) checkReappliedQuotas() error {
	if s.index == 0 {
		return nil
	}
	l, initial := s.ledger, s.ledger.FindApplied(s.Values)
	reapplied := ^initial
	for _, call := range l.Calls {
		if call.Transaction != nil && !call.IsReapplication && (call.Start >= s.Start || call.IsAnswered() && l.findSegmentIndex(call) >= s.index) {
			reapplied &^= call.Transaction.getBit()
		}
	}
	previousScans := l.Segments[s.index-1].listScans()
	for _, scan := range s.listScans() {
		for _, previous := range previousScans {
			compared := makeSet(l.listQuotaWriters(previous)) & makeSet(l.listQuotaWriters(scan)) & (initial | reapplied)
			before, after := previous.Quota.Reflected&compared, scan.Quota.Reflected&compared
			if before&after&reapplied != 0 && before != after {
				return fmt.Errorf("%w: apply has changed the result of its writes from %s to %s", ErrQuota, previous, scan)
			}
		}
	}
	return nil
}
