package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/puvela/twinkv/client"
)

// The ledger has two kinds of keys:
//
//	{ACCOUNT}/balance      the balance in cents
//	{ACCOUNT}/payment/ID   the permanent record of a payment from the account, which makes it idempotent
//
// A payment adds to the balances without reading them, so concurrent payments to a hot account never conflict.

var errInsufficientFunds = errors.New("insufficient funds")

// payment has an ID that is unique in the ledger.
type payment struct {
	ID    string `json:"id"`
	From  string `json:"from"`
	To    string `json:"to"`
	Cents int64  `json:"cents"`
}

func (p payment) encode() []byte {
	data, _ := json.Marshal(p) // Strings and integers always encode.
	return data
}

func (p payment) makeRecordKey() []byte { return makeKey(p.From, "payment/"+p.ID) }

type ledger struct{ store *client.Client }

func makeKey(account, name string) []byte { return []byte("{" + account + "}/" + name) }

func (l ledger) openAccount(ctx context.Context, account string, cents int64) error {
	_, err := l.store.Put(ctx, makeKey(account, "balance"), strconv.AppendInt(nil, cents, 10), client.IfAbsent())
	return err
}

func (l ledger) getBalance(ctx context.Context, account string) (int64, error) {
	item, err := l.store.Get(ctx, makeKey(account, "balance"))
	if err != nil {
		return 0, fmt.Errorf("read the balance of account=%s: %w", account, err)
	}
	return strconv.ParseInt(string(item.Value), 10, 64)
}

// postPayment moves money exactly once, however often it is called. After any error other than
// errInsufficientFunds, including one with an unknown outcome, call it again.
func (l ledger) postPayment(ctx context.Context, p payment) error {
	// Within one tag, conditions precede bounds. So a repeated payment fails its condition at any balance.
	record := p.makeRecordKey()
	transaction := &client.Transaction{
		// A rejection leaves no record. Without the ID, a delayed attempt could succeed after errInsufficientFunds.
		RequestID:  record,
		Conditions: []client.Condition{{Key: record}},
		Writes: []client.Write{
			{Key: record, Value: p.encode()},
			{Key: makeKey(p.From, "balance"), Add: &client.Addition{Amount: -p.Cents, Min: new(int64(0))}},
			{Key: makeKey(p.To, "balance"), Add: &client.Addition{Amount: p.Cents}},
		},
	}
	_, err := l.store.Commit(ctx, transaction)
	if rejection, found := errors.AsType[*client.Error](err); found && rejection.IsCallNotApplied {
		// Outside sync, a final rejection needs a recovery token. Each earlier call had that of its Go client.
		transaction.IfRecoveryToken = rejection.RecoveryToken
		_, err = l.store.Commit(ctx, transaction)
	}
	switch code := client.GetCode(err); {
	case code == client.CodeConditionFailed:
		return nil
	case code == client.CodeOutOfBounds && !client.IsOutcomeUnknown(err):
		return fmt.Errorf("%w: account=%s, payment=%s needs %d cents: %w", errInsufficientFunds, p.From, p.ID, p.Cents, err)
	default:
		return err
	}
}
