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
	// HandleFailure takes the error of a listener that accepts no further connection.
	HandleFailure func(error)
}

// Proxy serves the key-value operations of a storage node's gRPC and HTTP interfaces on an application's machine.
//
// It does not authenticate callers, and therefore listens only on loopback. Every caller has the role and the prefixes of the
// certificate in Endpoints, which the storage nodes enforce. No operator method is relayed.
type Proxy struct {
	options   ProxyOptions
	frontend  *frontend
	addresses topology.Addresses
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
	handler := p.restrictRequests(p.frontend.newHTTPHandler(options.Gatherer, nil))
	limiter := connlimit.New(fdlimit.GetQuotas().ClientConnectionCount)
	var err error
	if p.addresses, err = p.frontend.startServers(options.Addresses, limiter, registerServices, handler); err != nil {
		return nil, err
	}
	return p, nil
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
func (p *Proxy) Close() { p.frontend.stopServers(proxyShutdownTimeout) }
