// Package client is the Go client of twinkv.
//
// A [Client] sends each request directly to the leader of its shard, batches concurrent requests, and
// retries through leader changes until the deadline, which is at most the cluster's max_write_stall. Reads
// and writes of a key are linearizable. Every write has a request ID, so a retry applies once.
//
// A failed write is either not applied, or its outcome is unknown: see [IsOutcomeUnknown]. After a
// promotion the Client follows the new generation by itself and rejects answers from the old one.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/requestid"
	"github.com/puvela/twinkv/internal/net/resolve"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/router/streamdriver"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
)

// The limits of a request. Sizes are in bytes.
const (
	MaxKeySize       = command.MaxKeySize
	MaxValueSize     = command.MaxValueSize
	MaxRequestSize   = command.MaxRequestSize
	MaxRequestIDSize = command.MaxRequestIDSize
	// MaxOperationCount bounds a batch, the conditions of a transaction, and its writes.
	MaxOperationCount = command.MaxOperationCount
	// MaxScanLimit bounds the items of one page.
	MaxScanLimit = command.MaxPageItemCount
)

const (
	defaultMaxPendingSize = 1 << 30
	// connectTimeout bounds Connect if its context does not.
	connectTimeout = 10 * time.Second
)

// Options configure a [Client]. Only Endpoints is required.
type Options struct {
	// Endpoints are gRPC addresses (host:port) of storage nodes. List some of each site.
	Endpoints []string
	// GetTLSConfig enables mutual TLS. It is called for each new connection, so it can follow rotated
	// certificates. [LoadOptions] and [LoadTLS] provide one that does. It is also called every 2 s for each
	// open connection, which is closed once RootCAs no longer trusts its server.
	GetTLSConfig func() *tls.Config
	// AllowPlaintext permits Endpoints other than loopback without TLS.
	AllowPlaintext bool
	// Timeout applies to requests without a deadline of their own. Zero means
	// [Client.GetMaxTimeout], which also caps every deadline.
	Timeout time.Duration
	// ConnectTimeout bounds [Connect]. Zero means 10 seconds.
	ConnectTimeout time.Duration
	// ConnectionsPerNode is the number of connections over which requests to one node are spread. The
	// default, 1, batches best.
	ConnectionsPerNode int
	// MaxPendingSize bounds the bytes of unfinished requests; further ones fail with [CodeOverloaded].
	// The default is 1 GiB.
	MaxPendingSize int
}

// Client is safe for concurrent use. Share one within a process.
type Client struct {
	router  *router.Router
	timeout time.Duration
	// refresher is nil in the Client that a server embeds.
	refresher       *refresher
	requestIDPrefix string
	// requestCount is shared with the views that WithBothSites returns, as is requestIDPrefix.
	requestCount     *atomic.Uint64
	requireBothSites bool
	// mergedPageSlots has an element for each running page of an ordered scan without a {tag}.
	mergedPageSlots chan struct{}
	// snapshot is nil unless the Client is a view that WithSnapshot returned.
	snapshot *base.Snapshot
}

// NewEmbedded returns the Client with which a twinkv server forwards requests. Applications use [Connect].
func NewEmbedded(requestRouter *router.Router) *Client {
	return &Client{
		router: requestRouter, requestIDPrefix: requestid.NewPrefix(), requestCount: new(atomic.Uint64),
		mergedPageSlots: make(chan struct{}, maxConcurrentMergeCount),
	}
}

