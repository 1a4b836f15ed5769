package bank

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// maxAmount makes about one transfer in four exceed a bound.
	maxAmount = 70
	// maxRetryAge is less than the deduplication window of 10 minutes.
	maxRetryAge = 8 * time.Minute
)

// StartCall adds an attempt of t, or else a read of key, to the history.
func (l *Ledger) StartCall(t *Transaction, key string, now time.Duration) *Call {
	call := &Call{Transaction: t, Key: key, Start: now, Answer: Answer{End: Never}}
	l.Calls = append(l.Calls, call)
	return call
}

// DrawRequest returns the arguments of StartCall: a new transaction, a retry, a get or a scan. The Ledger must have fewer than
// MaxTransactionCount transactions.
func (l *Ledger) DrawRequest(random *rand.Rand, now time.Duration) (t *Transaction, key string) {
	b := builder{Ledger: l, random: random}
	switch choice := random.IntN(100); {
	case choice < 15:
		return nil, b.drawAccount()
	case choice < 30:
		return nil, b.drawAccount() + []string{balanceSuffix, balanceSuffix, balanceSuffix, registerSuffix}[random.IntN(4)]
	case choice < 40:
		if retries := l.ListRetryable(now); len(retries) > 0 {
			return retries[len(retries)-1-random.IntN(1+random.IntN(len(retries)))], ""
		}
	}
	return b.buildTransaction(), ""
}

// ListRetryable returns the transactions whose request ID the store must still know.
func (l *Ledger) ListRetryable(now time.Duration) (transactions []*Transaction) {
	var visited Set
	for _, call := range l.Calls {
		if t := call.Transaction; t != nil && !visited.Contains(t) {
			if visited |= t.getBit(); now-call.Start < maxRetryAge {
				transactions = append(transactions, t)
			}
		}
	}
	return transactions
}

// builder draws one transaction.
type builder struct {
	*Ledger
	random      *rand.Rand
	transaction *Transaction
}

func (b *builder) buildTransaction() *Transaction {
	index := len(b.Transactions)
	if index == MaxTransactionCount {
		panic(fmt.Sprintf("ledger=%s has transaction count=%d, expected fewer", b.Accounts[0], index))
	}
	t := &Transaction{Index: index, RequestID: fmt.Sprint(b.Accounts[0], index)}
	b.transaction = t
	steps := []func(){
		b.addTransfer, b.addTransfer, b.addTransfer, b.addTransfer, b.addTransfer, b.addTransfer,
		b.addChainedTransfers, b.addSettlement, b.addReservation, b.addReservation,
		b.addReadModifyWrite, b.addGuardedTransfer, b.addRegisterWrites, b.addGuardedRegisterWrite, b.addTwiceGuardedWrite,
	}
	if len(b.Accounts) > len(steps) { // The other transactions of such a ledger rarely share an account.
		steps = append(steps, slices.Repeat([]func(){b.addSettlement}, 5)...)
	}
	steps[b.random.IntN(len(steps))]()
	for _, account := range b.Accounts {
		if slices.ContainsFunc(t.Writes, func(write Write) bool { return strings.HasPrefix(write.Key, account) }) {
			receipt := Write{Key: t.formatReceiptKey(account), Add: &Addition{Amount: 1, Min: math.MinInt64, Max: math.MaxInt64}}
			t.Writes = slices.Insert(t.Writes, b.random.IntN(len(t.Writes)+1), receipt) // The first write selects the coordinator.
		}
	}
	if len(b.QuotaTTLs) > 0 && index < MaxTransactionCount-1 && b.random.IntN(3) > 0 { // The last bit is the sign of a counter.
		b.addQuotaWrite()
	}
	b.Transactions = append(b.Transactions, t)
	return t
}

func (b *builder) drawAccount() string {
	if b.random.IntN(3) == 0 {
		return b.Accounts[0]
	}
	return b.Accounts[b.random.IntN(len(b.Accounts))]
}

func (b *builder) drawOtherAccount(first string) string {
	for {
		if second := b.drawAccount(); second != first {
			return second
		}
	}
}

func (b *builder) drawAmount() int64 { return b.random.Int64N(2*maxAmount+1) - maxAmount }

