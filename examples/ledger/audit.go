package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/client"
)

// audit adds up the ledger. No payment changes totalCents.
type audit struct {
	// totalCents has the balances and the debits without a credit.
	totalCents                int64
	accountCount, creditCount int
}

// auditLive audits the accounts whose name has accountPrefix while payments are running. It reads one snapshot, which
// never has a later step of a payment without the earlier ones.
func auditLive(ctx context.Context, store *client.Client, accountPrefix string) (audit, error) {
	snapshot, err := store.CreateSnapshot(ctx)
	if err != nil {
		return audit{}, err
	}
	return auditAccounts(ctx, store.WithSnapshot(snapshot), accountPrefix)
}

// auditAccounts scans all shards. Unless store reads a snapshot, no payment may be running.
func auditAccounts(ctx context.Context, store *client.Client, accountPrefix string) (result audit, err error) {
	outboxCents, isCredited := map[string]int64{}, map[string]bool{}
	for item, err := range store.ScanAll(ctx, []byte("{"+accountPrefix)) {
		if err != nil {
			return audit{}, err
		}
		var p payment
		_, name, _ := strings.Cut(string(item.Key), "/")
		kind, _, _ := strings.Cut(name, "/")
		if kind == "balance" {
			p.Cents, err = strconv.ParseInt(string(item.Value), 10, 64)
		} else {
			err = json.Unmarshal(item.Value, &p)
		}
		if err != nil {
			return audit{}, fmt.Errorf("decode key=%s: %w", item.Key, err)
		}
		switch kind {
		case "balance":
			result.totalCents += p.Cents
			result.accountCount++
		case "outbox":
			outboxCents[p.ID] = p.Cents
		case "credit":
			isCredited[p.ID] = true
		}
	}
	for id, cents := range outboxCents {
		if !isCredited[id] {
			result.totalCents += cents
		}
	}
	result.creditCount = len(isCredited)
	return result, nil
}
