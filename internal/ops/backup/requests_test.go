package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

func makeAppliedRecord(epoch base.Epoch) command.RequestRecord {
	return command.RequestRecord{RequestID: []byte("id"), Epoch: epoch, Result: command.Result{Status: command.StatusApplied, Version: 1}}
}

func TestScopesAreNotComputedForEachRequest(t *testing.T) {
	const requestCount = 20_000
	var records []command.RequestRecord
	for tenant := range base.Epoch(3) {
		rewind := &command.Rewind{Prefix: fmt.Append(nil, tenant), End: 1000 * (tenant + 1), IsFinished: true, KeptHashes: []uint64{uint64(tenant)}}
		records = append(records, command.RequestRecord{Epoch: rewind.End, Rewind: rewind})
	}
	for epoch := range base.Epoch(requestCount) {
		records = append(records, makeAppliedRecord(epoch))
	}
	allocationCount := testing.AllocsPerRun(1, func() { convertRequests(slices.Clone(records), nil, command.Origin{ShardCount: 1}, 1) })
	require.Less(t, allocationCount, 5.0*requestCount)
}

func TestCachedScopesEqualComputedScopes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawEpoch := func() base.Epoch { return base.Epoch(rapid.IntRange(0, 8).Draw(t, "epoch")) }
		drawPrefix := func() []byte { return []byte(rapid.SampledFrom([]string{"", "a", "ab", "b"}).Draw(t, "prefix")) }
		var rewinds, requests []command.RequestRecord
		for range rapid.IntRange(0, 4).Draw(t, "rewindCount") {
			rewinds = append(rewinds, command.RequestRecord{Epoch: drawEpoch(), Rewind: &command.Rewind{
				Prefix: drawPrefix(), First: drawEpoch(), End: drawEpoch(), IsFinished: rapid.Bool().Draw(t, "isFinished"),
				KeptHashes: rapid.SliceOfN(rapid.Uint64Range(1, 2), 0, 1).Draw(t, "keptHashes"),
				EndVersion: base.Version(rapid.IntRange(0, 3).Draw(t, "endVersion")), FirstVersion: base.Version(rapid.IntRange(0, 3).Draw(t, "firstVersion")),
			}})
		}
		for range 30 {
			record := makeAppliedRecord(drawEpoch())
			record.Result.Version = base.Version(rapid.IntRange(1, 3).Draw(t, "version"))
			switch rapid.IntRange(0, 3).Draw(t, "variant") {
			case 0:
				record.Result.Status = command.StatusConditionFailed
			case 1:
				record.Scope = command.Scope{{Prefix: drawPrefix(), Presence: command.PresenceRemoved}}
			}
			requests = append(requests, record)
		}
		prefix := drawPrefix()
		converted, _ := convertRequests(slices.Concat(rewinds, requests), prefix, command.Origin{ShardCount: 1}, 1)
		for index := range requests {
			require.Equal(t, command.CollectRewinds(rewinds).ComputeScope(&requests[index], prefix), converted[index].Scope)
		}
	})
}
