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
//	{ACCOUNT}/balance     the settled balance in cents
//	{ACCOUNT}/debit/ID    the permanent record of a debit, which makes it idempotent
//	{ACCOUNT}/outbox/ID   a debit whose credit may not have been posted yet
//	{ACCOUNT}/credit/ID   the permanent record of a credit, which makes it idempotent
//	{ACCOUNT}/inbox/ID    a credit that the balance does not include yet
//
// A credit touches only keys of its own, so concurrent credits to a hot account never conflict.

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

func makeBalanceWrite(account string, cents int64) client.Write {
	return client.Write{Key: makeKey(account, "balance"), Value: strconv.AppendInt(nil, cents, 10)}
}

func (l ledger) openAccount(ctx context.Context, account string, cents int64) error {
	write := makeBalanceWrite(account, cents)
	_, err := l.store.Put(ctx, write.Key, write.Value, client.IfAbsent())
	return err
}

// getBalance returns the settled balance, and the condition that it is still current.
func (l ledger) getBalance(ctx context.Context, account string) (int64, client.Condition, error) {
	item, err := l.store.Get(ctx, makeKey(account, "balance"))
	if err != nil {
		return 0, client.Condition{}, fmt.Errorf("read the balance of account=%s: %w", account, err)
	}
	cents, err := strconv.ParseInt(string(item.Value), 10, 64)
	return cents, client.Condition{Key: item.Key, Version: item.Version}, err
}

// postPayment moves money exactly once, however often it is called. After any error other than
// errInsufficientFunds, including one with an unknown outcome, call it again.
func (l ledger) postPayment(ctx context.Context, p payment) error {
	if err := l.postDebit(ctx, p); err != nil {
		return err
	}
	return l.postCredit(ctx, p)
}

// postDebit writes the balance, the debit record and the outbox record atomically.
func (l ledger) postDebit(ctx context.Context, p payment) error {
	record := makeKey(p.From, "debit/"+p.ID)
	for {
		cents, isCurrent, err := l.getBalance(ctx, p.From)
		if err != nil {
			return err
		}
		// If the balance includes this debit, the read that follows it finds the record.
		if _, err = l.store.Get(ctx, record); client.GetCode(err) != client.CodeNotFound {
			return err
		}
		if cents < p.Cents {
			return fmt.Errorf("%w: account=%s has %d cents, payment=%s needs %d", errInsufficientFunds, p.From, cents, p.ID, p.Cents)
		}
		_, err = l.store.Commit(ctx, &client.Transaction{
			Conditions: []client.Condition{isCurrent, {Key: record}},
			Writes: []client.Write{
				makeBalanceWrite(p.From, cents-p.Cents),
				{Key: record, Value: p.encode()},
				{Key: makeKey(p.From, "outbox/"+p.ID), Value: p.encode()},
			},
		})
		if client.GetCode(err) != client.CodeConditionFailed {
			return err
		}
	}
}

// postCredit credits the payee unless that has happened, and then clears the payer's outbox record.
func (l ledger) postCredit(ctx context.Context, p payment) error {
	record := makeKey(p.To, "credit/"+p.ID)
	_, err := l.store.Commit(ctx, &client.Transaction{
		Conditions: []client.Condition{{Key: record}},
		Writes:     []client.Write{{Key: record, Value: p.encode()}, {Key: makeKey(p.To, "inbox/"+p.ID), Value: p.encode()}},
	})
	if err != nil && client.GetCode(err) != client.CodeConditionFailed {
		return err
	}
	_, err = l.store.Delete(ctx, makeKey(p.From, "outbox/"+p.ID))
	return err
}

// relayOutbox finishes the payments of account whose sender stopped after the debit.
func (l ledger) relayOutbox(ctx context.Context, account string) error {
	for item, err := range l.store.ScanAll(ctx, makeKey(account, "outbox/")) {
		var p payment
		if err == nil {
			err = json.Unmarshal(item.Value, &p)
		}
		if err == nil {
			err = l.postCredit(ctx, p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// settleInbox adds the inbox to the balance, one page in each transaction, and returns the balance.
func (l ledger) settleInbox(ctx context.Context, account string) (int64, error) {
	for {
		cents, isCurrent, err := l.getBalance(ctx, account)
		if err != nil {
			return 0, err
		}
		page, err := l.store.Scan(ctx, client.ScanOptions{Prefix: makeKey(account, "inbox/")})
		if err != nil || len(page.Items) == 0 {
			return cents, err
		}
		transaction := &client.Transaction{Conditions: []client.Condition{isCurrent}}
		for _, item := range page.Items {
			var p payment
			if err := json.Unmarshal(item.Value, &p); err != nil {
				return 0, err
			}
			cents += p.Cents
			transaction.Writes = append(transaction.Writes, client.Write{Key: item.Key, Delete: true})
		}
		transaction.Writes = append(transaction.Writes, makeBalanceWrite(account, cents))
		if _, err = l.store.Commit(ctx, transaction); err != nil && client.GetCode(err) != client.CodeConditionFailed {
			return 0, err
		}
	}
}
