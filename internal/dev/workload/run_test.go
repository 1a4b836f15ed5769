package workload

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/history"
)

const testShardCount = 64

// memoryClient is a correct store. intercept, if set, replaces the handling of a write.
type memoryClient struct {
	mutex         sync.Mutex
	items         map[string]client.Item
	version       uint64
	writtenShards map[base.ShardID]bool
	intercept     func(transaction *client.Transaction) (client.WriteResult, error)
}

func newMemoryClient() *memoryClient {
	return &memoryClient{items: map[string]client.Item{}, writtenShards: map[base.ShardID]bool{}}
}

func (m *memoryClient) GetShardCount() int    { return testShardCount }
func (m *memoryClient) GetGeneration() uint32 { return 1 }

func (m *memoryClient) SubmitGet(key []byte, _ time.Duration, done func(client.Item, error)) {
	m.mutex.Lock()
	item, found := m.items[string(key)]
	m.mutex.Unlock()
	if found {
		go done(item, nil)
	} else {
		done(item, &client.Error{Code: client.CodeNotFound})
	}
}

func (m *memoryClient) SubmitTransaction(transaction *client.Transaction, _ time.Duration, done func(client.WriteResult, error)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.version++
	handle := m.applyTransaction
	if m.intercept != nil {
		handle = m.intercept
	}
	result, err := handle(transaction)
	go done(result, err)
}

func (m *memoryClient) applyTransaction(transaction *client.Transaction) (client.WriteResult, error) {
	for _, condition := range transaction.Conditions {
		if current := m.items[string(condition.Key)].Version; current != condition.Version {
			return client.WriteResult{}, &client.Error{Code: client.CodeConditionFailed, CurrentVersion: current}
		}
	}
	var counters []int64
	writes := slices.Clone(transaction.Writes)
	for index, write := range writes {
		if write.Add != nil {
			current, _ := strconv.ParseInt(string(m.items[string(write.Key)].Value), 10, 64)
			sum := current + write.Add.Amount
			if sum < *write.Add.Min {
				return client.WriteResult{}, &client.Error{Code: client.CodeOutOfBounds, CurrentValue: current, FailedWrite: index}
			}
			writes[index].Value, counters = strconv.AppendInt(nil, sum, 10), append(counters, sum)
		}
	}
	for _, write := range writes {
		m.writtenShards[topology.ComputeShard(write.Key, testShardCount)] = true
		if m.items[string(write.Key)] = (client.Item{Value: bytes.Clone(write.Value), Version: m.version}); write.Delete {
			delete(m.items, string(write.Key))
		}
	}
	return client.WriteResult{StateID: 1, BothSites: true, Version: m.version, Counters: counters}, nil
}

// runWorkload runs 6,400 operations of a built-in workload, unless it has its own limit.
func runWorkload(t *testing.T, store Client, name string, rate int) (*Report, *history.History) {
	spec, err := LoadSpec(name)
	require.NoError(t, err)
	if spec.OperationsPerShard == 0 {
		spec.OperationsPerShard = 100
	}
	run, err := Start(t.Context(), []Client{store}, Options{Spec: spec, Rate: rate, Concurrency: 64})
	require.NoError(t, err)
	return run.Wait()
}

func TestBuiltinWorkloadsPassOnCorrectStore(t *testing.T) {
	for index, name := range slices.DeleteFunc(ListBuiltinNames(), func(name string) bool { return name == "transfers" }) {
		t.Run(name, func(t *testing.T) {
			store := newMemoryClient()
			report, recorded := runWorkload(t, store, name, index%2*250_000)
			expectedCount := 100 * testShardCount
			if name == "every-shard" {
				expectedCount = testShardCount
			}
			require.Equal(t, expectedCount, report.WriteCount+report.ReadCount+report.ConditionFailedCount)
			require.Equal(t, len(store.writtenShards), report.WrittenShardCount)
			if name == "conditional-debits" {
				require.Equal(t, 1, report.WrittenShardCount)
				require.Positive(t, report.ConditionFailedCount)
			} else if name != "read-mostly" { // Its 640 writes to random keys miss a shard in some runs.
				require.Equal(t, testShardCount, report.WrittenShardCount)
			}
			require.Equal(t, 1.0, report.SyncFraction)
			require.Zero(t, report.ErrorCount)
			verification := Verify(t.Context(), store, recorded, VerifyOptions{})
			require.NoError(t, verification.GetError())
			require.GreaterOrEqual(t, verification.ReadBackCount, len(store.items))
		})
	}
}

