package interfaces_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// checker drives one interface in one test, with keys of its own.
type checker struct {
	driver
	t *testing.T
}

func (c checker) makeKey(suffix string) []byte { return []byte(c.t.Name() + "/" + suffix) }

func (c checker) writeKey(transaction *client.Transaction) client.WriteResult {
	c.t.Helper()
	result, err := c.WriteKey(c.t.Context(), transaction)
	require.NoError(c.t, err)
	result.Replayed = false
	return result
}

func (c checker) requireRefusal(code client.Code, err error) client.Error {
	c.t.Helper()
	var failure *client.Error
	require.ErrorAs(c.t, err, &failure)
	require.Equal(c.t, code, failure.Code, err)
	require.Equal(c.t, client.OutcomeNotApplied, failure.Outcome, err)
	return *failure
}

func (c checker) requireRefusedWrite(code client.Code, transaction *client.Transaction) client.Error {
	c.t.Helper()
	_, err := c.WriteKey(c.t.Context(), transaction)
	return c.requireRefusal(code, err)
}

func (c checker) requireValue(key, value []byte, version uint64) {
	c.t.Helper()
	item, err := c.Get(c.t.Context(), key)
	require.NoError(c.t, err)
	require.Equal(c.t, key, item.Key)
	require.True(c.t, bytes.Equal(value, item.Value), "value=%.64q, expected %.64q", item.Value, value)
	require.Equal(c.t, version, item.Version)
}

func (c checker) requireAbsent(key []byte) {
	c.t.Helper()
	_, err := c.Get(c.t.Context(), key)
	c.requireRefusal(client.CodeNotFound, err)
}

func makeRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

func runChecks(t *testing.T, drivers []namedDriver, checks map[string]func(checker)) {
	for _, named := range drivers {
		for name, check := range checks {
			t.Run(named.name+"/"+name, func(t *testing.T) { check(checker{named.driver, t}) })
		}
	}
}

func TestOperations(t *testing.T) {
	settings := topology.Settings{AsyncAfter: 2 * time.Second}
	f := e2e.Start(t, devcluster.Options{Settings: settings})
	// A node of the secondary site leads nothing, so it forwards every request across the link.
	runChecks(t, connectDrivers(f, "west-1"), map[string]func(checker){
		"single key": checkSingleKey, "conditions": checkConditions, "request ID": checkRequestID, "transaction": checkTransaction,
		"batch": checkBatch, "scan": checkScan, "limits": checkLimits, "counters": checkCounters,
		"transaction count limits": checkTransactionCountLimits, "batch count limit": checkBatchCountLimit, "expiry": checkExpiry,
	})

	drivers := connectDrivers(f, "east-1")
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	runChecks(t, drivers, map[string]func(checker){"link cut": checkWritesWithoutSecondary})
}

func checkSingleKey(c checker) {
	for _, suffix := range []string{"plain", "a//b/../c/.", "<b>&%2F ?#+é\n", "\xff\xfe"} {
		key, previousVersion := c.makeKey(suffix), uint64(0)
		c.requireAbsent(key)
		for _, value := range [][]byte{[]byte("text\r\n"), {}, {0, 0xff}} {
			result := c.writeKey(client.NewPut(key, value, client.RequireBothSites()))
			expected := client.WriteResult{
				StateID: 1, Mode: client.ModeSync, BothSites: true, Shard: uint32(topology.ComputeShard(key, 64)), Version: result.Version,
				RecoveryToken: c.fetchFirstToken(),
			}
			require.Equal(c.t, expected, result)
			require.Greater(c.t, result.Version, previousVersion)
			c.requireValue(key, value, result.Version)
			previousVersion = result.Version
		}
		require.Greater(c.t, c.writeKey(client.NewDelete(key)).Version, previousVersion)
		c.requireAbsent(key)
	}
}

func checkConditions(c checker) {
	key := c.makeKey("key")
	first := c.writeKey(client.NewPut(key, []byte("1"), client.IfAbsent()))
	require.Equal(c.t, first.Version, c.requireRefusedWrite(client.CodeConditionFailed, client.NewPut(key, nil, client.IfAbsent())).CurrentVersion)
	second := c.writeKey(client.NewPut(key, []byte("2"), client.IfVersion(first.Version)))
	c.requireRefusedWrite(client.CodeConditionFailed, client.NewPut(key, nil, client.IfVersion(first.Version)))
	c.requireRefusedWrite(client.CodeConditionFailed, client.NewDelete(key, client.IfVersion(first.Version)))
	c.requireRefusedWrite(client.CodeConditionFailed, client.NewDelete(key, client.IfAbsent()))
	c.requireValue(key, []byte("2"), second.Version)
	c.writeKey(client.NewDelete(key, client.IfVersion(second.Version)))
	require.Zero(c.t, c.requireRefusedWrite(client.CodeConditionFailed, client.NewPut(key, nil, client.IfVersion(second.Version))).CurrentVersion)
}