// Connect fetches the shard map from any endpoint. It retries until ctx ends, for at most Options.ConnectTimeout
// after it has looked up the names of the endpoints.
func Connect(ctx context.Context, options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, newError(CodeInvalid, "Options.Endpoints is empty")
	}
	if options.Timeout < 0 || options.ConnectTimeout < 0 || options.ConnectionsPerNode < 0 || options.MaxPendingSize < 0 {
		return nil, newError(CodeInvalid, fmt.Sprintf("Timeout=%s, ConnectTimeout=%s, ConnectionsPerNode=%d and MaxPendingSize=%d must not be negative",
			options.Timeout, options.ConnectTimeout, options.ConnectionsPerNode, options.MaxPendingSize))
	}
	endpoints := rpc.Endpoints{Addresses: slices.Clone(options.Endpoints), TLS: options.GetTLSConfig, AllowPlaintext: options.AllowPlaintext}
	if err := endpoints.Validate(); err != nil {
		return nil, newError(CodeInvalid, err.Error())
	}
	refresher := newRefresher(endpoints)
	refresher.router = router.New(router.Options{
		Environment: streamdriver.New(func(ctx context.Context, target topology.Node) (net.Conn, error) {
			return dial.OpenStream(ctx, nil, target, refresher.endpoints.TLS)
		}),
		RequestRefresh:      refresher.requestRefresh,
		ConnectionsPerNode:  cmp.Or(options.ConnectionsPerNode, 1),
		MaxPendingSize:      int64(cmp.Or(options.MaxPendingSize, defaultMaxPendingSize)),
		AdoptsMaxWriteStall: true,
	})
	resolve.Default.Preload(ctx, endpoints.Addresses)
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(options.ConnectTimeout, connectTimeout))
	defer cancel()
	if err := refresher.start(ctx); err != nil {
		failure := &Error{Code: CodeUnavailable, Outcome: OutcomeNotApplied, Message: err.Error(), cause: err}
		if errors.Is(err, security.ErrForbidden) {
			failure.Code = CodeForbidden
		}
		return nil, failure
	}
	client := NewEmbedded(refresher.router)
	client.refresher, client.timeout = refresher, options.Timeout
	return client, nil
}

// WithBothSites returns a view of c in which every request requires both sites. A write behaves as with
// [Transaction.RequireBothSites]. A get or a scan returns only a state that a replica in each site holds, and
// that therefore survives a promotion; this includes the absence of a key. Otherwise it fails, usually with
// [CodeSecondaryUnavailable] or [CodeTimeout]. It never returns an older state.
//
// The view shares the connections of c. Closing either closes both.
func (c *Client) WithBothSites() *Client {
	view := *c
	view.requireBothSites = true
	return &view
}

// WithNewRequestIDs returns a view of c whose generated request IDs reveal nothing about those of c. A server that writes
// for several callers needs it, because an [Error] has the ID.
func (c *Client) WithNewRequestIDs() *Client {
	view := *c
	view.requestIDPrefix = requestid.NewPrefix()
	return &view
}

// Close fails the unfinished requests with [CodeClosed] and closes all connections. A callback must not
// call it.
func (c *Client) Close() {
	if c.refresher != nil {
		c.refresher.stop()
	}
	c.router.Close()
}

// GetClusterID returns the ID that distinguishes the cluster from any other with its name and addresses.
func (c *Client) GetClusterID() uint64 {
	if current := c.router.GetTopology(); current != nil {
		return uint64(current.ClusterID)
	}
	return 0 // An embedded Client can precede its topology.
}

// GetConnectionError returns why no node has answered the latest request for the shard map, or nil. The Client sends one after
// failed requests, and every 5 s while it is idle.
func (c *Client) GetConnectionError() error {
	if c.refresher == nil {
		return nil
	}
	switch err := c.refresher.getLastError(); {
	case err == nil:
		return nil
	case errors.Is(err, router.ErrClusterChanged):
		return wrapError(err)
	default:
		return wrapError(fmt.Errorf("%w: %w", router.ErrUnavailable, err))
	}
}

// GetShardCount returns the cluster's fixed number of shards.
func (c *Client) GetShardCount() int { return len(c.router.GetTopology().Layouts) }

// GetMaxTimeout returns the longest timeout of a request: nine tenths of the cluster's max_write_stall, and at most 3 minutes.
func (c *Client) GetMaxTimeout() time.Duration { return c.router.GetMaxTimeout() }

// ComputeShard returns the shard of key. Keys with the same {tag} have the same shard.
func (c *Client) ComputeShard(key []byte) uint32 {
	return uint32(topology.ComputeShard(key, c.GetShardCount()))
}

// GetHighestStateID returns the highest state ID in any response so far, or zero. The maximum over all
// clients is the evidence that "twinkv dr fence --highest-acked-state-id" takes.
func (c *Client) GetHighestStateID() uint64 { return uint64(c.router.GetHighestStateID()) }

// GetGeneration returns the highest generation seen so far. Each promotion starts a new one.
func (c *Client) GetGeneration() uint32 { return uint32(c.router.GetGeneration()) }

// GetRecoveryToken returns the highest recovery token that the Client has received, for [IfRecoveryToken]. It rises at each
// promotion or forced recovery, and is zero below cluster version 5. An idle Client learns of a rise with its next response.
func (c *Client) GetRecoveryToken() uint64 { return uint64(c.router.GetRecoveryToken()) }
