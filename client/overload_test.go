package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestExcessReadsAreRefusedLocallyAndSpareWrites(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
		if request.Command == nil {
			return nil
		}
		return execute()
	})
	const excessCount = 100
	var refusedCount atomic.Int64
	for range 3*client.MaxOperationCount + excessCount {
		connected.SubmitGet([]byte("key"), 0, func(_ client.Item, err error) {
			if client.GetCode(err) == client.CodeOverloaded {
				refusedCount.Add(1)
			}
		})
	}
	require.EqualValues(t, excessCount, refusedCount.Load())
	_, err := connected.Put(t.Context(), []byte("key"), nil)
	require.NoError(t, err)
}
