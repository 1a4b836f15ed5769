package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/puvela/twinkv/client"
)

// An account's keys share the tag {ACCOUNT}, so one transaction can change several of them:
//
//	{ACCOUNT}/balance     the balance in cents
//	{ACCOUNT}/debit/ID    the permanent record of a debit, which makes it idempotent
//	{ACCOUNT}/outbox/ID   a debit whose credit may not have been posted yet
//	{ACCOUNT}/credit/ID   the permanent record of a credit, which makes it idempotent
//
// A posting adds to the balance without reading it, so concurrent postings to a hot account never conflict.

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

type ledger struct{ store *client.Client }

// newLedger makes every request require both sites, reads included. Each step of a payment relies on the
// state of another shard: a credit on its debit, and the deletion of an outbox record on its credit. A record
// can be readable while only one site holds it, and a promotion would then keep the later step without it.
func newLedger(store *client.Client) ledger { return ledger{store.WithBothSites()} }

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
//
// The credit carries the recovery token of the debit's response, so it cannot follow a debit that a recovery has dropped.
// The next call then finds out whether the debit still exists.
func (l ledger) postPayment(ctx context.Context, p payment) error {
	debitToken, err := l.postDebit(ctx, p)
	if err != nil {
		return err
	}
	return l.postCredit(ctx, p, debitToken)
}

// commitOnce commits a transaction whose only condition is that its record is absent. It returns the recovery token of the
// response that has shown the record to exist.
func (l ledger) commitOnce(ctx context.Context, transaction *client.Transaction) (recoveryToken uint64, err error) {
	result, err := l.store.Commit(ctx, transaction)
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure && failure.Code == client.CodeConditionFailed {
		return failure.RecoveryToken, nil
	}
	return result.RecoveryToken, err
}

// postDebit writes the balance, the debit record and the outbox record atomically. A rejection leaves no record,
// so the attempts share a request ID: otherwise a delayed one could succeed after errInsufficientFunds.
func (l ledger) postDebit(ctx context.Context, p payment) (recoveryToken uint64, err error) {
	record := makeKey(p.From, "debit/"+p.ID)
	// Conditions precede bounds, so a repeated debit succeeds at any balance.
	recoveryToken, err = l.commitOnce(ctx, &client.Transaction{
		RequestID:  record,
		Conditions: []client.Condition{{Key: record}},
		Writes: []client.Write{
			{Key: makeKey(p.From, "balance"), Add: &client.Addition{Amount: -p.Cents, Min: new(int64(0))}},
			{Key: record, Value: p.encode()},
			{Key: makeKey(p.From, "outbox/"+p.ID), Value: p.encode()},
		},
	})
	if client.GetCode(err) == client.CodeOutOfBounds {
		err = fmt.Errorf("%w: account=%s, payment=%s needs %d cents: %w", errInsufficientFunds, p.From, p.ID, p.Cents, err)
	}
	return recoveryToken, err
}

// postCredit credits the payee unless that has happened, and then clears the payer's outbox record.
func (l ledger) postCredit(ctx context.Context, p payment, debitToken uint64) error {
	record := makeKey(p.To, "credit/"+p.ID)
	creditToken, err := l.commitOnce(ctx, &client.Transaction{
		IfRecoveryToken: debitToken,
		Conditions:      []client.Condition{{Key: record}},
		Writes: []client.Write{
			{Key: makeKey(p.To, "balance"), Add: &client.Addition{Amount: p.Cents}},
			{Key: record, Value: p.encode()},
		},
	})
	if err != nil {
		return err
	}
	_, err = l.store.Delete(ctx, makeKey(p.From, "outbox/"+p.ID), client.IfRecoveryToken(creditToken))
	return err
}

// relayOutbox finishes the payments of account whose sender stopped after the debit. After an error, call it again.
func (l ledger) relayOutbox(ctx context.Context, account string) error {
	scanToken := l.store.GetRecoveryToken() // A token from before the scan covers all that it reads.
	for item, err := range l.store.ScanAll(ctx, makeKey(account, "outbox/")) {
		var p payment
		if err == nil {
			err = json.Unmarshal(item.Value, &p)
		}
		if err == nil {
			err = l.postCredit(ctx, p, scanToken)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