func TestVerifyJudgesFaultyCounters(t *testing.T) {
	for fault, isCorrect := range map[string]bool{
		"response lost": true, "request lost": true, "bound ignored": false, "applied twice": false, "update lost": false,
		"refused but applied": false, "refused within the bound": false, "refused with a stale value": false,
	} {
		t.Run(fault, func(t *testing.T) {
			store := newMemoryClient()
			store.intercept = func(transaction *client.Transaction) (client.WriteResult, error) {
				if store.version%5 != 0 {
					return store.applyTransaction(transaction)
				}
				return store.applyFaultyAddition(transaction, fault)
			}
			_, recorded := runWorkload(t, store, "conditional-debits", 0)
			verification := Verify(t.Context(), store, recorded, VerifyOptions{})
			require.Equal(t, isCorrect, verification.WrongAnswerCount == 0, verification.GetError())
		})
	}
}

func (m *memoryClient) applyFaultyAddition(transaction *client.Transaction, fault string) (client.WriteResult, error) {
	failure, addition := &client.Error{Code: client.CodeTimeout, Outcome: client.OutcomeUnknown}, transaction.Writes[0].Add
	if fault == "bound ignored" {
		*addition.Min = math.MinInt64
	}
	if fault == "refused within the bound" {
		*addition.Min = math.MaxInt64 // The order of the writes varies, so the balance can skip any narrower range.
	}
	originalItems := maps.Clone(m.items)
	result, err := m.applyTransaction(transaction)
	switch {
	case fault == "response lost":
	case fault == "request lost":
		m.items = originalItems
	case fault == "refused but applied":
		failure.Outcome = client.OutcomeNotApplied
	case fault == "refused with a stale value" && addition.Amount < 0:
		m.items, failure = originalItems, &client.Error{Code: client.CodeOutOfBounds}
	case fault == "applied twice":
		return m.applyTransaction(transaction)
	case fault == "update lost":
		m.items = originalItems
		return result, err
	default:
		return result, err
	}
	return client.WriteResult{}, failure
}

func TestVerifyJudgesFaultyStores(t *testing.T) {
	unknown := &client.Error{Code: client.CodeTimeout, Outcome: client.OutcomeUnknown}
	refused := &client.Error{Code: client.CodeOverloaded, Outcome: client.OutcomeNotApplied}
	for name, test := range map[string]struct {
		edit      func(*client.Transaction)
		failure   error
		isCorrect bool
	}{
		"response lost":         {failure: unknown, isCorrect: true},
		"request lost":          {edit: func(x *client.Transaction) { x.Writes = nil }, failure: unknown, isCorrect: true},
		"refused":               {edit: func(x *client.Transaction) { x.Writes = nil }, failure: refused, isCorrect: true},
		"refused but applied":   {failure: refused},
		"acknowledged and lost": {edit: func(x *client.Transaction) { x.Writes = nil }},
		"condition ignored":     {edit: func(x *client.Transaction) { x.Conditions = nil }},
		"partial transaction":   {edit: func(x *client.Transaction) { x.Writes = x.Writes[len(x.Writes)-1:] }, failure: unknown},
		"corrupt value": {edit: func(x *client.Transaction) {
			if !x.Writes[0].Delete {
				x.Writes[0].Value[600] ^= 1
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryClient()
			store.intercept = func(transaction *client.Transaction) (client.WriteResult, error) {
				if store.version%5 != 0 {
					return store.applyTransaction(transaction)
				}
				edited := *transaction
				if test.edit != nil {
					test.edit(&edited)
				}
				result, err := store.applyTransaction(&edited)
				if test.failure != nil {
					err = test.failure
				}
				return result, err
			}
			report, recorded := runWorkload(t, store, "mixed", 0)
			require.Equal(t, test.failure != nil, report.ErrorCount > 0)
			verification := Verify(t.Context(), store, recorded, VerifyOptions{})
			require.Equal(t, test.isCorrect, verification.WrongAnswerCount == 0, verification.GetError())
		})
	}
}

func TestVerifyListsMissingWrites(t *testing.T) {
	store := newMemoryClient()
	_, recorded := runWorkload(t, store, "unique-records", 0)
	key := string(recorded.Dataset.AppendKey(nil, history.MakeKeyID(history.ClassPayment, 0, 17)))
	expected := history.MissingWrite{Key: key, Version: base.Version(store.items[key].Version), StateID: 1, BothSites: true}
	delete(store.items, key)
	verification := Verify(t.Context(), store, recorded, VerifyOptions{})
	require.Equal(t, []history.MissingWrite{expected}, verification.MissingWrites)
	require.ErrorContains(t, verification.GetError(), key)
	require.NoError(t, Verify(t.Context(), nil, recorded, VerifyOptions{}).GetError())

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, Verify(canceled, store, recorded, VerifyOptions{}).GetError(), "unread_key_count=6400")
}

