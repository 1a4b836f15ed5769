package workload

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/transfers"
)

const testTransferCount = 100 * testShardCount

func runTransfers(t *testing.T, store Client, rate int, modifySpec func(*transfers.Spec)) (*Report, *transfers.Audit) {
	spec, err := LoadSpec("transfers")
	require.NoError(t, err)
	spec.OperationsPerShard = 100
	modifySpec(&spec.Transfers)
	run, err := Start(t.Context(), []Client{store}, Options{Spec: spec, Rate: rate, Concurrency: 64})
	require.NoError(t, err)
	report, recorded := run.Wait()
	require.Zero(t, recorded.GetRecordCount())
	audit, err := run.AuditTransfers(t.Context(), store, true)
	require.NoError(t, err)
	return report, audit
}

func TestTransfersHaveRequestedSkewAndPassOnCorrectStore(t *testing.T) {
	for hotShare, recordTag := range map[float64]transfers.RecordTag{0: transfers.RecordTagOwn, 0.45: transfers.RecordTagPayee, 1: transfers.RecordTagPayer} {
		store, hotCount := newMemoryClient(), 0
		store.intercept = func(transaction *client.Transaction) (client.WriteResult, error) {
			if writes := transaction.Writes; len(writes) == 3 && bytes.Contains(writes[1].Key, []byte("{bank-0}")) {
				hotCount++
			}
			return store.applyTransaction(transaction)
		}
		report, audit := runTransfers(t, store, 0, func(spec *transfers.Spec) { spec.HotShare, spec.RecordTag = hotShare, recordTag })
		require.NoError(t, audit.GetError())
		require.InDelta(t, hotShare, float64(hotCount)/testTransferCount, 0.02)
		require.Equal(t, []int{testTransferCount - 6, 6, 0}, []int{report.WriteCount, report.ConditionFailedCount, report.ErrorCount})
		require.Equal(t, report.WriteCount, audit.AppliedCount)
		require.Equal(t, testTransferCount, audit.ReadBackCount)
		require.Len(t, store.items, 700+report.WriteCount)
	}
}

func TestSettlementsConserveTotal(t *testing.T) {
	store := newMemoryClient()
	report, audit := runTransfers(t, store, 20_000, func(spec *transfers.Spec) { spec.SettledAccountCount, spec.SettlementIntervalMilliseconds = 2001, 10 })
	require.NoError(t, audit.GetError())
	require.Positive(t, report.Settlements.Count)
	require.Equal(t, 2001, audit.AccountCount)
	require.Equal(t, report.WriteCount+int(report.Settlements.Count), audit.AppliedCount)
}

func TestAuditJudgesFaultyTransfers(t *testing.T) {
	refusal := &client.Error{Code: client.CodeOverloaded, Outcome: client.OutcomeNotApplied}
	timeout := &client.Error{Code: client.CodeTimeout, Outcome: client.OutcomeUnknown}
	cases := []struct {
		name string
		// appliedWrites are the indexes of the writes that the store applies in place of one transfer.
		appliedWrites     []int
		answer            error
		expectedViolation string
	}{
		{"applied with an unknown outcome", []int{0, 1, 2}, timeout, ""},
		{"dropped with an unknown outcome", nil, timeout, ""},
		{"refused", nil, refusal, ""},
		{"lost", nil, nil, "/position"},
		{"without its credit", []int{0, 1}, nil, "closing_total"},
		{"without its record", []int{1, 2}, nil, "is absent, expected present"},
		{"only a record with an unknown outcome", []int{0}, timeout, "/position"},
		{"repeated", []int{0, 1, 2, 1, 2}, nil, "/position"},
		{"applied although refused", []int{0, 1, 2}, refusal, "is present, expected absent"},
		{"rejected within its bound", nil, &client.Error{Code: client.CodeOutOfBounds, FailedWrite: 1}, "overdraft=false was rejected"},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			store, isInjected := newMemoryClient(), false
			store.intercept = func(transaction *client.Transaction) (client.WriteResult, error) {
				if len(transaction.Writes) != 3 || transaction.Writes[2].Add.Amount > 100 || isInjected {
					return store.applyTransaction(transaction)
				}
				isInjected = true
				for _, index := range test.appliedWrites {
					_, _ = store.applyTransaction(&client.Transaction{Writes: transaction.Writes[index : index+1]})
				}
				return client.WriteResult{StateID: 1}, test.answer
			}
			_, audit := runTransfers(t, store, 0, func(*transfers.Spec) {})
			if test.expectedViolation == "" {
				require.NoError(t, audit.GetError())
			} else {
				require.Contains(t, strings.Join(audit.Violations, "\n"), test.expectedViolation)
			}
		})
	}
}

func TestAuditFindsAcknowledgedOverdraft(t *testing.T) {
	store := newMemoryClient()
	store.intercept = func(transaction *client.Transaction) (client.WriteResult, error) {
		_, _ = store.applyTransaction(transaction)
		return client.WriteResult{StateID: 1}, nil
	}
	_, audit := runTransfers(t, store, 0, func(*transfers.Spec) {})
	require.ErrorContains(t, audit.GetError(), "is an overdraft, and was acknowledged")
}

func BenchmarkTransferRate(b *testing.B) {
	spec, err := LoadSpec("transfers")
	require.NoError(b, err)
	for b.Loop() {
		run, err := Start(b.Context(), []Client{discardClient{newMemoryClient()}}, Options{Spec: spec, Rate: 120_000, Duration: 3 * time.Second})
		require.NoError(b, err)
		report, _ := run.Wait()
		b.ReportMetric(report.ClientCPU, "cpu-µs/operation")
		b.ReportMetric(float64(report.SendDelayP99), "p99-delay-ms")
	}
}
