package kv

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
)

// salvageRange returns the restarted result of a salvage of replicas that have applied appliedCounts entries of log, and
// cannot read damaged. The first of them is the target.
func salvageRange(t *testing.T, clusterVersion version.Version, log []raft.Entry, damaged engine.KeyRange, appliedCounts ...int) (*Store, Loss) {
	plan := raft.Entry{Index: base.LogIndex(len(log) + 1), Term: 1, Kind: raft.EntrySalvage, Data: new(SalvagePlan).Encode()}
	var stores []*Store
	var sources []*SalvageSource
	for _, count := range appliedCounts {
		device := enginetest.NewOpenDisk(ListEngineKinds())
		store := buildStore(t, device.GetEngine(), Options{}, 0, log[:count])
		store.RaiseVersion(clusterVersion)
		device.DamageRange(damaged)
		source := surveyStore(t, store, append(log, plan))
		decoded, err := DecodeSurvey(source.Encode())
		require.NoError(t, err)
		source.Survey, stores, sources = decoded, append(stores, store), append(sources, source)
	}
	patch, err := MergeReplicas(sources[0], sources, plan.Index)
	require.NoError(t, err)
	require.NoError(t, stores[0].DiscardRange(damaged))
	require.NoError(t, stores[0].SalvageShard(0, patch))
	restarted, err := Open(stores[0].engine, Options{})
	require.NoError(t, err)
	return restarted, patch.Loss
}

func TestRetryOfLostRequestIDFails(t *testing.T) {
	const startTime = 1000
	damaged := makePrefixRange(append(appendPeriodPrefix(nil, 0, 0, periodCount), "lost"...))
	store, _ := salvageRange(t, version.V4, []raft.Entry{makePut(1, startTime, "lost-1", "key", nil)}, damaged, 1)
	results := make([]command.Result, 3)
	require.NoError(t, store.NewBatch().Apply(0, []raft.Entry{
		makePut(3, startTime+600, "lost-1", "key", nil),
		makePut(4, startTime+600, "other", "key", nil),
		makePut(5, startTime+700, "lost-2", "key", nil),
	}, results))
	for index, expected := range []command.Status{command.StatusPartlyReverted, command.StatusApplied, command.StatusApplied} {
		require.Equal(t, expected, results[index].Status, "index=%d", index)
	}
}

// putAfterSalvage loses every request ID that starts with "lost", of which only "lost-1" was used, and then applies a put of a
// new leader whose clock is clockOffsetSeconds ahead.
func putAfterSalvage(t *testing.T, clusterVersion version.Version, requestID string, clockOffsetSeconds uint32) command.Status {
	const startTime = 1000
	damaged := makePrefixRange(append(appendPeriodPrefix(nil, 0, 0, periodCount), "lost"...))
	store, _ := salvageRange(t, clusterVersion, []raft.Entry{makePut(1, startTime, "lost-1", "key", nil)}, damaged, 1)
	put, results := makePut(3, startTime+clockOffsetSeconds, requestID, "key", nil), make([]command.Result, 1)
	put.Term++
	require.NoError(t, store.NewBatch().Apply(0, []raft.Entry{put}, results))
	return results[0].Status
}

func TestKnownIssueRetryOfLostRequestIDAppliesAgain(t *testing.T) {
	for _, status := range []command.Status{putAfterSalvage(t, version.V3, "lost-1", 0), putAfterSalvage(t, version.V4, "lost-1", 3600)} {
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.StatusPartlyReverted, status) })
	}
}

func TestKnownIssueSalvageRefusesNewRequestIDs(t *testing.T) {
	status := putAfterSalvage(t, version.V4, "lost-2", 0)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.StatusApplied, status) })
}

// Only the record of a request ID has the sums of both counters.
func TestSalvageMakesNoCounterPermanent(t *testing.T) {
	expiring, permanent := makeAddition(1, 0), makeAddition(1, 0)
	expiring.Key, permanent.Key = []byte("expiring"), []byte("permanent")
	second := command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: []command.Write{expiring, permanent}})
	expiring.Expiry.TTL = 1e6
	first := command.AppendCommand(nil, &command.Command{Writes: []command.Write{expiring, permanent}})
	log := []raft.Entry{{Index: 1, Term: 1, Data: command.AddStamp(first, command.Stamp{Monotonic: 1})}, {Index: 2, Term: 1, Data: second}}
	store, loss := salvageRange(t, version.V4, log, makePrefixRange(appendKeyspacePrefix(nil, kindData, 0, 0)), 2, 1)
	page, err := store.Query(0, &command.Query{Kind: command.QueryScan, Limit: 10})
	require.NoError(t, err)
	require.Equal(t, []command.Item{{Key: permanent.Key, Value: []byte("2"), Version: base.ComputeVersion(1, 2)}}, page.Items)
	require.True(t, loss.ContainsKey(expiring.Key))
}
