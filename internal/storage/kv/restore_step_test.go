package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestLongRestoreDetectsEarlyRetry(t *testing.T) {
	const restoreEpoch, restoreSeconds = 5, 3600
	retry := makePut(0, 0, "debit", "account", nil).Data
	imported := command.RequestRecord{
		RequestID: []byte("debit"), Fingerprint: command.ComputeFingerprint(retry), IsImported: true,
		Result: command.Result{Status: command.StatusApplied, Version: 1},
	}
	for holdSeconds, expected := range map[uint32]command.Status{120: command.StatusConditionFailed, restoreSeconds: command.StatusOutOfOrder} {
		store := buildStore(t, newTestEngine(), Options{}, 0, nil)
		entry := raft.Entry{Term: 1, Kind: raft.EntryNormal, Epoch: restoreEpoch}
		applyData := func(data []byte) command.Status {
			entry.Index, entry.Data = entry.Index+1, data
			results, batch := make([]command.Result, 1), store.NewBatch()
			require.NoError(t, batch.Apply(0, []raft.Entry{entry}, results))
			require.NoError(t, batch.Commit())
			return results[0].Status
		}
		applyData(command.AppendRestoreStep(nil, restoreEpoch, []command.RequestRecord{{Rewind: &command.Rewind{End: restoreEpoch}}}))
		applyData(retry)
		for ; entry.Time < restoreSeconds; entry.Time += 10 {
			if applyData(makePut(0, 0, "", "restored", nil).Data); entry.Time%holdSeconds == 0 {
				applyData(command.AppendRestoreStep(nil, restoreEpoch, nil))
			}
		}
		require.Equal(t, expected, applyData(command.AppendRestoreStep(nil, restoreEpoch, []command.RequestRecord{imported})))
	}
}
