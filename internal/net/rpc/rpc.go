// Package rpc opens gRPC connections to storage nodes.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/clientfile"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/security"
)

const (
	// maxResponseSize bounds a response message.
	maxResponseSize   = 256 << 20
	defaultHedgeDelay = 100 * time.Millisecond
	// A call of DialWithKeepalive fails once its node has been silent for the sum of these.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 20 * time.Second
)

// Endpoints are gRPC addresses of storage nodes, with the means to connect to any node of their cluster.
type Endpoints struct {
	Addresses []string
	// TLS is nil for plaintext.
	TLS security.ConfigSource
	// Credentials are the source of TLS if LoadEndpoints has set that, and otherwise nil.
	Credentials *security.Credentials
	// ServerRole is the role that a server's certificate must have. The zero value means security.RoleNode.
	ServerRole security.Role
	// AllowPlaintext permits addresses other than loopback without TLS.
	AllowPlaintext bool
	// HedgeDelay is how long TryEndpoints waits for the running attempts before it starts more. Zero means 100 ms.
	HedgeDelay time.Duration
	// DialOptions are added to those of Dial.
	DialOptions []grpc.DialOption
}

// LoadEndpoints reads the TLS files that file names, with those of overrides in their place.
func LoadEndpoints(file *clientfile.Client, overrides security.Files) (Endpoints, error) {
	endpoints := Endpoints{Addresses: file.Endpoints, AllowPlaintext: file.Security.AllowPlaintext}
	files := overrides
	if directory := file.Security.CertificateDirectory; directory != "" {
		defaults := security.LocateFiles(directory, file.Identity)
		files.Authority = cmp.Or(files.Authority, defaults.Authority)
		files.Certificate = cmp.Or(files.Certificate, defaults.Certificate)
		files.Key = cmp.Or(files.Key, defaults.Key)
	}
	if files == (security.Files{}) {
		return endpoints, nil
	}
	loaded, err := security.LoadClient(files)
	endpoints.TLS, endpoints.Credentials = loaded.GetConfigSource(), loaded
	return endpoints, err
}

// Validate refuses plaintext to an address other than loopback, unless that is allowed.
func (e Endpoints) Validate() error {
	for _, address := range e.Addresses {
		if err := topology.ValidateAddress(address); err != nil {
			return fmt.Errorf("endpoint=%q: %w", address, err)
		}
		if err := e.checkPlaintext(address); err != nil {
			return err
		}
	}
	return nil
}

func (e Endpoints) checkPlaintext(address string) error {
	if e.TLS == nil && !e.AllowPlaintext && !topology.IsLoopbackAddress(address) {
		return fmt.Errorf("endpoint=%s is not a loopback address, so it needs TLS unless plaintext is explicitly allowed", address)
	}
	return nil
}

func (e Endpoints) getTransportCredentials() credentials.TransportCredentials {
	return e.TLS.GetGRPCCredentials(cmp.Or(e.ServerRole, security.RoleNode))
}

// Dial returns a connection to address, which is established on first use. It need not be one of e.Addresses.
func (e Endpoints) Dial(address string) (*grpc.ClientConn, error) {
	if err := e.checkPlaintext(address); err != nil {
		return nil, err
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(e.getTransportCredentials()),
		grpc.WithContextDialer(dial.Connect),
		grpc.WithUserAgent(fmt.Sprintf(userAgentFormat, version.Latest)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseSize)),
	}
	return grpc.NewClient("passthrough:///"+address, append(options, e.DialOptions...)...)
}

// DialWithKeepalive is Dial for calls that read whole replicas, so that pings replace a deadline.
func (e Endpoints) DialWithKeepalive(address string) (*grpc.ClientConn, error) {
	e.DialOptions = append(slices.Clip(e.DialOptions),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}))
	return e.Dial(address)
}

// ConnectAny returns a connection to the first endpoint that answers a health check, serving or not.
func ConnectAny(ctx context.Context, endpoints Endpoints) (*grpc.ClientConn, error) {
	address, err := TryEndpoints(ctx, endpoints, func(ctx context.Context, connection *grpc.ClientConn) (string, error) {
		_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return connection.Target()[len("passthrough:///"):], err
	})
	if err != nil {
		return nil, err
	}
	return endpoints.Dial(address)
}

// TryEndpoints returns the first successful result of call, which must be idempotent. It tries endpoints
// in order. A failure starts the next attempt at once, and each HedgeDelay without a result doubles the
// number of attempts, so a silent site delays the result only by the logarithm of its size.
func TryEndpoints[T any](ctx context.Context, endpoints Endpoints, call func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(endpoints.Addresses))
	startedCount := 0
	startAttempts := func(count int) {
		for ; count > 0 && startedCount < len(endpoints.Addresses); count, startedCount = count-1, startedCount+1 {
			go func(address string) {
				value, err := callEndpoint(ctx, endpoints, address, call)
				outcomes <- outcome{value, err}
			}(endpoints.Addresses[startedCount])
		}
	}
	hedgeTicker := time.NewTicker(cmp.Or(endpoints.HedgeDelay, defaultHedgeDelay))
	defer hedgeTicker.Stop()
	startAttempts(1)
	lastError := errors.New("the endpoint list is empty")
	for failedCount := 0; failedCount < len(endpoints.Addresses); {
		select {
		case <-hedgeTicker.C:
			startAttempts(startedCount)
		case result := <-outcomes:
			if result.err == nil {
				return result.value, nil
			}
			lastError = result.err
			failedCount++
			startAttempts(1)
		}
	}
	var zero T
	return zero, fmt.Errorf("no endpoint answered (endpoint count=%d): %w", len(endpoints.Addresses), lastError)
}

func callEndpoint[T any](ctx context.Context, endpoints Endpoints, address string, call func(context.Context, *grpc.ClientConn) (T, error)) (value T, err error) {
	observer := &handshakeObserver{TransportCredentials: endpoints.getTransportCredentials()}
	endpoints.DialOptions = append([]grpc.DialOption{grpc.WithTransportCredentials(observer)}, endpoints.DialOptions...)
	connection, err := endpoints.Dial(address)
	if err == nil {
		value, err = call(ctx, connection)
		if err != nil && endpoints.TLS == nil && observer.hasFailedHandshake(ctx, connection) {
			err = fmt.Errorf("%w; the endpoint may require TLS", err)
		}
		_ = connection.Close()
	}
	if err != nil {
		err = fmt.Errorf("endpoint=%s: %w", address, err)
	}
	return value, err
}
