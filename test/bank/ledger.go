package bank

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// MaxTransactionCount is the capacity of a Set.
	MaxTransactionCount = 64
	// Never is the End of a Call without an answer.
	Never = time.Duration(math.MaxInt64)
	// BalanceLimit bounds every balance and reserve, from both sides.
	BalanceLimit = 100
)

// The keys of an account, after its prefix.
const (
	balanceSuffix  = "balance"
	reserveSuffix  = "reserve"
	registerSuffix = "register"
	receiptInfix   = "receipt/"
)

// Set has one bit for each Transaction.Index.
type Set uint64

// Contains reports whether s has t.
func (s Set) Contains(t *Transaction) bool { return s&t.getBit() != 0 }

// Values has the value of each key that exists.
type Values map[string]string

// Ledger is the history of some accounts. All keys are absent at first, and an absent counter is zero.
type Ledger struct {
	// Accounts has the key prefix of each, with a complete tag. The first one is in most transactions.
	Accounts     []string
	Transactions []*Transaction
	Calls        []*Call
	// Segments is never empty.
	Segments []*Segment
	// QuotaTTLs are the choices for QuotaWrite.TTL. Without any, no transaction has a QuotaWrite.
	QuotaTTLs []time.Duration
}

// NewLedger ignores the answers with a state ID below firstStateID, which come from a fenced site.
func NewLedger(accounts []string, firstStateID uint64) *Ledger {
	l := &Ledger{Accounts: accounts}
	l.StartSegment(Recovery{FirstStateID: firstStateID})
	return l
}

// Transaction is a request that a client may send any number of times.
type Transaction struct {
	Index      int         `json:"index"`
	RequestID  string      `json:"request_id"`
	Conditions []Condition `json:"conditions,omitempty"`
	Writes     []Write     `json:"writes,omitempty"`
	Quota      *QuotaWrite `json:"quota,omitempty"`
}

// Condition requires that Key has Version, or is absent if Version is zero. The other fields describe the scan that returned it.
type Condition struct {
	Key     string        `json:"key"`
	Version uint64        `json:"version,omitempty"`
	Value   string        `json:"value,omitempty"`
	Writers Set           `json:"writers,omitempty"`
	ReadAt  time.Duration `json:"read_at,omitempty"`
}

// Write adds to Key, sets it, or deletes it if Add and Value are unset.
type Write struct {
	Key   string    `json:"key"`
	Value string    `json:"value,omitempty"`
	Add   *Addition `json:"add,omitempty"`
}

// Addition rejects its transaction unless the sum is from Min to Max.
type Addition struct {
	Amount int64 `json:"amount"`
	Min    int64 `json:"min"`
	Max    int64 `json:"max"`
}

// Outcome is the kind of an answer.
type Outcome string

// The values of Outcome. OutcomeRefused promises that this call has no effect.
const (
	OutcomeUnknown         Outcome = ""
	OutcomeRefused         Outcome = "refused"
	OutcomeOK              Outcome = "ok"
	OutcomeConditionFailed Outcome = "condition_failed"
	OutcomeOutOfBounds     Outcome = "out_of_bounds"
	OutcomePartlyApplied   Outcome = "partly_applied"
	OutcomeTokenChanged    Outcome = "recovery_token_changed"
)

// Call is one attempt of Transaction or, if that is nil, a get of Key or a scan of the account with the prefix Key.
type Call struct {
	Transaction *Transaction  `json:"transaction,omitempty"`
	Key         string        `json:"key,omitempty"`
	Start       time.Duration `json:"start"`
	// Token is the recovery token that the call requires, or zero. HasOutdatedToken is set if its receiver knew a later one.
	Token            uint64 `json:"token,omitempty"`
	HasOutdatedToken bool   `json:"has_outdated_token,omitempty"`
	// IsReapplication is set if the call stands for a run of `apply`.
	IsReapplication bool `json:"is_reapplication,omitempty"`
	// IsResolution is set if the call stands for `dr conflicts resolve --apply`.
	IsResolution bool `json:"is_resolution,omitempty"`
	Answer
}

// Answer is what the client of a Call received.
type Answer struct {
	End     time.Duration `json:"end"`
	Outcome Outcome       `json:"outcome,omitempty"`
	// StateID is zero if the interface does not return it. The time then selects the Segment.
	StateID uint64 `json:"state_id,omitempty"`
	// IsInBothSites is set on an acknowledgment that every promotion must keep.
	IsInBothSites bool `json:"is_in_both_sites,omitempty"`
	// IsReplayed is set if the result is known to be that of another call.
	IsReplayed bool `json:"is_replayed,omitempty"`
	// MayBeRevived is set on a rejection that a promotion may contradict.
	MayBeRevived bool `json:"may_be_revived,omitempty"`
	// FailedIndex is that of the Condition or the Write that a rejection names.
	FailedIndex int `json:"failed_index,omitempty"`
	// Counters, unless it is empty, has the sum of each Addition, or the value that the failed one read.
	Counters []int64           `json:"counters,omitempty"`
	Values   Values            `json:"values,omitempty"`
	Versions map[string]uint64 `json:"versions,omitempty"`
	Quota    Quota             `json:"quota,omitzero"`
}

