package rpc

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
)

// handshakeObserver is the credentials of one connection. gRPC asks them for a handshake once TCP is connected.
type handshakeObserver struct {
	credentials.TransportCredentials
	hasConnected atomic.Bool
}

func (o *handshakeObserver) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	o.hasConnected.Store(true)
	return o.TransportCredentials.ClientHandshake(ctx, authority, connection)
}

// hasFailedHandshake reports whether the server accepted TCP, but not HTTP/2. A connection that was established becomes idle instead.
func (o *handshakeObserver) hasFailedHandshake(ctx context.Context, connection *grpc.ClientConn) bool {
	if !o.hasConnected.Load() {
		return false
	}
	connection.WaitForStateChange(ctx, connectivity.Connecting) // gRPC fails the calls before it publishes the state.
	return connection.GetState() == connectivity.TransientFailure
}
