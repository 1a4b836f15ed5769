package server

import (
	"context"
	"net"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/router/streamdriver"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/net/stream"
)

// maxForwardedSize bounds the bytes of the requests that a node is forwarding.
const maxForwardedSize = 128 << 20

// forwarder is a Go client that uses the node's own topology, and reaches the node itself without a socket.
type forwarder struct {
	backend Backend
	router  *router.Router
	client  *client.Client
}

func newForwarder(self topology.Node, tlsSource security.ConfigSource, backend Backend, streams *stream.Server) *forwarder {
	f := &forwarder{backend: backend}
	driver := streamdriver.New(func(ctx context.Context, target topology.Node) (net.Conn, error) {
		if target.ID != self.ID {
			return dial.OpenStream(ctx, &self, target, tlsSource)
		}
		clientEnd, serverEnd := net.Pipe()
		streams.AddConnection(serverEnd)
		return clientEnd, nil
	})
	f.router = router.New(router.Options{
		Environment:        driver,
		RequestRefresh:     func(base.NodeID) { f.updateTopology() },
		ConnectionsPerNode: 1,
		MaxPendingSize:     maxForwardedSize,
		LocalSite:          &self.Site,
	})
	f.client = client.NewEmbedded(f.router)
	return f
}

// updateTopology reports whether the node has a topology.
func (f *forwarder) updateTopology() bool {
	if current := f.backend.GetTopology(); current != nil {
		// A node is busiest just after an outage, when its forwarded requests expire, and their answers have
		// another hop to go. So it keeps a tenth of the window, besides the margin of every Router.
		f.router.SetTopology(current, f.backend.GetSettings().MaxWriteStall*9/10)
	}
	return f.router.GetTopology() != nil
}

// getClient fails until the node has been admitted, and after its removal. Other nodes trust a forwarded request, and
// `cert revoke` does not wait for a removed node.
func (f *forwarder) getClient(requireBothSites bool) (*client.Client, error) {
	if f.backend.IsRemoved() {
		return nil, errRemoved
	}
	if !f.updateTopology() {
		return nil, errNotAdmitted
	}
	return selectSites(f.client, requireBothSites), nil
}