func checkRequestID(c checker) {
	key := c.makeKey("key")
	original := client.NewPut(key, []byte("1"), client.IfAbsent(), client.WithRequestID(c.makeKey("applied")))
	rejected := client.NewPut(key, []byte("2"), client.IfAbsent(), client.WithRequestID(c.makeKey("rejected")))
	first := c.writeKey(original)
	c.requireRefusedWrite(client.CodeConditionFailed, rejected)
	c.writeKey(client.NewDelete(key))
	require.Equal(c.t, first, c.writeKey(original))
	c.requireRefusedWrite(client.CodeConditionFailed, rejected)
	c.requireRefusedWrite(client.CodeRequestIDReused, client.NewPut(key, []byte("3"), client.WithRequestID(original.RequestID)))
	c.requireAbsent(key)
}

func checkTransaction(c checker) {
	balance, hold, outbox := c.makeKey("{account}balance"), c.makeKey("{account}hold"), c.makeKey("{account}outbox\xff")
	version := c.writeKey(client.NewPut(balance, []byte("100"))).Version
	c.writeKey(client.NewPut(hold, []byte("30")))
	transaction := &client.Transaction{
		Conditions: []client.Condition{{Key: outbox}, {Key: balance, Version: version + 1000}},
		Writes:     []client.Write{{Key: balance, Value: []byte("70")}, {Key: hold, Delete: true}, {Key: outbox, Value: []byte{0xff}}},
	}
	_, err := c.Commit(c.t.Context(), transaction)
	failure := c.requireRefusal(client.CodeConditionFailed, err)
	require.Equal(c.t, 1, failure.FailedCondition)
	require.Equal(c.t, version, failure.CurrentVersion)
	c.requireAbsent(outbox)

	transaction.Conditions[1].Version, transaction.RequestID = version, c.makeKey("id")
	for range 2 {
		result, err := c.Commit(c.t.Context(), transaction)
		require.NoError(c.t, err)
		c.requireValue(balance, []byte("70"), result.Version)
		c.requireValue(outbox, []byte{0xff}, result.Version)
		c.requireAbsent(hold)
	}
}

func checkBatch(c checker) {
	existing, deleted := c.makeKey("existing"), c.makeKey("deleted")
	version := c.writeKey(client.NewPut(existing, []byte("1"))).Version
	deletedVersion := c.writeKey(client.NewPut(deleted, nil)).Version
	results, err := c.RunBatch(c.t.Context(), []client.Operation{
		{GetKey: existing},
		{GetKey: c.makeKey("absent")},
		{Transaction: client.NewPut(existing, nil, client.IfAbsent())},
		{Transaction: client.NewPut(make([]byte, client.MaxKeySize+1), nil)},
		{Transaction: client.NewDelete(deleted, client.IfVersion(deletedVersion))},
		{Transaction: client.NewPut(c.makeKey("new"), []byte("2"))},
		{Transaction: &client.Transaction{Writes: []client.Write{{Key: c.makeKey("{t}a")}, {Key: c.makeKey("{t}b")}}}},
	})
	require.NoError(c.t, err)
	var codes []client.Code
	for _, result := range results {
		codes = append(codes, client.GetCode(result.Err))
	}
	require.Equal(c.t, []client.Code{"", client.CodeNotFound, client.CodeConditionFailed, client.CodeLimitExceeded, "", "", ""}, codes)
	require.Equal(c.t, client.Item{Key: existing, Value: []byte("1"), Version: version, RecoveryToken: c.fetchFirstToken()}, results[0].Item)
	c.requireAbsent(deleted)
	c.requireValue(c.makeKey("new"), []byte("2"), results[5].Write.Version)
	c.requireValue(c.makeKey("{t}b"), nil, results[6].Write.Version)
}

func (c checker) scanKeys(prefix []byte, limit int) []string {
	return c.scanPages(client.ScanOptions{Prefix: prefix, Limit: limit})
}

func (c checker) scanPages(options client.ScanOptions) (keys []string) {
	for {
		page, err := c.Scan(c.t.Context(), options)
		require.NoError(c.t, err)
		require.LessOrEqual(c.t, len(page.Items), options.Limit)
		for _, item := range page.Items {
			require.Equal(c.t, item.Key, item.Value)
			keys = append(keys, string(item.Key))
		}
		if options.Cursor = page.Cursor; len(page.Cursor) == 0 {
			return keys
		}
	}
}