// addAmount bounds the side that amount approaches, sometimes more tightly than BalanceLimit, and sometimes the other side too.
func (b *builder) addAmount(key string, amount int64) {
	addition := &Addition{Amount: amount, Min: math.MinInt64, Max: math.MaxInt64}
	limit, hasBothBounds := []int64{BalanceLimit, BalanceLimit, BalanceLimit / 2}[b.random.IntN(3)], b.random.IntN(4) == 0
	if amount < 0 || hasBothBounds {
		addition.Min = -limit
	}
	if amount > 0 || hasBothBounds {
		addition.Max = limit
	}
	b.transaction.Writes = append(b.transaction.Writes, Write{Key: key, Add: addition})
}

func (b *builder) addTransfer() {
	first, amount := b.drawAccount(), b.drawAmount()
	b.addAmount(first+balanceSuffix, amount)
	b.addAmount(b.drawOtherAccount(first)+balanceSuffix, -amount)
}

// addChainedTransfers often adds to one key twice, so that a bound applies to an intermediate sum.
func (b *builder) addChainedTransfers() {
	b.addTransfer()
	b.addTransfer()
}

// addSettlement writes every account, and sometimes locks a key of each.
func (b *builder) addSettlement() {
	order := b.random.Perm(len(b.Accounts))
	if b.random.IntN(4) == 0 {
		for _, index := range order {
			b.addRegisterWrite(b.Accounts[index])
		}
	}
	for index := 0; index < len(order); index += 2 {
		amount := b.drawAmount() / 8
		b.addAmount(b.Accounts[order[index]]+balanceSuffix, amount)
		b.addAmount(b.Accounts[order[(index+1)%len(order)]]+balanceSuffix, -amount)
	}
}

// addReservation has one tag, so its result has the sums.
func (b *builder) addReservation() {
	account, amount := b.drawAccount(), b.drawAmount()/2
	b.addAmount(account+balanceSuffix, amount)
	b.addAmount(account+reserveSuffix, -amount)
}

// drawCondition uses one of the last scans, or else requires that the key is absent.
func (b *builder) drawCondition(suffix string) (account string, condition Condition) {
	for _, call := range slices.Backward(b.Calls) {
		if call.IsScan() && call.Outcome == OutcomeOK && b.random.IntN(4) > 0 {
			key := call.Key + suffix
			writers := b.FindApplied(call.Values) & b.findWriters(key)
			return call.Key, Condition{Key: key, Version: call.Versions[key], Value: call.Values[key], Writers: writers, ReadAt: call.Start}
		}
	}
	account = b.drawAccount()
	return account, Condition{Key: account + suffix}
}

func (b *builder) addCondition(suffix string) (account string, value string) {
	account, condition := b.drawCondition(suffix)
	b.transaction.Conditions = append(b.transaction.Conditions, condition)
	return account, condition.Value
}

// addReadModifyWrite puts a balance that other transactions add to.
func (b *builder) addReadModifyWrite() {
	account, value := b.addCondition(balanceSuffix)
	next := b.drawAmount()
	b.transaction.Writes = append(b.transaction.Writes, Write{Key: account + balanceSuffix, Value: strconv.FormatInt(next, 10)})
	b.addAmount(b.drawOtherAccount(account)+balanceSuffix, parseCounter(value)-next)
}

func (b *builder) addGuardedTransfer() {
	b.addCondition([]string{balanceSuffix, registerSuffix}[b.random.IntN(2)])
	b.addTransfer()
}

func (b *builder) addRegisterWrite(account string) {
	write := Write{Key: account + registerSuffix}
	if b.random.IntN(5) > 0 {
		write.Value = fmt.Sprint("value-", b.transaction.Index)
	}
	b.transaction.Writes = append(b.transaction.Writes, write)
}

// addRegisterWrites locks keys in a random order, which can deadlock.
func (b *builder) addRegisterWrites() {
	for _, index := range b.random.Perm(len(b.Accounts))[:1+b.random.IntN(min(3, len(b.Accounts)))] {
		b.addRegisterWrite(b.Accounts[index])
	}
}

// addGuardedRegisterWrite can cause write skew, unless a part without writes holds its lock.
func (b *builder) addGuardedRegisterWrite() {
	account, _ := b.addCondition(registerSuffix)
	b.addRegisterWrite(b.drawOtherAccount(account))
}

func (b *builder) addTwiceGuardedWrite() {
	b.addCondition(registerSuffix)
	b.addCondition(balanceSuffix)
	b.addRegisterWrite(b.drawAccount())
}

// parseCounter returns zero for an absent key. Any other value that is no integer equals no state of the model.
func parseCounter(value string) int64 {
	counter, _ := strconv.ParseInt(value, 10, 64)
	return counter
}
