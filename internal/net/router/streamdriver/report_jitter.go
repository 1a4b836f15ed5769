package streamdriver

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/puvela/twinkv/internal/core/topology"
)

// maxReportJitter leaves 2 s of reportTimeout for the handshake.
const maxReportJitter = 3 * time.Second

// SetReportJitter delays each attempt of a state report by a random duration of at most getJitter(target). A report
// that a higher state ID replaces meanwhile opens no connection. Call it before the Driver is used.
func (d *Driver) SetReportJitter(getJitter func(target topology.Node) time.Duration) {
	d.stateReporter.dial = func(ctx context.Context, target topology.Node) (net.Conn, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(rand.N(min(getJitter(target), maxReportJitter) + 1)):
			return d.dial(ctx, target)
		}
	}
}
