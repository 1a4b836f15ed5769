package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/security"
)

// clientSource provides the Go client that executes a request.
type clientSource interface {
	getClient(requireBothSites bool) (*client.Client, error)
}

// statusSource answers the probes and /v1/status. Its methods may be called from any goroutine.
type statusSource interface {
	GetStatus(context.Context) (*twinkvv1.Status, error)
	IsReady() bool
}

// frontend serves gRPC and HTTP through a Go client, for a storage node or for a Proxy.
type frontend struct {
	clients clientSource
	status  statusSource
	memory  *membudget.Budget
	// maxStreamCount bounds the gRPC calls of one connection. Further ones wait in the caller, outside any deadline here.
	maxStreamCount uint32
	// credentials are nil if the listeners use plaintext.
	credentials *security.Credentials
	logger      *slog.Logger
	accessLog   *access.Log
	observer    RequestObserver
	// handleFailure takes the error of a listener that accepts no further connection.
	handleFailure func(error)

	feeds feedForwarder
	// isAdmitted is set once clients has returned a client.
	isAdmitted atomic.Bool

	drainer       connectionDrainer
	stopTokenPoll context.CancelFunc
	grpcServer    *grpc.Server
	httpServer    *http.Server
	goroutines    sync.WaitGroup
}

func (f *frontend) newKVService() *kvService {
	return &kvService{clients: f.clients, memory: f.memory, feeds: &f.feeds}
}

// startServers listens on addresses.GRPC and addresses.HTTP, and returns the addresses that it is bound to.
func (f *frontend) startServers(
	addresses topology.Addresses, limiter *connlimit.Limiter, registerServices func(*grpc.Server), handler http.Handler,
) (topology.Addresses, error) {
	grpcListener, err := listenTCP("grpc_address", addresses.GRPC, limiter)
	if err != nil {
		return topology.Addresses{}, err
	}
	httpListener, err := listenTCP("http_address", addresses.HTTP, limiter)
	if err != nil {
		return topology.Addresses{}, errors.Join(err, grpcListener.Close())
	}
	f.feeds.clients, f.feeds.awaitAdmission = f.clients, f.awaitAdmission
	f.grpcServer, f.httpServer = f.newGRPCServer(), newHTTPServer(handler, f.logger, f.accessLog)
	f.httpServer.ConnState = f.drainer.trackHTTPState
	f.httpServer.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.Background(), membudget.ContextKey{}, f.memory)
	}
	registerServices(f.grpcServer)
	ctx, cancel := context.WithCancel(context.Background())
	f.stopTokenPoll = cancel
	f.goroutines.Go(func() { f.drainer.pollToken(ctx, f.clients) })
	// Each Serve retries temporary failures, and returns once stopServers has closed its listener.
	f.goroutines.Go(func() { reportServeError("grpc_address", f.grpcServer.Serve(grpcListener), f.handleFailure) })
	f.goroutines.Go(func() {
		reportServeError("http_address", f.httpServer.Serve(f.credentials.WrapListener(httpListener)), f.handleFailure)
	})
	return topology.Addresses{GRPC: grpcListener.Addr().String(), HTTP: httpListener.Addr().String()}, nil
}

// isDrained reports whether the connection with the local address must end after a call. A failed call may be the first to
// have shown a recovery.
func (f *frontend) isDrained(address net.Addr, hasFailed bool) bool {
	if hasFailed {
		f.drainer.checkToken(f.clients)
	}
	return f.drainer.isDrained(address)
}

// stopServers closes the listeners, and gives running requests timeout to finish.
func (f *frontend) stopServers(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	f.feeds.isStopping.Store(true)
	context.AfterFunc(ctx, f.grpcServer.Stop)
	f.goroutines.Go(f.grpcServer.GracefulStop)
	if f.httpServer.Shutdown(ctx) != nil {
		_ = f.httpServer.Close()
	}
	f.stopTokenPoll()
	f.goroutines.Wait()
}

// reportServeError takes the result of Serve, and ignores that of a server that has been stopped.
func reportServeError(name string, err error, handleFailure func(error)) {
	if err != nil && !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, grpc.ErrServerStopped) {
		handleFailure(fmt.Errorf("accept on %s: %w", name, err))
	}
}

func selectSites(embedded *client.Client, requireBothSites bool) *client.Client {
	if requireBothSites {
		return embedded.WithBothSites()
	}
	return embedded
}

// limitAsOfRead gives the search for the snapshot of asOf, and the read that follows it, one deadline.
func limitAsOfRead(ctx context.Context, embedded *client.Client, asOf string) (context.Context, context.CancelFunc) {
	if asOf == "" {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, embedded.GetMaxTimeout())
}