// A client that blocks the generator must not hide the delay of the operations that were due meanwhile.
// overloadedClient refuses the first refusalCount gets.
type overloadedClient struct {
	*memoryClient
	refusalCount int
}

func (c *overloadedClient) SubmitGet(key []byte, timeout time.Duration, done func(client.Item, error)) {
	if c.refusalCount--; c.refusalCount >= 0 {
		done(client.Item{}, &client.Error{Code: client.CodeOverloaded, Outcome: client.OutcomeNotApplied})
		return
	}
	c.memoryClient.SubmitGet(key, timeout, done)
}

func TestVerifyRepeatsRefusedReads(t *testing.T) {
	store := newMemoryClient()
	_, recorded := runWorkload(t, store, "unique-records", 0)
	result := Verify(t.Context(), &overloadedClient{store, 10_000}, recorded, VerifyOptions{})
	require.Equal(t, 6400, result.ReadBackCount)
	require.Zero(t, result.UnreadKeyCount)

	result = Verify(t.Context(), &overloadedClient{store, 1 << 30}, recorded, VerifyOptions{})
	require.Equal(t, 6400, result.UnreadKeyCount)
	require.Contains(t, result.ReadBackError, "overloaded")
}

func TestLatencyCountsFromScheduledStart(t *testing.T) {
	store := newMemoryClient()
	store.intercept = func(transaction *client.Transaction) (client.WriteResult, error) {
		if store.version == 1 {
			time.Sleep(300 * time.Millisecond)
		}
		return store.applyTransaction(transaction)
	}
	report, _ := runWorkload(t, store, "reference", 64_000) // The last operation is due at 100 ms.
	require.GreaterOrEqual(t, report.WriteP50, Milliseconds(200))
	require.GreaterOrEqual(t, report.MaxStall, Milliseconds(300))
}

func TestStallLastsUntilShardAnswers(t *testing.T) {
	var shard shardState
	shard.recordWrite(10, 15, false)
	shard.recordWrite(20, 21, true)
	shard.recordWrite(30, 31, true)
	shard.recordWrite(40, 42, false)
	shard.recordWrite(100, 101, false)
	require.Equal(t, shardState{stallStart: 20, stall: 22, failingSince: 100, hasFailed: true}, shard)
}

func TestReferenceKeysAreSkewed(t *testing.T) {
	_, recorded := runWorkload(t, newMemoryClient(), "reference", 0)
	counts := map[history.KeyID]int{}
	for record := range recorded.IterateRecords() {
		counts[record.Key]++
	}
	require.InDelta(t, 0.022*6400, counts[history.MakeKeyID(history.ClassAccount, 0, 0)], 60)
	require.Equal(t, 1, counts[history.MakeKeyID(history.ClassPayment, 0, 4000)])
}

func TestPaymentLifecycleUpdatesNewRecordsAndReadsOldOnes(t *testing.T) {
	const preloadCount = 5000
	spec, err := LoadSpec("payment-lifecycle")
	require.NoError(t, err)
	spec.OperationsPerShard, spec.UpdateDelayMilliseconds = 500, 1
	store := newMemoryClient()
	run, err := Start(t.Context(), []Client{store}, Options{Spec: spec, Concurrency: 16, PreloadCount: preloadCount})
	require.NoError(t, err)
	report, recorded := run.Wait()
	require.Equal(t, 500*testShardCount, report.WriteCount+report.ReadCount)
	require.NoError(t, Verify(t.Context(), store, recorded, VerifyOptions{}).GetError())

	createdAt, updateCount, oldReadCount := map[history.KeyID]time.Duration{}, 0, 0
	for record := range recorded.IterateRecords() {
		if record.Kind == history.KindPut && record.Expected == 0 {
			createdAt[record.Key] = record.Return
		}
	}
	for record := range recorded.IterateRecords() {
		if record.Expected != 0 {
			updateCount++
			require.GreaterOrEqual(t, record.Call-createdAt[record.Key], time.Millisecond)
		}
		if record.Kind == history.KindGet && record.Write != 0 && record.Write <= preloadCount {
			oldReadCount++
		}
	}
	require.Greater(t, updateCount, report.WriteCount/3)
	require.Greater(t, oldReadCount, report.ReadCount/10)
	require.Len(t, store.items, len(createdAt))

	totalSize := 0
	for _, item := range store.items {
		require.GreaterOrEqual(t, len(item.Value), 100)
		require.LessOrEqual(t, len(item.Value), 4096)
		totalSize += len(item.Value)
	}
	require.InDelta(t, 670, totalSize/len(store.items), 50)
}

