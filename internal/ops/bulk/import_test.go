package bulk_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/ops/bulk"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestImportWritesKeyThatDisappearsBeforeItsComparison(t *testing.T) {
	cluster, key := servertest.Start(t), []byte("key")
	store := cluster.Connect(client.Options{})
	_, err := store.Put(t.Context(), key, []byte("expiring"))
	require.NoError(t, err)
	var hasPut, isRemoved atomic.Bool
	cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
		if request.Command != nil {
			hasPut.Store(true)
		} else if hasPut.Load() && !isRemoved.Swap(true) {
			request.Command = command.AppendCommand(nil, &command.Command{RequestID: []byte("removal"), Writes: []command.Write{{Key: key, Delete: true}}})
			execute()
			request.Command = nil
		}
		return execute()
	})

	summary, err := bulk.Import(t.Context(), store, strings.NewReader(`{"key": "key", "value": "imported"}`), bulk.Options{
		RetryTimeout: time.Minute, ReportProgress: func(bulk.Summary) {}, ReportConflict: func(bulk.Line) {},
	})
	require.NoError(t, err)
	require.Equal(t, bulk.Summary{WrittenCount: 1, DataSize: 11, LastLine: 1, HighestStateID: 1}, summary)
	item, err := store.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "imported", string(item.Value))
}
