package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func FuzzDecodeRecords(f *testing.F) {
	f.Add((&shardRecord{keyspace: 1, clock: makeClock(0, 600), archiveEnd: 9, noEffectLast: 3}).appendTo(nil))
	f.Add((&requestRecord{fingerprint: 1, result: command.Result{Status: command.StatusConditionFailed, Version: 2, FailedCondition: 3}}).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := decodeShardRecord(0, data); err == nil {
			decoded, err := decodeShardRecord(0, record.appendTo(nil))
			require.NoError(t, err)
			require.Equal(t, record, decoded)
		}
		if record, err := decodeRequestRecord(data); err == nil {
			decoded, err := decodeRequestRecord(record.appendTo(nil))
			require.NoError(t, err)
			require.Equal(t, record, decoded)
		}
	})
}
