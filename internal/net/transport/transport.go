package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/poller"
	"github.com/puvela/twinkv/internal/net/resolve"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/periodic"
)

const (
	// checkInterval is the period of the scan for stalled connections and expired frames.
	checkInterval = 100 * time.Millisecond
	// logInterval limits repeated warnings.
	logInterval = 30 * time.Second
)

// Options configure a Transport.
type Options struct {
	Self        topology.Node
	ClusterName string
	// FileNodes are the processes of the cluster file. Their addresses are dialed if those from SetPeer fail.
	FileNodes []topology.Node
	// Credentials, if set, make every connection use mutual TLS and require the node role.
	Credentials *security.Credentials
	// Poller serves the established connections.
	Poller *poller.Poller
	// Receive owns frame. It may run on the event loop or on any other goroutine, and must not block.
	Receive func(lane env.Lane, frame []byte)
	// WaitForCapacity precedes each Receive off the event loop, which reads only small amounts. While it blocks, that
	// connection is not read. Close waits for it to return.
	WaitForCapacity func(lane env.Lane)
	// OnRefusal, if set, is called when a dial finds no process at a peer's address. It must not block.
	OnRefusal func(from base.NodeID)
	Logger    *slog.Logger
}

// Statistics are cumulative counters, indexed by lane.
type Statistics [env.LaneCount]struct {
	// RefusedFrameCount counts frames dropped because of a full queue or an unknown peer.
	RefusedFrameCount uint64
	ConnectionCount   uint64
}

type laneCounters struct{ refusedFrames, connections atomic.Uint64 }

// Transport is safe for concurrent use.
type Transport struct {
	options    Options
	listener   *net.TCPListener
	ctx        context.Context
	cancel     context.CancelFunc
	counters   [env.LaneCount]laneCounters
	refusalLog rate.Sometimes
	// excessSize is the sum of the unsent bytes by which the connections exceed maxBacklogSizes.
	excessSize atomic.Int64
	// newConnection has a value from each established connection until restartDials takes it.
	newConnection chan struct{}

	peersMutex sync.RWMutex
	peers      map[base.NodeID]*peer

	// goroutinesMutex orders the start of a goroutine before Close's wait.
	goroutinesMutex sync.Mutex
	goroutines      sync.WaitGroup
}

type peer struct {
	id base.NodeID
	// node is nil for a process that has connected but that SetPeer has not described.
	node       atomic.Pointer[topology.Node]
	channels   [env.LaneCount]channel
	failureLog rate.Sometimes
}