// IsScan reports whether c reads a whole account.
func (c *Call) IsScan() bool { return strings.HasSuffix(c.Key, "/") }

// IsAnswered reports whether c has a result, which may be a rejection.
func (c *Call) IsAnswered() bool { return c.Outcome != OutcomeUnknown && c.Outcome != OutcomeRefused }

// IsAcknowledged reports whether c is a successful transaction.
func (c *Call) IsAcknowledged() bool { return c.Transaction != nil && c.Outcome == OutcomeOK }

func (c *Call) String() string {
	end := "never"
	if c.End != Never {
		end = c.End.String()
	}
	text := fmt.Sprintf("[%s, %s] outcome=%q stateID=%d", c.Start, end, c.Outcome, c.StateID)
	if c.Transaction == nil {
		return fmt.Sprintf("%s read %s: %v quota=%#x hasTTL=%t", text, c.Key, c.Values, uint64(c.Quota.Reflected), c.Quota.HasTTL)
	}
	return fmt.Sprintf("%s token=%d failedIndex=%d counters=%v %s", text, c.Token, c.FailedIndex, c.Counters, c.Transaction)
}

func (t *Transaction) getBit() Set { return 1 << t.Index }

func (t *Transaction) String() string {
	text := "{" + t.RequestID
	for _, condition := range t.Conditions {
		text += fmt.Sprintf(" if %s=%q@%d", condition.Key, condition.Value, condition.Version)
	}
	for _, write := range t.Writes {
		switch {
		case isReceipt(write.Key):
			text += " " + write.Key
		case write.Add != nil:
			text += fmt.Sprintf(" %s%+d in [%d, %d]", write.Key, write.Add.Amount, write.Add.Min, write.Add.Max)
		default:
			text += fmt.Sprintf(" %s=%q", write.Key, write.Value)
		}
	}
	if t.Quota != nil {
		text += fmt.Sprintf(" %s%s %#x ttl=%s", t.Quota.Account, QuotaSuffix, t.GetQuotaAmount(), t.Quota.TTL)
	}
	return text + "}"
}

func isReceipt(key string) bool { return strings.Contains(key, receiptInfix) }

func (t *Transaction) formatReceiptKey(account string) string {
	return fmt.Sprint(account, receiptInfix, t.Index)
}

// ListReceiptKeys returns one key for each account that t writes.
func (t *Transaction) ListReceiptKeys() (keys []string) {
	for _, write := range t.Writes {
		if isReceipt(write.Key) {
			keys = append(keys, write.Key)
		}
	}
	return keys
}

// FindFirstCall takes a transaction that has a call.
func (l *Ledger) FindFirstCall(t *Transaction) *Call {
	return l.Calls[slices.IndexFunc(l.Calls, func(call *Call) bool { return call.Transaction == t })]
}

// FindApplied returns the transactions of which values has a receipt.
func (l *Ledger) FindApplied(values Values) (applied Set) {
	for _, t := range l.Transactions {
		for _, key := range t.ListReceiptKeys() {
			if values[key] != "" {
				applied |= t.getBit()
			}
		}
	}
	return applied
}

// findWriters returns the transactions that write key.
func (l *Ledger) findWriters(key string) (writers Set) {
	for _, t := range l.Transactions {
		for _, write := range t.Writes {
			if write.Key == key {
				writers |= t.getBit()
			}
		}
	}
	return writers
}

// findPuts returns the transactions that set key to value, or delete it if that is empty.
func (l *Ledger) findPuts(key, value string) (writers Set) {
	for _, t := range l.Transactions {
		if slices.Contains(t.Writes, Write{Key: key, Value: value}) {
			writers |= t.getBit()
		}
	}
	return writers
}

// DescribeHistory returns one line for each Segment, and for each Call that may have had an effect or a result.
func (l *Ledger) DescribeHistory() string {
	var text strings.Builder
	for _, s := range l.Segments[1:] {
		fmt.Fprintf(&text, "recovery %+v\n", s.Recovery)
	}
	for _, c := range l.Calls {
		if c.IsAnswered() || c.Transaction != nil && c.Outcome == OutcomeUnknown {
			fmt.Fprintln(&text, c)
		}
	}
	return text.String()
}
