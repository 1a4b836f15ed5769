package dial

import (
	"context"
	"net"
	"sync"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/security"
)

// A server repeats up to handshakeBurst TLS handshakes at once, and handshakeRate a second from then on.
const (
	handshakeRate  = 20
	handshakeBurst = 4
)

// PacedDialer opens the streams of a server, and bounds the rate of their TLS handshakes. When a link heals, every
// node reconnects to every node of the other site and reports each new state ID, while catch-up needs the processor.
//
// The first attempt for each target is exempt, because requests wait for it and no fault synchronizes it with those
// of other nodes. A target that cannot be reached uses none of the rate.
type PacedDialer struct {
	self    topology.Node
	source  security.ConfigSource
	limiter *rate.Limiter
	// dialedNodes has a base.NodeID key for each target so far.
	dialedNodes sync.Map
}

// NewPacedDialer returns a PacedDialer for self. If source is nil, it delays nothing.
func NewPacedDialer(self topology.Node, source security.ConfigSource) *PacedDialer {
	return &PacedDialer{self: self, source: source, limiter: rate.NewLimiter(handshakeRate, handshakeBurst)}
}

// OpenStream connects to the stream address of target. It is safe for concurrent use.
func (d *PacedDialer) OpenStream(ctx context.Context, target topology.Node) (net.Conn, error) {
	_, isRepeated := d.dialedNodes.LoadOrStore(target.ID, nil)
	if isRepeated && d.source != nil {
		return openStream(ctx, &d.self, target, d.source, d.limiter)
	}
	return OpenStream(ctx, &d.self, target, d.source)
}
