package exportfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func writeDroppedPuts(t *testing.T, writer *Writer, count int, value string) {
	for index := range count {
		put := command.ExportedWrite{Write: command.Write{Key: fmt.Append(nil, index), Value: []byte(value)}, Version: 1}
		require.NoError(t, writer.WriteDropped(&reconcile.Write{ExportedWrite: put, Transaction: 1}))
	}
}

func TestLargeTransactionIsReadInPieces(t *testing.T) {
	const writeCount = maxResidentSize/command.MaxValueSize + 3
	var output strings.Builder
	writer := NewWriter(&output, testOrigin)
	writeDroppedPuts(t, writer, writeCount, strings.Repeat("v", command.MaxValueSize))
	require.Less(t, writer.pendingSize, maxResidentSize)
	require.NoError(t, writer.Flush())

	transactions, err := readTransactions(1, output.String())
	require.NoError(t, err)
	require.Len(t, transactions, 1)
	require.Empty(t, transactions[0].Writes)
	count := 0
	for piece, err := range transactions[0].Pieces {
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(count), string(piece.Writes[0].Key))
		count++
	}
	require.Equal(t, writeCount, count)
}

func TestAbortedExportIsRefused(t *testing.T) {
	var output strings.Builder
	writer := NewWriter(&output, testOrigin)
	writeDroppedPuts(t, writer, 2, "value")
	require.NoError(t, writer.Abort())
	_, err := readTransactions(1, output.String())
	require.ErrorContains(t, err, "transaction=1 of shard=0 lacks at least 1 lines")
}

// makeVersion2Line returns a line as `dr reconcile` of cluster version 2 wrote it.
func makeVersion2Line(version, generation int, timeField string) string {
	return fmt.Sprintf(`{"key":"a","value":"1","delete":false,"version":%d,"shard":0,%s"committed":true,"transaction":%[1]d,`+
		`"line_count":1,"cluster_id":%[3]q,"generation":%d}`+"\n", version, timeField, testOrigin.ClusterID, generation)
}

const testTimeField = `"time":"2027-01-31T14:05:02Z",`

func TestVersion2KeysWithoutDeletesAreUnproven(t *testing.T) {
	transactions, err := readTransactions(1, makeVersion2Line(1, 1, testTimeField)+makeVersion2Line(2, 1, "")+makeVersion2Line(3, 1, testTimeField))
	require.NoError(t, err)
	require.Len(t, transactions, 3)
	for index, transaction := range transactions {
		require.Equal(t, index > 0, transaction.IsUnproven, "index=%d", index)
	}
}

func TestRunTakesOneOfLastTwoGenerations(t *testing.T) {
	addGenerations := func(first, second int) error {
		text := makeVersion2Line(1, first, testTimeField) + makeVersion2Line(2, second, testTimeField)
		return NewIndex(Origin{ClusterID: testOrigin.ClusterID, Generation: 3}, 1).AddFile("export", strings.NewReader(text))
	}
	require.NoError(t, addGenerations(2, 2))
	require.ErrorContains(t, addGenerations(2, 3), "generation=3 follows generation=2")
	require.ErrorContains(t, addGenerations(1, 1), "generation=1, expected")
}