func checkScan(c checker) {
	var keys []string
	var operations []client.Operation
	for index := range 50 {
		key := c.makeKey(fmt.Sprintf([]string{"{tag}/%02d", "spread/%02d"}[index/25], index))
		keys, operations = append(keys, string(key)), append(operations, client.Operation{Transaction: client.NewPut(key, key)})
	}
	_, err := c.RunBatch(c.t.Context(), operations)
	require.NoError(c.t, err)
	require.Equal(c.t, keys[:25], c.scanKeys(c.makeKey("{tag}/"), 10))
	require.Equal(c.t, keys[10:20], c.scanKeys(c.makeKey("{tag}/1"), 10))
	slices.Sort(keys)
	require.Equal(c.t, keys, c.scanKeys(c.makeKey(""), 15))
	options := client.ScanOptions{Prefix: c.makeKey(""), Start: []byte(keys[20]), Limit: 17}
	require.Equal(c.t, keys[20:], c.scanPages(options))
	options.Unordered = true
	require.ElementsMatch(c.t, keys[20:], c.scanPages(options))
	options.End = []byte(keys[44])
	require.ElementsMatch(c.t, keys[20:44], c.scanPages(options))
	options.Unordered = false
	require.Equal(c.t, keys[20:44], c.scanPages(options))
	options.Prefix = c.makeKey("{tag}/")
	require.Equal(c.t, keys[25:44], c.scanPages(options))
	options.End = options.Start
	require.Empty(c.t, c.scanPages(options))
	require.Empty(c.t, c.scanKeys(c.makeKey("absent"), 10))
}

func checkLimits(c checker) {
	key := c.makeKey("{large}")
	key = append(key, bytes.Repeat([]byte{0xff}, client.MaxKeySize-len(key))...)
	value := makeRandomValue(client.MaxValueSize + 1)
	version := c.writeKey(client.NewPut(key, value[1:])).Version
	c.requireRefusedWrite(client.CodeLimitExceeded, client.NewPut(key, value))
	c.requireRefusedWrite(client.CodeLimitExceeded, client.NewPut(append(bytes.Clone(key), 'x'), nil))
	c.requireRefusedWrite(client.CodeInvalid, client.NewPut(nil, nil))
	c.requireValue(key, value[1:], version)

	write := client.Write{Key: key, Value: value[:client.MaxValueSize]}
	_, err := c.Commit(c.t.Context(), &client.Transaction{Writes: []client.Write{write, write, write, write}})
	c.requireRefusal(client.CodeLimitExceeded, err)
	result, err := c.Commit(c.t.Context(), &client.Transaction{Writes: []client.Write{{Key: key, Value: value[:1000_000]}, write, write, write}})
	require.NoError(c.t, err)
	c.requireValue(key, write.Value, result.Version)
}

// operationCountLimit is the figure in docs/using/api.md, so that a change of client.MaxOperationCount fails these checks.
const operationCountLimit = 10_000

func checkTransactionCountLimits(c checker) {
	var conditions []client.Condition
	var writes []client.Write
	for index := range operationCountLimit + 1 {
		key := c.makeKey(fmt.Sprint("{count}", index))
		conditions, writes = append(conditions, client.Condition{Key: key}), append(writes, client.Write{Key: key, Value: key})
	}
	_, err := c.Commit(c.t.Context(), &client.Transaction{Writes: writes})
	require.Contains(c.t, c.requireRefusal(client.CodeLimitExceeded, err).Message, "write count=10001")
	_, err = c.Commit(c.t.Context(), &client.Transaction{Conditions: conditions, Writes: writes[:1]})
	require.Contains(c.t, c.requireRefusal(client.CodeLimitExceeded, err).Message, "condition count=10001")
	require.Empty(c.t, c.scanKeys(c.makeKey("{count}"), 1000))

	_, err = c.Commit(c.t.Context(), &client.Transaction{Conditions: conditions[1:], Writes: writes[1:]})
	require.NoError(c.t, err)
	require.Len(c.t, c.scanKeys(c.makeKey("{count}"), 1000), operationCountLimit)
}

func checkBatchCountLimit(c checker) {
	var operations []client.Operation
	for index := range operationCountLimit + 1 {
		key := c.makeKey(fmt.Sprint("{count}", index))
		operations = append(operations, client.Operation{Transaction: client.NewPut(key, key)})
	}
	_, err := c.RunBatch(c.t.Context(), operations)
	require.Contains(c.t, c.requireRefusal(client.CodeLimitExceeded, err).Message, "operation count=10001")
	require.Empty(c.t, c.scanKeys(c.makeKey("{count}"), 1000))

	results, err := c.RunBatch(c.t.Context(), operations[1:])
	require.NoError(c.t, err)
	require.Len(c.t, results, operationCountLimit)
	for _, result := range results {
		require.NoError(c.t, result.Err)
	}
	require.Len(c.t, c.scanKeys(c.makeKey("{count}"), 1000), operationCountLimit)
}

func checkWritesWithoutSecondary(c checker) {
	key := c.makeKey("key")
	c.requireRefusedWrite(client.CodeSecondaryUnavailable, client.NewPut(key, nil, client.RequireBothSites()))
	_, err := c.Commit(c.t.Context(), client.NewPut(key, nil, client.RequireBothSites()))
	c.requireRefusal(client.CodeSecondaryUnavailable, err)
	c.requireAbsent(key)
	result := c.writeKey(client.NewPut(key, []byte("1")))
	expected := client.WriteResult{StateID: 2, Mode: client.ModeAsync, Shard: result.Shard, Version: result.Version, RecoveryToken: c.fetchFirstToken()}
	require.Equal(c.t, expected, result)
	c.requireValue(key, []byte("1"), result.Version)
}
