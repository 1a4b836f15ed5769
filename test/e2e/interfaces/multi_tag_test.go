package interfaces_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// multiTagShardCount exceeds client.MaxPartCount.
const multiTagShardCount = 256

func TestMultiTagTransactions(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{ShardCount: multiTagShardCount})
	drivers := connectDrivers(f, "west-1")
	for _, named := range connectProxyDrivers(t, f.StartProxy()) {
		drivers = append(drivers, namedDriver{named.driver, named.name + " proxy"})
	}
	runChecks(t, drivers, map[string]func(checker){
		"transfer": checkTransfer, "rejections": checkMultiTagRejections, "one shard": checkTagsOfOneShard,
		"count limit": checkMultiTagCountLimit, "size limit": checkMultiTagSizeLimit,
	})
}

func computeShard(key []byte) uint32 { return uint32(topology.ComputeShard(key, multiTagShardCount)) }

// commitTimed logs the duration of a transaction that must succeed.
func (c checker) commitTimed(transaction *client.Transaction) client.WriteResult {
	c.t.Helper()
	start := time.Now()
	result, err := c.Commit(c.t.Context(), transaction)
	require.NoError(c.t, err)
	c.t.Logf("write_count=%d took %s", len(transaction.Writes), time.Since(start).Round(100*time.Microsecond))
	result.Replayed = false
	return result
}

func (c checker) requireTexts(expected map[string]string) {
	c.t.Helper()
	for suffix, value := range expected {
		item, err := c.Get(c.t.Context(), c.makeKey(suffix))
		require.NoError(c.t, err, suffix)
		require.Equal(c.t, value, string(item.Value), suffix)
	}
}

func (c checker) makeTransfer(id string, amount int64) *client.Transaction {
	record := c.makeKey("record/" + id)
	return &client.Transaction{
		RequestID: record, Conditions: []client.Condition{{Key: record}},
		Writes: []client.Write{
			{Key: record, Value: []byte(id), TTL: time.Hour},
			{Key: c.makeKey("{payee}"), Add: &client.Addition{Amount: amount}},
			{Key: c.makeKey("{payer}"), Add: &client.Addition{Amount: -amount, Min: new(int64(0))}},
		},
	}
}

func checkTransfer(c checker) {
	c.writeKey(client.NewPut(c.makeKey("{payer}"), []byte("100")))
	transfer := c.makeTransfer("1", 30)
	transfer.IfRecoveryToken, transfer.RequireBothSites = c.fetchFirstToken(), true
	result := c.commitTimed(transfer)
	require.Equal(c.t, client.WriteResult{
		StateID: 1, Mode: client.ModeSync, BothSites: true, Shard: computeShard(transfer.Writes[0].Key), Parts: result.Parts, RecoveryToken: c.fetchFirstToken(),
	}, result)
	c.requireTexts(map[string]string{"{payer}": "70", "{payee}": "30", "record/1": "1"})
	shards := map[uint32]bool{}
	for _, write := range transfer.Writes {
		index := slices.IndexFunc(result.Parts, func(part client.Part) bool { return part.Shard == computeShard(write.Key) })
		require.NotEqual(c.t, -1, index, "parts=%v", result.Parts)
		item, err := c.Get(c.t.Context(), write.Key)
		require.NoError(c.t, err)
		require.Greater(c.t, item.Version, result.Parts[index].Version)
		require.Equal(c.t, write.TTL != 0, !item.ExpiresAt.IsZero())
		shards[computeShard(write.Key)] = true
	}
	require.Len(c.t, result.Parts, len(shards))
	require.Equal(c.t, result, c.commitTimed(transfer))

	results, err := c.RunBatch(c.t.Context(), []client.Operation{{Transaction: c.makeTransfer("2", 5)}, {Transaction: c.makeTransfer("3", 71)}})
	require.NoError(c.t, err)
	require.NotEmpty(c.t, results[0].Write.Parts, results[0].Err)
	require.Equal(c.t, 2, c.requireRefusal(client.CodeOutOfBounds, results[1].Err).FailedWrite)
	c.requireTexts(map[string]string{"{payer}": "65", "{payee}": "35"})
}

