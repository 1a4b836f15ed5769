package bank

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The creation of the balance must precede 30 commuting additions, although it is expected last and none has an answer.
func TestSearchOrdersUnansweredCreationFirst(t *testing.T) {
	const account, additionCount = "{0}/", 30
	ledger, values := NewLedger([]string{account}, 0), Values{account + balanceSuffix: fmt.Sprint(1 + additionCount)}
	for index := range additionCount + 1 {
		transaction := &Transaction{Index: index, Writes: []Write{{Key: account + balanceSuffix, Add: &Addition{Amount: 1, Max: BalanceLimit}}}}
		if index == additionCount {
			transaction.Conditions, transaction.Writes = []Condition{{Key: account + balanceSuffix}}, []Write{{Key: account + balanceSuffix, Value: "1"}}
		}
		receiptKey := transaction.formatReceiptKey(account)
		transaction.Writes, values[receiptKey] = append(transaction.Writes, Write{Key: receiptKey, Add: &Addition{Amount: 1, Max: 1}}), "1"
		ledger.Transactions = append(ledger.Transactions, transaction)
		ledger.StartCall(transaction, "", time.Duration(1+index))
	}
	ledger.Calls = append(ledger.Calls, &Call{Key: account, Start: time.Second, Answer: Answer{End: time.Second, Outcome: OutcomeOK, Values: values}})
	require.NoError(t, ledger.CheckCalls())
}