func TestPaymentRetentionKeepsStoreSizeConstant(t *testing.T) {
	const retainedCount = 2000
	for _, rate := range []int{0, 15_000} {
		spec, err := LoadSpec("payment-retention")
		require.NoError(t, err)
		spec.OperationsPerShard, spec.UpdateDelayMilliseconds, spec.RetainedRecordCount = 500, 1, retainedCount
		store := newMemoryClient()
		run, err := Start(t.Context(), []Client{store}, Options{Spec: spec, Rate: rate, Concurrency: 16})
		require.NoError(t, err)
		_, recorded := run.Wait()
		require.NoError(t, Verify(t.Context(), store, recorded, VerifyOptions{}).GetError())
		require.InDelta(t, retainedCount, len(store.items), retainedCount/4)
		deletedKeys := listKeys(recorded, func(record *history.Record) bool { return record.Kind == history.KindDelete })
		require.Greater(t, len(deletedKeys), 3*retainedCount)
		require.Equal(t, history.MakeKeyID(history.ClassRecord, 0, uint64(len(deletedKeys))), slices.Max(deletedKeys))
	}
}

func TestPaymentRetentionKeepsStoreSizeWithoutDueUpdates(t *testing.T) {
	const retainedCount = 2000
	spec, err := LoadSpec("payment-retention")
	require.NoError(t, err)
	spec.OperationsPerShard, spec.UpdateDelayMilliseconds, spec.RetainedRecordCount = 500, 3_600_000, retainedCount
	store := newMemoryClient()
	run, err := Start(t.Context(), []Client{store}, Options{Spec: spec, Concurrency: 16})
	require.NoError(t, err)
	_, recorded := run.Wait()
	require.NoError(t, Verify(t.Context(), store, recorded, VerifyOptions{}).GetError())
	require.InDelta(t, retainedCount, len(store.items), retainedCount/4)
}

func TestVerifyJudgesExpiry(t *testing.T) {
	store := newMemoryClient()
	_, recorded := runWorkload(t, store, "payment-expiry", 0)
	clear(store.items)
	early := Verify(t.Context(), store, recorded, VerifyOptions{})
	require.Equal(t, early.ReadBackCount, early.WrongAnswerCount)
	require.Equal(t, early.ReadBackCount, early.MissingWriteCount)
	recorded.Dataset.RecordTTL = time.Nanosecond
	onTime := Verify(t.Context(), store, recorded, VerifyOptions{})
	require.NoError(t, onTime.GetError())
	require.Zero(t, onTime.MissingWriteCount)
}

func TestParseSpecNamesMistakes(t *testing.T) {
	const operation = "[[operation]]\r\nkind = 'put'\r\nkeys = 'payments'\r\nweight = 1\r\n"
	spec, err := parseSpec([]byte("\ufeff" + operation))
	require.NoError(t, err)
	require.Equal(t, 700, spec.ValueSize)
	for text, expected := range map[string]string{
		"":                                  "[[operation]]",
		"value_sise = 1\n" + operation:      "value_sise",
		"value_size = 7\n" + operation:      "value_size=7",
		"value_size = 'x'\n" + operation:    "value_size",
		"zipf_exponent = nan\n" + operation: "zipf_exponent=NaN",
		"[[operation]]\nkind = 'scan'":      `kind="scan"`,
		"[[operation]]\nkind = 'transaction'\nkeys = 'shards'": `keys="shards"`,
	} {
		_, err := parseSpec([]byte(text))
		require.ErrorContains(t, err, expected)
	}
	_, err = LoadSpec("absent")
	require.ErrorContains(t, err, "reference")
	require.True(t, slices.Contains(ListBuiltinNames(), "mixed"))
}

// discardClient acknowledges every write at once, so that a benchmark measures only the generator.
type discardClient struct{ *memoryClient }

func (discardClient) SubmitTransaction(_ *client.Transaction, _ time.Duration, done func(client.WriteResult, error)) {
	done(client.WriteResult{StateID: 1, BothSites: true, Version: 1}, nil)
}

func BenchmarkReferenceRate(b *testing.B) {
	spec, err := LoadSpec("reference")
	require.NoError(b, err)
	for b.Loop() {
		run, err := Start(b.Context(), []Client{discardClient{}}, Options{Spec: spec, Rate: 60_000, Duration: 3 * time.Second})
		require.NoError(b, err)
		report, _ := run.Wait()
		b.ReportMetric(report.ClientCPU, "cpu-µs/operation")
		b.ReportMetric(float64(report.WriteP50), "p50-delay-ms")
		b.ReportMetric(float64(report.SendDelayP99), "p99-delay-ms")
	}
}
