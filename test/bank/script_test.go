package bank

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const scriptAccount, scriptTTL = "{a}/", 100

// script records calls on one account that do not overlap.
type script struct {
	*Ledger
	now time.Duration
}

func newScript() *script {
	s := &script{Ledger: NewLedger([]string{scriptAccount}, 0)}
	s.QuotaTTLs = []time.Duration{scriptTTL}
	return s
}

func (s *script) recordCall(t *Transaction, key string, outcome Outcome) *Call {
	s.now += 2
	call := s.StartCall(t, key, s.now-1)
	call.End, call.Outcome = s.now, outcome
	return call
}

// commitQuotaWrite puts the quota, or adds to it if ttl is zero.
func (s *script) commitQuotaWrite(ttl time.Duration) *Transaction {
	t := &Transaction{Index: len(s.Transactions), Quota: &QuotaWrite{scriptAccount, ttl}}
	t.Writes = []Write{{Key: t.formatReceiptKey(scriptAccount), Add: &Addition{Amount: 1, Max: math.MaxInt64}}}
	s.Transactions = append(s.Transactions, t)
	s.recordCall(t, "", OutcomeOK)
	return t
}

func listReceipts(transactions []*Transaction) Values {
	values := Values{}
	for _, t := range transactions {
		values[t.formatReceiptKey(scriptAccount)] = "1"
	}
	return values
}

// scanQuota returns the receipts of all transactions.
func (s *script) scanQuota(hasTTL bool, reflected ...*Transaction) {
	scan := s.recordCall(nil, scriptAccount, OutcomeOK)
	scan.Values, scan.Quota = listReceipts(s.Transactions), Quota{makeSet(reflected), hasTTL}
}

// promoteWith keeps only retained, and lets `apply` put the others back.
func (s *script) promoteWith(retained ...*Transaction) {
	s.now += 2
	s.StartSegment(Recovery{Start: s.now - 1, ReadStart: s.now - 1, ReadEnd: s.now - 1, Values: listReceipts(retained)})
	s.PermitReapplication(s.now)
}

func TestQuotaViolationsAreDetected(t *testing.T) {
	for name, test := range map[string]struct {
		recordCalls func(s *script, put, addition *Transaction)
		expected    error
	}{
		"present":        {func(s *script, put, addition *Transaction) { s.scanQuota(true, put, addition) }, nil},
		"expired":        {func(s *script, _, _ *Transaction) { s.now += scriptTTL; s.scanQuota(false) }, nil},
		"expired before": {func(s *script, _, addition *Transaction) { s.now += scriptTTL; s.scanQuota(false, addition) }, nil},
		"expired early":  {func(s *script, _, _ *Transaction) { s.scanQuota(false) }, ErrQuota},
		"lost ttl":       {func(s *script, put, addition *Transaction) { s.scanQuota(false, put, addition) }, ErrQuota},
		"lost addition":  {func(s *script, put, _ *Transaction) { s.scanQuota(true, put) }, ErrQuota},
		"put keeps sum":  {func(s *script, _, addition *Transaction) { s.scanQuota(true, addition, s.commitQuotaWrite(scriptTTL)) }, ErrQuota},
		"apply keeps sum": {func(s *script, put, addition *Transaction) {
			s.scanQuota(true, put, addition)
			s.promoteWith(put)
			s.scanQuota(true, put, addition)
		}, nil},
		"apply adds to expired value": {func(s *script, put, addition *Transaction) {
			s.now += scriptTTL
			s.scanQuota(false, addition)
			s.promoteWith(put)
			s.scanQuota(true, put, addition)
		}, ErrQuota},
		"apply recreates expired value": {func(s *script, put, addition *Transaction) {
			s.scanQuota(true, put, addition)
			s.now += scriptTTL
			s.promoteWith(put)
			s.scanQuota(false, addition)
		}, ErrQuota},
	} {
		s := newScript()
		test.recordCalls(s, s.commitQuotaWrite(scriptTTL), s.commitQuotaWrite(0))
		require.ErrorIs(t, s.CheckCalls(), test.expected, name)
	}
}

// A promotion drops four writes of one quota. Clients then retry the second addition and the second put, in that order.
func TestQuotaWriteIsRepeatedOnlyAfterErasure(t *testing.T) {
	const firstAddition, firstPut, secondAddition, secondPut = 0, 1, 2, 3
	for name, test := range map[string]struct {
		resolved, reflected []int
		expected            error
	}{
		"repeated after the earlier put":  {[]int{firstAddition, firstPut, secondAddition}, []int{firstPut, secondAddition}, nil},
		"replaced by the later put":       {[]int{firstAddition, firstPut, secondAddition, secondPut}, []int{secondPut}, nil},
		"repeated without a resolution":   {[]int{firstAddition, firstPut}, []int{firstPut, secondAddition}, ErrQuota},
		"resolved before the earlier put": {[]int{firstAddition, secondAddition, firstPut}, []int{firstPut, secondAddition}, ErrQuota},
		"repeated after an addition":      {[]int{firstAddition, secondAddition}, []int{secondPut, firstAddition, secondAddition}, ErrQuota},
		"repeated after the later put":    {[]int{firstAddition, secondPut, secondAddition}, []int{secondPut, firstAddition, secondAddition}, ErrQuota},
		"repeated with a replaced sum":    {[]int{firstAddition, firstPut, secondAddition}, []int{firstAddition, firstPut, secondAddition}, ErrQuota},
	} {
		s := newScript()
		writes := []*Transaction{s.commitQuotaWrite(0), s.commitQuotaWrite(scriptTTL), s.commitQuotaWrite(0), s.commitQuotaWrite(scriptTTL)}
		s.now += 2
		s.StartSegment(Recovery{Start: s.now, ReadStart: s.now, ReadEnd: s.now})
		s.recordCall(writes[secondAddition], "", OutcomeOK)
		s.recordCall(writes[secondPut], "", OutcomeOK)
		present := []*Transaction{writes[secondAddition], writes[secondPut]}
		for _, index := range test.resolved {
			s.recordCall(writes[index], "", OutcomeOK).IsResolution = true
			present = append(present, writes[index])
		}
		scan := s.recordCall(nil, scriptAccount, OutcomeOK)
		scan.Values, scan.Quota.HasTTL = listReceipts(present), true
		for _, index := range test.reflected {
			scan.Quota.Reflected |= writes[index].getBit()
		}
		require.ErrorIs(t, s.CheckCalls(), test.expected, name)
	}
}

func TestTokenViolationsAreDetected(t *testing.T) {
	for name, test := range map[string]struct {
		isRetained bool
		// retryToken is that of a successful call after the rejection of token 1, or zero if only `apply` follows it.
		retryToken uint64
		expected   error
	}{
		"new token":                 {false, 2, nil},
		"rejected token":            {false, 1, ErrNotApplied},
		"apply after the rejection": {false, 0, ErrNotSerializable},
		"rejection hides result":    {true, 2, ErrOutcomeChanged},
	} {
		s := newScript()
		addition := s.commitQuotaWrite(0)
		if s.Calls[0].Token = 1; test.isRetained {
			s.promoteWith(addition)
		} else {
			s.promoteWith()
		}
		if s.recordCall(addition, "", OutcomeTokenChanged).Token = 1; test.retryToken != 0 {
			s.recordCall(addition, "", OutcomeOK).Token = test.retryToken
		}
		s.scanQuota(false, addition)
		require.ErrorIs(t, s.CheckCalls(), test.expected, name)
	}
}
