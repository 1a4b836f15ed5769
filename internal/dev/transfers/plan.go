package transfers

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/history"
)

const (
	// openingBalance lasts for days of debits, so only an overdraft can miss its bound.
	openingBalance = 1_000_000_000_000
	maxAmount      = 100
	// One transfer in overdraftInterval has overdraftAmount, and must be rejected.
	overdraftInterval = 1000
	overdraftAmount   = 1000 * openingBalance
)

// minBalance is the bound of every addition. Nothing modifies it.
var minBalance = new(int64)

// PaymentID names a transfer or a settlement.
type PaymentID struct {
	Number       uint64
	IsSettlement bool
}

func (id PaymentID) String() string {
	if id.IsSettlement {
		return fmt.Sprintf("settlement %d", id.Number)
	}
	return fmt.Sprintf("transfer %d", id.Number)
}

func (id PaymentID) isOverdraft() bool {
	return !id.IsSettlement && id.Number%overdraftInterval == overdraftInterval-1
}

// Plan derives each payment from its ID. It is immutable.
type Plan struct {
	spec    Spec
	dataset history.Dataset
	seed    uint64
	// prefix starts every key. accountPrefixes have the tag too.
	prefix          []byte
	accountPrefixes [][]byte
	balanceKeys     [][]byte
}

// NewPlan takes a valid spec. The records get the values of dataset.
func NewPlan(spec Spec, dataset history.Dataset, seed uint64) *Plan {
	p := &Plan{spec: spec, dataset: dataset, seed: seed, prefix: fmt.Appendf(nil, "bench/%s/", strconv.FormatUint(dataset.RunID, 36))}
	for account := range max(spec.AccountCount, spec.SettledAccountCount) {
		key := fmt.Appendf(nil, "%s{bank-%d}/position", p.prefix, account)
		p.accountPrefixes, p.balanceKeys = append(p.accountPrefixes, key[:len(key)-len("position")]), append(p.balanceKeys, key)
	}
	return p
}

type transfer struct {
	payer, payee int
	amount       int64
	recordID     [16]byte
}

func (p *Plan) deriveTransfer(id PaymentID) (t transfer) {
	var source rand.PCG
	source.Seed(p.seed, id.Number)
	source.Seed(source.Uint64(), source.Uint64()) // The outputs of consecutive seeds are correlated.
	count := uint64(p.spec.AccountCount)
	if p.spec.HotShare == 0 {
		t.payer = int(source.Uint64() % count)
	} else if float64(source.Uint64()>>11)/(1<<53) >= p.spec.HotShare {
		t.payer = int(1 + source.Uint64()%(count-1))
	}
	t.payee, t.amount = int((uint64(t.payer)+1+source.Uint64()%(count-1))%count), int64(1+source.Uint64()%maxAmount)
	if id.isOverdraft() {
		t.amount = overdraftAmount
	}
	binary.BigEndian.PutUint64(t.recordID[:], source.Uint64())
	binary.BigEndian.PutUint64(t.recordID[8:], id.Number)
	return t
}

// visitAdditions passes amounts whose sum is zero.
func (p *Plan) visitAdditions(id PaymentID, visit func(account int, amount int64)) {
	if !id.IsSettlement {
		t := p.deriveTransfer(id)
		visit(t.payer, -t.amount)
		visit(t.payee, t.amount)
		return
	}
	var sum int64
	for account := 1; account < p.spec.SettledAccountCount; account++ {
		amount := int64(1 + (id.Number+uint64(account))%maxAmount)
		if account%2 == 1 {
			amount = -amount
		}
		sum += amount
		visit(account, amount)
	}
	visit(0, -sum)
}

func (p *Plan) appendRecordKey(buffer []byte, id PaymentID) []byte {
	if id.IsSettlement {
		return strconv.AppendUint(append(append(buffer, p.prefix...), "settlement/"...), id.Number, 10)
	}
	t := p.deriveTransfer(id)
	switch p.spec.RecordTag {
	case RecordTagPayee:
		buffer = append(buffer, p.accountPrefixes[t.payee]...)
	case RecordTagPayer:
		buffer = append(buffer, p.accountPrefixes[t.payer]...)
	case RecordTagOwn:
		buffer = append(buffer, p.prefix...)
	}
	return hex.AppendEncode(append(buffer, "transfer/"...), t.recordID[:])
}

func (p *Plan) appendRecordValue(buffer []byte, id PaymentID) []byte {
	return p.dataset.AppendValue(buffer, 0, history.WriteID(id.Number+1))
}

// Builder builds the transactions of one goroutine, without allocations. Its zero value is ready.
type Builder struct {
	buffer    []byte
	additions []client.Addition
}

// FillTransaction replaces the conditions and writes of transaction. They are valid until the next call. The first
// write is the record, and the second one a debit.
func (b *Builder) FillTransaction(transaction *client.Transaction, plan *Plan, id PaymentID) {
	b.buffer = plan.appendRecordKey(b.buffer[:0], id)
	keySize := len(b.buffer)
	b.buffer, b.additions = plan.appendRecordValue(b.buffer, id), b.additions[:0]
	transaction.Conditions = append(transaction.Conditions[:0], client.Condition{Key: b.buffer[:keySize]})
	transaction.Writes = append(transaction.Writes[:0], client.Write{Key: b.buffer[:keySize], Value: b.buffer[keySize:]})
	plan.visitAdditions(id, func(account int, amount int64) {
		b.additions = append(b.additions, client.Addition{Amount: amount, Min: minBalance})
		transaction.Writes = append(transaction.Writes, client.Write{Key: plan.balanceKeys[account], Add: &b.additions[len(b.additions)-1]})
	})
}
