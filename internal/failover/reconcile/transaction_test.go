package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

// makeExpiringTransaction returns the most writes that one command can have, with the longest versions and expiry times.
func makeExpiringTransaction(valueSize int) (exported Transaction, original command.Command) {
	exported.Version, exported.Generation, exported.LastDiverged = 1<<62, 1, 1
	for index := range command.MaxOperationCount {
		write := command.Write{Key: fmt.Appendf(nil, "{a}%05d", index), Value: make([]byte, valueSize), Expiry: command.Expiry{TTL: 1000}}
		original.Writes = append(original.Writes, write)
		write.Expiry.ExpiresAt = time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
		exported.Writes = append(exported.Writes, command.ExportedWrite{Write: write, Version: exported.Version})
	}
	return exported, original
}

func TestLargestClientTransactionFitsOneCommand(t *testing.T) {
	exported, original := makeExpiringTransaction(404)
	require.InDelta(t, command.MaxRequestSize-command.MaxOperationCount/2, command.ComputeEncodedSize(&original), command.MaxOperationCount/2)
	require.True(t, exported.fitsOneCommand())
	require.True(t, mergeTransactions(exported, exported).fitsOneCommand(), "two files have the transaction")
}

// Its keys, values and request IDs are below 4 MiB, and its encoding is above the limit of a gRPC request.
func TestMergedTransactionIsDividedByEncodedSize(t *testing.T) {
	merged, _ := makeExpiringTransaction(400)
	for _, write := range merged.Writes {
		result := command.Result{Status: command.StatusApplied, Version: write.Version}
		merged.Requests = append(merged.Requests, command.RequestRecord{RequestID: write.Key, Result: result})
	}
	require.False(t, merged.fitsOneCommand())
}
