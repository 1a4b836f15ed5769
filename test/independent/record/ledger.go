package record

import (
	"slices"
	"strings"

	"github.com/puvela/twinkv/test/bank"
)

// The values of LedgerState.Source.
const (
	LedgerSourceSnapshot = "snapshot"
	LedgerSourceExport   = "export"
	// LedgerSourcePromotion is the snapshot that follows a promotion, and precedes its "dr reconcile apply".
	LedgerSourcePromotion = "promotion"
)

// LedgerEvent is one step of the history of a bank.Ledger, whose times are Unix nanoseconds. One of the last three fields is set.
type LedgerEvent struct {
	// Prefix starts every key of the ledger.
	Prefix string `json:"prefix"`
	// Accounts is set in the first event.
	Accounts []string `json:"accounts,omitempty"`
	// Call of a transaction is recorded before it is sent, because its client may be killed, and again with its answer.
	Call  *bank.Call   `json:"call,omitempty"`
	State *LedgerState `json:"state,omitempty"`
}

// LedgerState has all keys of a ledger, from a snapshot that was taken within the Interval.
type LedgerState struct {
	Interval
	Source string      `json:"source"`
	Values bank.Values `json:"values"`
}

// LedgerHistory is the events of one ledger.
type LedgerHistory struct {
	*bank.Ledger
	Prefix string
	States []*LedgerState
}

// Ledgers collects events. The zero value is empty.
type Ledgers struct {
	// Histories are in the order of their first events.
	Histories []*LedgerHistory
	byPrefix  map[string]*LedgerHistory
}

// AddEvent retains event, and returns its history.
func (l *Ledgers) AddEvent(event *LedgerEvent) *LedgerHistory {
	if l.byPrefix == nil {
		l.byPrefix = map[string]*LedgerHistory{}
	}
	history := l.byPrefix[event.Prefix]
	switch {
	case event.Accounts != nil:
		history = &LedgerHistory{Ledger: bank.NewLedger(event.Accounts, 0), Prefix: event.Prefix}
		l.Histories, l.byPrefix[event.Prefix] = append(l.Histories, history), history
	case event.State != nil:
		history.States = append(history.States, event.State)
	default:
		history.addCall(event.Call)
	}
	return history
}

func (h *LedgerHistory) addCall(call *bank.Call) {
	if call.Transaction != nil {
		index := slices.IndexFunc(h.Transactions, func(t *bank.Transaction) bool { return t.Index == call.Transaction.Index })
		if index < 0 {
			index, h.Transactions = len(h.Transactions), append(h.Transactions, call.Transaction)
		}
		call.Transaction = h.Transactions[index]
		h.Calls = slices.DeleteFunc(h.Calls, func(sent *bank.Call) bool { return sent.Transaction == call.Transaction && sent.Start == call.Start })
	}
	h.Calls = append(h.Calls, call)
}

// SplitValues groups keys by the prefix of their ledger, which ends before the tag.
func SplitValues(values bank.Values) map[string]bank.Values {
	groups := map[string]bank.Values{}
	for key, value := range values {
		prefix, _, _ := strings.Cut(key, "{")
		if groups[prefix] == nil {
			groups[prefix] = bank.Values{}
		}
		groups[prefix][key] = value
	}
	return groups
}
