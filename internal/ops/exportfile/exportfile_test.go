package exportfile

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

var (
	testOrigin  = Origin{ClusterID: formatClusterID(7), Generation: 1}
	testRemoval = command.Reapplication{
		Version: 9,
		Writes: []command.ExportedWrite{
			{Write: command.Write{Key: []byte("a"), Value: []byte{0xff}}, Version: 7, Existed: true},
			{Write: command.Write{Key: []byte{0xfe}, Delete: true}, Version: 9},
			{Write: command.Write{Key: []byte("empty"), Value: []byte{}}, Version: 8},
		},
		Requests: []command.RequestRecord{
			{RequestID: []byte("first"), Fingerprint: 1 << 63, Result: command.Result{Status: command.StatusApplied, Version: 7}},
			{RequestID: []byte{0xfd}, Fingerprint: 2, Result: command.Result{Status: command.StatusApplied, Version: 5}},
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

func TestRemovalSurvivesRoundTrip(t *testing.T) {
	transactions, err := ReadTransactions(strings.NewReader(encodeTestExport(t)), testOrigin, 1)
	require.NoError(t, err)
	require.Equal(t, []reconcile.Transaction{{Reapplication: testRemoval}}, transactions)
}

func TestTruncatedTransactionIsRefused(t *testing.T) {
	text := strings.TrimSpace(encodeTestExport(t))
	for size := 1; size < len(text); size++ {
		_, err := ReadTransactions(strings.NewReader(text[:size]), testOrigin, 1)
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
		{`"existed"`, `"exists"`, "exists"},
	} {
		_, err := ReadTransactions(strings.NewReader(strings.Replace(encodeTestExport(t), edit.old, edit.replacement, 1)), testOrigin, 1)
		require.ErrorContains(t, err, "line 1: ")
		require.ErrorContains(t, err, edit.expected)
	}
}

// FuzzReadTransactions checks that every accepted transaction is a command that a replica can decode.
func FuzzReadTransactions(f *testing.F) {
	f.Add([]byte(encodeTestExport(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		transactions, _ := ReadTransactions(bytes.NewReader(data), testOrigin, 1)
		for _, transaction := range transactions {
			encoded := command.AppendReapplication(nil, &transaction.Reapplication)
			decoded, err := command.DecodeReapplication(encoded)
			require.NoError(t, err)
			require.Equal(t, encoded, command.AppendReapplication(nil, decoded))
		}
	})
}
