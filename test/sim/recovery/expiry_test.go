package recovery

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// Some transactions also write an expiring key of their own, beside their receipt. The time of its removal is not exact, so it is
// not among state.values. It must exist from its transaction until its ttl has passed, and never without that transaction.
const expiringSuffix = "/expiring"

// shortTTLs are in ascending order.
var shortTTLs = []time.Duration{time.Second, 4 * time.Second, 12 * time.Second}

// checkExpiringKeys compares a read that has just ended with expected.
func (s *scenario) checkExpiringKeys(operation string, actual, expected state) {
	if expected.isPartlyRewound {
		return
	}
	mayExist := map[string]bool{}
	for e := range expected.deadlines {
		if t := e.transaction; t.ttl > 0 && e.isApplied() {
			if mayExist[t.receiptKey] = true; s.GetTime() < e.sentAt+t.ttl && !slices.Contains(actual.expiringReceipts, t.receiptKey) {
				s.Failf("after %s, the key with ttl=%s of %s, sent at %s, is absent", operation, t.ttl, e, e.sentAt)
			}
		}
	}
	for _, receiptKey := range actual.expiringReceipts {
		if !mayExist[receiptKey] {
			s.Failf("I14: after %s, %s exists without its transaction", operation, receiptKey+expiringSuffix)
		}
	}
	s.counts["read of an expired key"] += len(mayExist) - len(actual.expiringReceipts)
}

func (s *scenario) hasExpiringKey(accounts []*account) bool {
	states := s.readAccounts()
	return slices.ContainsFunc(accounts, func(a *account) bool { return len(states[a].expiringReceipts) > 0 })
}

// checkExpiryProgress verifies that no command has made an expiring key last longer than its whole ttl again.
// A removal may be 2 s late, which includes one change of the shard's leader. Each further change adds 1 s.
func (s *scenario) checkExpiryProgress() {
	deadline, terms := s.GetTime()+shortTTLs[len(shortTTLs)-1]+2*time.Second, map[*account][]base.Term{}
	s.PollUntil("the removal of all expiring keys", time.Minute, func() bool {
		states, isRemoved := s.readAccounts(), true
		for _, a := range s.accounts {
			if shard := s.computeShard(a); s.FindLeader(shard) != nil {
				terms[a] = slices.Compact(append(terms[a], s.FindLeader(shard).GetGroup(shard).GetTerm()))
			}
			receipts := states[a].expiringReceipts
			if len(receipts) > 0 && s.GetTime() >= deadline+time.Duration(max(len(terms[a])-2, 0))*time.Second {
				s.Failf("liveness: the expiring keys of %v still exist, after leaders with terms=%v", receipts, terms[a])
			}
			isRemoved = isRemoved && len(receipts) == 0
		}
		return isRemoved
	})
}
