package exportfile

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

var (
	testOrigin  = Origin{ClusterID: formatClusterID(7), Generation: 1}
	testRules   = command.ReapplicationRules{Epoch: 4, Generation: testOrigin.Generation}
	testRemoval = command.Reapplication{
		Version: 9, ReapplicationRules: testRules,
		Writes: []command.ExportedWrite{
			{Write: command.Write{Key: []byte("a"), Value: []byte{0xff}}, Version: 7},
			{Write: command.Write{Key: []byte{0xfe}, Delete: true}, Version: 9},
			{Write: command.Write{Key: []byte("empty"), Value: []byte{}}, Version: 8},
		},
		Requests: []command.RequestRecord{
			{RequestID: []byte("first"), Fingerprint: 1 << 63, Result: command.Result{Status: command.StatusApplied, Version: 7}},
			{RequestID: []byte{0xfd}, Fingerprint: 2, Result: command.Result{
				Status: command.StatusApplied, Version: 5, Counters: command.MakeCounters(-1, 1<<62+1),
			}},
		},
	}
)

func encodeTestExport(t testing.TB) string {
	var output strings.Builder
	writer := NewWriter(&output, testOrigin)
	require.NoError(t, writer.WriteRemoval(0, &testRemoval))
	require.NoError(t, writer.Flush())
	return output.String()
}

func readTransactions(shardCount int, files ...string) (transactions []reconcile.Transaction, err error) {
	index := NewIndex(testOrigin, shardCount)
	for _, text := range files {
		if err := index.AddFile("export", strings.NewReader(text)); err != nil {
			return nil, err
		}
	}
	for transaction, err := range index.IterateTransactions {
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, *transaction)
	}
	return transactions, nil
}

func TestIndexSortsTransactionsOfAllFiles(t *testing.T) {
	const shardCount, transactionCount = 3, 60
	var expected []reconcile.Transaction
	for index := range transactionCount {
		shard, version := base.ShardID(index*shardCount/transactionCount), base.Version(index+1)
		expected = append(expected, reconcile.Transaction{Shard: shard, Reapplication: command.Reapplication{Version: version, ReapplicationRules: testRules}, IsRemoved: true})
	}
	for seed := range uint64(20) {
		var files []string
		for indexes := range slices.Chunk(rand.New(rand.NewPCG(seed, 0)).Perm(transactionCount), 25) {
			var output strings.Builder
			writer := NewWriter(&output, testOrigin)
			for _, index := range indexes {
				require.NoError(t, writer.WriteRemoval(expected[index].Shard, &expected[index].Reapplication))
			}
			require.NoError(t, writer.Flush())
			files = append(files, strings.Replace(output.String(), "\n", "\r\n", int(seed)))
		}
		transactions, err := readTransactions(shardCount, files...)
		require.NoError(t, err)
		for index := range transactions {
			require.Less(t, transactions[index].Previous, transactions[index].Version)
			transactions[index].Previous = 0
		}
		require.Equal(t, expected, transactions)
	}
}

func TestTruncationAfterValidationIsReported(t *testing.T) {
	index, file := NewIndex(testOrigin, 1), strings.NewReader(encodeTestExport(t))
	require.NoError(t, index.AddFile("export", file))
	file.Reset("")
	var failure error
	for _, err := range index.IterateTransactions {
		failure = err
	}
	require.ErrorIs(t, failure, io.ErrUnexpectedEOF)
}

func TestRemovalSurvivesRoundTrip(t *testing.T) {
	transactions, err := readTransactions(1, encodeTestExport(t))
	require.NoError(t, err)
	require.Equal(t, []reconcile.Transaction{{Reapplication: testRemoval, IsRemoved: true, WriteCount: testRemoval.CountWrites()}}, transactions)
}

func TestTruncatedTransactionIsRefused(t *testing.T) {
	text := strings.TrimSpace(encodeTestExport(t))
	for size := 1; size < len(text); size++ {
		_, err := readTransactions(1, text[:size])
		require.Error(t, err, "size=%d", size)
	}
}

func TestErrorNamesInvalidField(t *testing.T) {
	for _, edit := range []struct{ old, replacement, expected string }{
		{`"generation":1`, `"generation":2`, "generation=2"},
		{`"shard":0`, `"shard":1`, "shard=1"},
		{`"version":7`, `"version":10`, "version=10"},
		{`"transaction":9`, `"transaction":18446744073709551615`, "transaction=18446744073709551615"},
		{`"line_count":4`, `"line_count":0`, "line_count=0"},
		{`"key":"a"`, `"key":""`, "key size=0"},
		{`"delete":false`, `"delete":true`, "a delete with a value"},
		{`"request_id":"first"`, `"request_id":""`, "request ID size=0"},
		{`"delete":false`, `"min":0`, "need add"},
		{`"delete":false`, `"original_generation":1`, "original_generation=1"},
		{`"committed"`, `"commit"`, "commit"},
	} {
		_, err := readTransactions(1, strings.Replace(encodeTestExport(t), edit.old, edit.replacement, 1))
		require.ErrorContains(t, err, "line 1: ")
		require.ErrorContains(t, err, edit.expected)
	}
}

// FuzzReadTransactions checks that every accepted transaction is a command that a replica can decode.
func FuzzReadTransactions(f *testing.F) {
	f.Add([]byte(encodeTestExport(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		transactions, _ := readTransactions(1, string(data))
		for _, transaction := range transactions {
			encoded := command.AppendReapplication(nil, &transaction.Reapplication)
			decoded, err := command.DecodeReapplication(encoded)
			require.NoError(t, err)
			require.Equal(t, encoded, command.AppendReapplication(nil, decoded))
		}
	})
}

// BenchmarkReadPayments validates an export and reads it again, as `dr reconcile apply` does.
func BenchmarkReadPayments(b *testing.B) {
	const transactionCount = 20_000
	var output bytes.Buffer
	writer := NewWriter(&output, testOrigin)
	for version := range base.Version(transactionCount) {
		next := reconcile.Write{
			Transaction: 1<<46 + version, Rules: command.ReapplicationRules{IsCommand: true, Epoch: 1 << 35}, RequestID: []byte("0123456789abcdef"),
			Fingerprint: 1 << 63, Counters: command.MakeCounters(100, 200), Time: time.Unix(1<<30, 0).UTC(), Committed: true,
		}
		addition := command.ExportedWrite{Write: command.Write{Key: []byte("{a}position"), Value: []byte("100")}, Delta: &command.Addition{Amount: 1}, IsCommutative: true}
		record := command.ExportedWrite{Write: command.Write{Key: []byte("{a}payment"), Value: bytes.Repeat([]byte{'v'}, 300)}}
		for _, next.ExportedWrite = range []command.ExportedWrite{addition, addition, record} {
			next.Version = next.Transaction
			require.NoError(b, writer.WriteDropped(&next))
		}
	}
	require.NoError(b, writer.Flush())
	b.ReportAllocs()
	for b.Loop() {
		index := NewIndex(testOrigin, 1)
		require.NoError(b, index.AddFile("export", bytes.NewReader(output.Bytes())))
		for _, err := range index.IterateTransactions {
			require.NoError(b, err)
		}
	}
	b.ReportMetric(float64(b.N*transactionCount)/b.Elapsed().Seconds(), "transactions/s")
}
