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
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// salvageRange returns the restarted result of a salvage of replicas that have applied appliedCounts entries of log, and
// cannot read damaged. The first of them is the target.
func salvageRange(t *testing.T, clusterVersion version.Version, log []raft.Entry, damaged engine.KeyRange, appliedCounts ...int) (*Store, recordloss.Loss) {
	plan := raft.Entry{Index: base.LogIndex(len(log) + 1), Term: log[len(log)-1].Term, Kind: raft.EntrySalvage, Data: new(replicamerge.Plan).Encode()}
	var stores []*Store
	var sources []*replicamerge.Source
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
	damaged := recordloss.MakePrefixRange(append(schema.AppendPeriodPrefix(nil, 0, 0, periodCount), "lost"...))
	store, _ := salvageRange(t, version.V4, []raft.Entry{makePut(1, startTime, "lost-1", "key", nil)}, damaged, 1)
	lastIndex := base.LogIndex(2)
	applyEntry := func(entry raft.Entry) command.Status {
		lastIndex++
		batch, results := store.NewBatch(), make([]command.Result, 1)
		entry.Index, entry.Term = lastIndex, 1
		require.NoError(t, batch.Apply(0, []raft.Entry{entry}, results))
		require.NoError(t, batch.Commit())
		return results[0].Status
	}
	require.Equal(t, command.StatusApplied, applyEntry(makePut(0, startTime, "other", "key", nil)))
	for seconds := uint32(0); seconds <= 1200; seconds += 5 {
		require.Equal(t, command.StatusPartlyReverted, applyEntry(makePut(0, startTime+seconds, "lost-1", "key", nil)), "seconds=%d", seconds)
		applyEntry(raft.Entry{Data: command.AppendExpiration(nil, command.Stamp{Monotonic: 1 + 1000*int64(seconds)}, nil)})
	}
	require.Equal(t, command.StatusApplied, applyEntry(makePut(0, startTime+1200, "lost-2", "key", nil)))
}

// putAfterSalvage loses every request ID that starts with "lost", of which only "lost-1" was used, and then applies a put of a
// new leader whose clock is clockOffsetSeconds ahead.
func putAfterSalvage(t *testing.T, requestID string, clockOffsetSeconds uint32) command.Status {
	const startTime = 1000
	damaged := recordloss.MakePrefixRange(append(schema.AppendPeriodPrefix(nil, 0, 0, periodCount), "lost"...))
	store, _ := salvageRange(t, version.V4, []raft.Entry{makePut(1, startTime, "lost-1", "key", nil)}, damaged, 1)
	put, results := makePut(3, startTime+clockOffsetSeconds, requestID, "key", nil), make([]command.Result, 1)
	put.Term++
	require.NoError(t, store.NewBatch().Apply(0, []raft.Entry{put}, results))
	return results[0].Status
}

func TestRetryOfLostRequestIDFailsDespiteClockOffset(t *testing.T) {
	require.Equal(t, command.StatusPartlyReverted, putAfterSalvage(t, "lost-1", 3600))
}

func TestLimitSalvageRefusesNewRequestIDs(t *testing.T) {
	status := putAfterSalvage(t, "lost-2", 0)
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
	store, loss := salvageRange(t, version.V4, log, recordloss.MakePrefixRange(schema.AppendKeyspacePrefix(nil, schema.KindData, 0, 0)), 2, 1)
	page, err := store.Query(0, &command.Query{Kind: command.QueryScan, Limit: 10})
	require.NoError(t, err)
	require.Equal(t, []command.Item{{Key: permanent.Key, Value: []byte("2"), Version: base.ComputeVersion(1, 2)}}, page.Items)
	require.True(t, loss.ContainsKey(expiring.Key))
}
