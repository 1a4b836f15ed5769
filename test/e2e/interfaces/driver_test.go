// Package interfaces_test runs the same operations through the Go client, gRPC, HTTP and the CLI, against
// a cluster of real processes.
package interfaces_test

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/e2e"
)

// driver is one interface, in the Go client's terms. Failures of the store are *client.Error.
type driver interface {
	Get(ctx context.Context, key []byte) (client.Item, error)
	// WriteKey sends a transaction with one write as a put or a delete.
	WriteKey(context.Context, *client.Transaction) (client.WriteResult, error)
	Commit(context.Context, *client.Transaction) (client.WriteResult, error)
	RunBatch(context.Context, []client.Operation) ([]client.OperationResult, error)
	Scan(context.Context, client.ScanOptions) (client.ScanPage, error)
}

type namedDriver struct {
	driver
	name string
}

type goDriver struct{ *client.Client }

func (d goDriver) WriteKey(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	return d.Commit(ctx, transaction)
}

// connectDrivers returns every driver. The gRPC and HTTP drivers use only the node named entryNode.
func connectDrivers(f *e2e.Fixture, entryNode string) []namedDriver {
	tb, process := f.T, f.FindServer(entryNode)
	connected, err := client.Connect(tb.Context(), client.Options{Endpoints: []string{process.GRPCAddress}})
	require.NoError(tb, err)
	tb.Cleanup(connected.Close)
	return []namedDriver{
		{goDriver{connected}, "go"},
		{newGRPCDriver(tb, process.GRPCAddress), "grpc"},
		{httpDriver{"http://" + process.HTTPAddress}, "http"},
		{newCLIDriver(tb, f.Cluster), "cli"},
	}
}