// Listen accepts connections at the peer address of options.Self.
func Listen(options Options) (*Transport, error) {
	listener, err := resolve.Default.Listen(options.Self.Addresses.Peer)
	if err != nil {
		return nil, fmt.Errorf("listen on peer_address: %w", err)
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	t := &Transport{options: options, listener: listener, peers: map[base.NodeID]*peer{}, newConnection: make(chan struct{}, 1)}
	t.refusalLog.Interval = logInterval
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.startGoroutine(t.acceptPeers)
	t.startGoroutine(t.checkChannels)
	t.startGoroutine(t.restartDials)
	return t, nil
}

// GetAddress returns the address of the listener.
func (t *Transport) GetAddress() string { return t.listener.Addr().String() }

// SetPeer makes a process addressable, or updates its addresses.
func (t *Transport) SetPeer(node topology.Node) {
	resolve.Default.StartLookup(t.getPeerAddress(&node)) // The first dial may be part of a failover.
	target := t.ensurePeer(node.ID)
	previous := target.node.Swap(&node)
	if previous != nil && t.getPeerAddress(previous) != t.getPeerAddress(&node) {
		for lane := range target.channels {
			target.channels[lane].disconnect()
		}
	}
}

func (t *Transport) getPeerAddress(node *topology.Node) string {
	return dial.SelectAddress(&t.options.Self, node, node.Addresses.Peer, node.Addresses.CrossSitePeer)
}

// SendFrame copies frame and sends it to a process that SetPeer has described or that has connected.
func (t *Transport) SendFrame(to base.NodeID, lane env.Lane, frame []byte) {
	if len(frame) > wire.MaxControlFrameSize {
		t.options.Logger.Error("dropped an oversized frame", "peer_id", to, "size", len(frame), "limit", wire.MaxControlFrameSize)
		return
	}
	if target := t.findPeer(to); target == nil || !target.channels[lane].sendFrame(frame) {
		t.counters[lane].refusedFrames.Add(1)
	}
}

// GetStatistics returns the current counters.
func (t *Transport) GetStatistics() (statistics Statistics) {
	for lane := range statistics {
		counters := &t.counters[lane]
		statistics[lane].RefusedFrameCount = counters.refusedFrames.Load()
		statistics[lane].ConnectionCount = counters.connections.Load()
	}
	return statistics
}

// Close closes the listener and every connection. Receive is not called after it returns.
func (t *Transport) Close() {
	t.goroutinesMutex.Lock()
	t.cancel()
	t.goroutinesMutex.Unlock()
	_ = t.listener.Close()
	t.goroutines.Wait()
}

func (t *Transport) startGoroutine(run func()) {
	t.goroutinesMutex.Lock()
	defer t.goroutinesMutex.Unlock()
	if t.ctx.Err() == nil {
		t.goroutines.Go(run)
	}
}

func (t *Transport) findPeer(id base.NodeID) *peer {
	t.peersMutex.RLock()
	defer t.peersMutex.RUnlock()
	return t.peers[id]
}

func (t *Transport) ensurePeer(id base.NodeID) *peer {
	t.peersMutex.Lock()
	defer t.peersMutex.Unlock()
	if t.peers[id] == nil {
		added := &peer{id: id}
		added.failureLog.Interval = logInterval
		for lane := range env.LaneCount {
			added.channels[lane] = channel{transport: t, peer: added, lane: lane, backoffReset: make(chan struct{})}
		}
		t.peers[id] = added
	}
	return t.peers[id]
}

func (t *Transport) visitChannels(visit func(*channel)) {
	t.peersMutex.RLock()
	defer t.peersMutex.RUnlock()
	for _, target := range t.peers {
		for lane := range target.channels {
			visit(&target.channels[lane])
		}
	}
}

func (t *Transport) checkChannels() {
	for periodic.WaitForInterval(t.ctx, checkInterval) == nil {
		now := time.Now()
		t.visitChannels(func(c *channel) { c.checkProgress(now) })
	}
}

// restartDials makes the first connection after a link outage start all the others.
func (t *Transport) restartDials() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.newConnection:
			t.visitChannels((*channel).resetBackoff)
			_ = periodic.WaitForInterval(t.ctx, checkInterval) // The next iteration checks t.ctx.
		}
	}
}

// serveConnection delivers the frames of established until it ends.
func (t *Transport) serveConnection(c *channel, established *connection) {
	defer context.AfterFunc(t.ctx, func() { _ = established.socket.Close() })()
	deliverFrame := func(frame []byte) {
		if established.socket.IsReaderDetached() {
			t.options.WaitForCapacity(c.lane)
		}
		t.options.Receive(c.lane, frame)
	}
	err := established.socket.Attach()
	if err == nil {
		t.counters[c.lane].connections.Add(1)
		select {
		case t.newConnection <- struct{}{}:
		default:
		}
		c.adoptConnection(established)
		established.socket.RunReader(func() { err = readFrames(established.stream, deliverFrame) })
	}
	c.releaseConnection(established)
	t.options.Logger.Debug("peer connection ended", "peer_id", c.peer.id, "lane", c.lane, "error", err)
}

func (t *Transport) logDialFailure(target *peer, err error) {
	level := slog.LevelDebug
	if errors.Is(err, dial.ErrRefused) || security.IsHandshakeRejection(err) {
		level = slog.LevelWarn
	}
	if t.options.Logger.Enabled(t.ctx, level) {
		target.failureLog.Do(func() {
			t.options.Logger.Log(t.ctx, level, "cannot connect to peer", "peer_id", target.id, "error", err)
		})
	}
}
