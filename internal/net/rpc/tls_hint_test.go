package rpc

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
)

func TestPlaintextCallNamesTLSOnlyIfServerAcceptsConnection(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	address := server.Listener.Addr().String()
	checkHealth := func(ctx context.Context, connection *grpc.ClientConn) (*grpc_health_v1.HealthCheckResponse, error) {
		return grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	}
	_, err := callEndpoint(t.Context(), Endpoints{}, address, checkHealth)
	require.ErrorContains(t, err, "may require TLS")
	server.Close()
	_, err = callEndpoint(t.Context(), Endpoints{}, address, checkHealth)
	require.Error(t, err)
	require.NotContains(t, err.Error(), "may require TLS")
}
