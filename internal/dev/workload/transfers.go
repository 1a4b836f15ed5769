package workload

import (
	"context"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/transfers"
)

// SettlementSummary describes the settlements of a run, warmup included. The other figures of a Report omit them.
type SettlementSummary struct {
	AccountCount int          `json:"account_count"`
	Count        int64        `json:"count"`
	ErrorCount   int          `json:"error_count"`
	FirstError   string       `json:"first_error,omitempty"`
	P50          Milliseconds `json:"p50_ms"`
	Max          Milliseconds `json:"max_ms"`
}

// paymentState is the part of a Run with a KindTransfer.
type paymentState struct {
	plan *transfers.Plan

	mutex   sync.Mutex // Guards journal.
	journal transfers.Journal
}

func (p *paymentState) recordAnswer(id transfers.PaymentID, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.journal.RecordAnswer(id, err)
}

// submitTransfer sends q. Its record only serves the measurements, and its stalls count for the payer's shard.
func (q *request) submitTransfer(g *generator, sequence uint64) {
	q.transferID = transfers.PaymentID{Number: sequence}
	g.payments.FillTransaction(&g.transaction, q.run.payments.plan, q.transferID)
	q.shard = topology.ComputeShard(g.transaction.Writes[1].Key, g.shardCount)
	q.records = append(q.records[:0], history.Record{Kind: history.KindPut, Call: q.run.GetElapsed()})
	q.client.SubmitTransaction(&g.transaction, q.run.options.Timeout, q.onWrite)
}

// runSettlements sends one settlement at a time, until ctx ends.
func (r *Run) runSettlements(ctx context.Context) *SettlementSummary {
	spec := &r.options.Spec.Transfers
	if r.payments == nil || spec.SettledAccountCount == 0 {
		return nil
	}
	summary, measured := &SettlementSummary{AccountCount: spec.SettledAccountCount}, newLatencies()
	var builder transfers.Builder
	transaction, answers := &client.Transaction{RequireBothSites: r.options.Spec.RequireBothSites}, make(chan error, 1)
	ticks := time.Tick(time.Duration(spec.SettlementIntervalMilliseconds) * time.Millisecond)
	for id := (transfers.PaymentID{IsSettlement: true}); ; id.Number++ {
		select {
		case <-ctx.Done():
			summary.Count, summary.P50, summary.Max = measured.TotalCount(), measured.getPercentile(50), measured.getPercentile(100)
			return summary
		case <-ticks:
		}
		builder.FillTransaction(transaction, r.payments.plan, id)
		start := time.Now()
		r.clients[0].SubmitTransaction(transaction, r.options.Timeout, func(_ client.WriteResult, err error) { answers <- err })
		err := <-answers
		measured.recordDuration(time.Since(start))
		r.payments.recordAnswer(id, err)
		if err == nil {
			continue
		}
		if summary.ErrorCount++; summary.ErrorCount == 1 {
			summary.FirstError = err.Error()
		}
	}
}

// AuditTransfers checks the accounts after Wait or Stop, as transfers.Plan.AuditAccounts does. Without a KindTransfer it returns nil.
func (r *Run) AuditTransfers(ctx context.Context, reader Client, readsAllRecords bool) (audit *transfers.Audit, err error) {
	if r.payments != nil {
		audit, err = r.payments.plan.AuditAccounts(ctx, reader, &r.payments.journal, readsAllRecords)
	}
	return audit, err
}
