package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/client"
)

// audit adds up the ledger. No payment changes totalCents or openingCents.
type audit struct {
	totalCents   int64
	paymentCount int
	// openingCents has the balance of each account, less the payments that have a record.
	openingCents map[string]int64
}

// auditLive audits the accounts whose name has accountPrefix while payments are running. It reads one snapshot, which
// has each payment whole or not at all.
func auditLive(ctx context.Context, store *client.Client, accountPrefix string) (audit, error) {
	snapshot, err := store.CreateSnapshot(ctx)
	if err != nil {
		return audit{}, err
	}
	return auditAccounts(ctx, store.WithSnapshot(snapshot), accountPrefix)
}

// auditAccounts scans all shards. Unless store reads a snapshot, no payment may be running.
func auditAccounts(ctx context.Context, store *client.Client, accountPrefix string) (audit, error) {
	result := audit{openingCents: map[string]int64{}}
	for item, err := range store.ScanAll(ctx, []byte("{"+accountPrefix)) {
		if err == nil {
			err = result.addItem(item)
		}
		if err != nil {
			return audit{}, err
		}
	}
	return result, nil
}

func (a *audit) addItem(item client.Item) error {
	if account, isBalance := strings.CutSuffix(string(item.Key[1:]), "}/balance"); isBalance {
		cents, err := strconv.ParseInt(string(item.Value), 10, 64)
		if err != nil {
			return fmt.Errorf("decode key=%s: %w", item.Key, err)
		}
		a.totalCents += cents
		a.openingCents[account] += cents
		return nil
	}
	var p payment
	if err := json.Unmarshal(item.Value, &p); err != nil {
		return fmt.Errorf("decode key=%s: %w", item.Key, err)
	}
	a.paymentCount++
	a.openingCents[p.From] += p.Cents
	a.openingCents[p.To] -= p.Cents
	return nil
}
