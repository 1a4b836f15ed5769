package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/fdlimit"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
)

const (
	// proxyShutdownTimeout is the default max_write_stall, so that a stopping Proxy answers its running requests.
	proxyShutdownTimeout = 10 * time.Second
	// connectionCheckInterval is the period at which a Proxy reads the connection error of its client.
	connectionCheckInterval = 250 * time.Millisecond
)

// ProxyOptions configure a Proxy.
type ProxyOptions struct {
	// Addresses has the GRPC and HTTP addresses to listen on.
	Addresses topology.Addresses
	// Client executes the requests. The caller closes it after the Proxy.
	Client *client.Client
	// Endpoints are those of Client.
	Endpoints rpc.Endpoints
	// Gatherer serves /metrics.
	Gatherer prometheus.Gatherer
	Observer RequestObserver
	Logger   *slog.Logger
	// HandleFailure takes the error of a listener that accepts no further connection, or a client.CodeClusterChanged.
	HandleFailure func(error)
}

// Proxy serves the key-value operations of a storage node's gRPC and HTTP interfaces on an application's machine.
//
// It does not authenticate callers, and therefore listens only on loopback. Every caller has the role and the prefixes of the
// certificate in Endpoints, which the storage nodes enforce. No operator method is relayed.
type Proxy struct {
	options     ProxyOptions
	frontend    *frontend
	addresses   topology.Addresses
	stopMonitor context.CancelFunc
}

// ValidateProxyAddress refuses an address that other machines can reach.
func ValidateProxyAddress(name, address string) error {
	if !topology.IsLoopbackAddress(address) {
		return fmt.Errorf("%s=%q: expected a loopback host:port, because a proxy does not authenticate its callers", name, address)
	}
	return nil
}

// StartProxy listens on options.Addresses, which must have passed ValidateProxyAddress.
func StartProxy(options ProxyOptions) (*Proxy, error) {
	p := &Proxy{options: options}
	p.frontend = &frontend{
		clients: p, status: p, memory: membudget.New(maxBufferMemory), logger: options.Logger,
		accessLog: access.NewLog(options.Logger, nil), observer: options.Observer, handleFailure: options.HandleFailure,
	}
	// An application usually has one connection. Beyond maxCallCount its calls are refused, so none waits.
	p.frontend.maxStreamCount = math.MaxUint32
	registerServices := func(grpcServer *grpc.Server) { p.frontend.registerKVService(grpcServer, p.frontend.newKVService()) }
	handler := p.restrictRequests(p.frontend.newHTTPHandler(addCertificateMetrics(options.Gatherer, options.Endpoints.Credentials), nil))
	limiter := connlimit.New(fdlimit.GetQuotas().ClientConnectionCount)
	var err error
	if p.addresses, err = p.frontend.startServers(options.Addresses, limiter, registerServices, handler); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.stopMonitor = cancel
	p.frontend.goroutines.Go(func() { p.monitorConnection(ctx) })
	return p, nil
}

// monitorConnection logs the start and the end of each outage. It ends the Proxy once another cluster has replaced its own,
// because the client's state IDs, tokens and snapshots, and the connections of its callers, belong to the old one.
func (p *Proxy) monitorConnection(ctx context.Context) {
	ticker := time.NewTicker(connectionCheckInterval)
	defer ticker.Stop()
	for wasFailing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := p.options.Client.GetConnectionError()
		switch {
		case client.GetCode(err) == client.CodeClusterChanged:
			p.options.HandleFailure(fmt.Errorf("start the proxy again to serve the new cluster: %w", err))
			return
		case err != nil && !wasFailing:
			p.options.Logger.Warn("the proxy reaches no node of its cluster", "error", err)
		case err == nil && wasFailing:
			p.options.Logger.Info("the proxy reaches its cluster again")
		}
		wasFailing = err != nil
	}
}

// restrictRequests makes the checks that no storage node can make for the Proxy.
func (p *Proxy) restrictRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// With DNS rebinding, a remote web page reaches loopback as its own origin, but under its own host name.
		hostName := (&url.URL{Host: request.Host}).Hostname()
		if !topology.IsLoopbackAddress(net.JoinHostPort(hostName, "0")) {
			writeError(writer, newRefusal(client.CodeForbidden, "header Host=%.64q, expected localhost or a loopback address", request.Host))
			return
		}
		if role, _ := classifyRequest(request); role == security.RoleOperator {
			if err := p.options.Endpoints.TLS.GetLocalCaller().CheckRole(role); err != nil {
				writeError(writer, makeForbidden(err))
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

func (p *Proxy) getClient(requireBothSites bool) (*client.Client, error) {
	return selectSites(p.options.Client, requireBothSites), nil
}

// GetStatus fetches the status of the cluster from any storage node.
func (p *Proxy) GetStatus(ctx context.Context) (*twinkvv1.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout/2)
	defer cancel()
	status, _, err := rpc.FetchStatus(ctx, p.options.Endpoints)
	return status, err
}

// IsReady reports whether the leader of a random shard answers a read.
func (p *Proxy) IsReady() bool {
	identity, _ := p.options.Endpoints.TLS.GetLocalCaller().GetIdentity() // It has no prefix without TLS.
	return probeRandomShard(p, cmp.Or(identity.Prefixes...))
}

// GetAddresses returns the addresses that the listeners are bound to.
func (p *Proxy) GetAddresses() topology.Addresses { return p.addresses }

// Close stops the listeners, and waits for running requests.
func (p *Proxy) Close() {
	p.stopMonitor()
	p.frontend.stopServers(proxyShutdownTimeout)
}