func checkMultiTagRejections(c checker) {
	requireFailure := func(code client.Code, transaction *client.Transaction) client.Error {
		c.t.Helper()
		_, err := c.Commit(c.t.Context(), transaction)
		return c.requireRefusal(code, err)
	}
	payer := c.makeKey("{payer}")
	version := c.writeKey(client.NewPut(payer, []byte("100"))).Version
	failure := requireFailure(client.CodeOutOfBounds, c.makeTransfer("overdraft", 101))
	require.Equal(c.t, []int64{2, 100}, []int64{int64(failure.FailedWrite), failure.CurrentValue})
	requireFailure(client.CodeRequestIDReused, c.makeTransfer("overdraft", 1))

	conditional := c.makeTransfer("conditional", 1)
	conditional.Conditions = append(conditional.Conditions, client.Condition{Key: payer, Version: version + 1})
	failure = requireFailure(client.CodeConditionFailed, conditional)
	require.Equal(c.t, []uint64{1, version}, []uint64{uint64(failure.FailedCondition), failure.CurrentVersion})

	outdated := c.makeTransfer("outdated", 1)
	outdated.IfRecoveryToken = c.fetchFirstToken() - 1
	requireFailure(client.CodeRecoveryTokenChanged, outdated)

	expiring := c.makeTransfer("expiring", 1)
	expiring.Writes[1].TTL = time.Hour
	require.Contains(c.t, requireFailure(client.CodeInvalid, expiring).Message, "write index=1 has add together with a ttl")

	c.writeKey(client.NewPut(c.makeKey("{payee}"), []byte("text")))
	require.Equal(c.t, 1, requireFailure(client.CodeNotInteger, c.makeTransfer("text", 1)).FailedWrite)
	c.requireValue(payer, []byte("100"), version)
	require.Empty(c.t, c.scanKeys(c.makeKey("record/"), 1000))

	c.writeKey(client.NewPut(payer, []byte("200")))
	requireFailure(client.CodeOutOfBounds, c.makeTransfer("overdraft", 101))
}

// checkTagsOfOneShard shows that the result does not depend on the shard count.
func checkTagsOfOneShard(c checker) {
	first, second := c.makeKey("{first}"), c.makeKey("{0}")
	for index := 1; computeShard(first) != computeShard(second); index++ {
		second = c.makeKey(fmt.Sprintf("{%d}", index))
	}
	result := c.commitTimed(&client.Transaction{Writes: []client.Write{{Key: first, Add: &client.Addition{Amount: 1}}}, Conditions: []client.Condition{{Key: second}}})
	require.Equal(c.t, []int{0, 0, 1}, []int{int(result.Version), len(result.Counters), len(result.Parts)})
	c.requireTexts(map[string]string{"{first}": "1"})
}

func (c checker) requireAllValues(prefix []byte, expectedCount int, expected []byte) {
	c.t.Helper()
	count := 0
	for options := (client.ScanOptions{Prefix: prefix, Limit: client.MaxScanLimit}); ; {
		page, err := c.Scan(c.t.Context(), options)
		require.NoError(c.t, err)
		for _, item := range page.Items {
			require.True(c.t, bytes.Equal(expected, item.Value), "key=%s has value=%.64q", item.Key, item.Value)
		}
		if count, options.Cursor = count+len(page.Items), page.Cursor; len(page.Cursor) == 0 {
			break
		}
	}
	require.Equal(c.t, expectedCount, count)
}

func checkMultiTagCountLimit(c checker) {
	var conditions []client.Condition
	var writes []client.Write
	for index := range operationCountLimit + 1 {
		key := c.makeKey(fmt.Sprint("account/", index))
		conditions = append(conditions, client.Condition{Key: key})
		writes = append(writes, client.Write{Key: key, Add: &client.Addition{Amount: 7, Min: new(int64(0)), Max: new(int64(14))}})
	}
	_, err := c.Commit(c.t.Context(), &client.Transaction{Writes: writes})
	require.Contains(c.t, c.requireRefusal(client.CodeLimitExceeded, err).Message, "write count=10001")

	require.Empty(c.t, c.commitTimed(&client.Transaction{Conditions: conditions[1:], Writes: writes[1:]}).Parts)
	c.requireAllValues(c.makeKey("account/"), operationCountLimit, []byte("7"))
	writes[operationCountLimit].Add = &client.Addition{Amount: -8, Min: new(int64(0))}
	_, err = c.Commit(c.t.Context(), &client.Transaction{Writes: writes[1:]})
	require.Equal(c.t, operationCountLimit-1, c.requireRefusal(client.CodeOutOfBounds, err).FailedWrite)
	c.requireAllValues(c.makeKey("account/"), operationCountLimit, []byte("7"))
}

// checkMultiTagSizeLimit sends few large values, and then many small ones, each time 50 KiB or less below the limit.
func checkMultiTagSizeLimit(c checker) {
	for _, writeCount := range []int{4, operationCountLimit} {
		prefix := c.makeKey(fmt.Sprint(writeCount, "/"))
		const maxOverhead = 10 // The index in a key, and the encoding of a write.
		makeTransaction := func(valueSize int) *client.Transaction {
			transaction, value := &client.Transaction{}, makeRandomValue(valueSize)
			for index := range writeCount {
				transaction.Writes = append(transaction.Writes, client.Write{Key: fmt.Appendf(bytes.Clone(prefix), "%04d", index), Value: value})
			}
			return transaction
		}
		valueSize := (client.MaxRequestSize-64)/writeCount - len(prefix) - maxOverhead
		_, err := c.Commit(c.t.Context(), makeTransaction(valueSize+2*maxOverhead))
		require.Contains(c.t, c.requireRefusal(client.CodeLimitExceeded, err).Message, "request size")
		transaction := makeTransaction(valueSize)
		c.commitTimed(transaction)
		c.requireAllValues(prefix, writeCount, transaction.Writes[0].Value)
	}
}
