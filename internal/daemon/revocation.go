package daemon

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/daemon/loop"
)

const (
	// revocationPollInterval adds to the time after which a controller refuses a revoked certificate.
	revocationPollInterval = 500 * time.Millisecond
	// revocationUpdateTimeout is how long a node that starts waits for the revocations that it has missed. Without a controller
	// leader it asks its peers, and must then serve the operator who recovers the cluster.
	revocationUpdateTimeout = timing.ControllerAbsentAfter + timing.FailoverInterval*3/4
)

// followRevocations passes the revoked names of a controller to the credentials, until machineLoop stops. It must
// precede the run of that loop, and the start of the listeners for clients.
func (p *Process) followRevocations(machineLoop *loop.Loop, getNames func() topology.NameList) {
	if p.Credentials == nil {
		return
	}
	known := getNames()
	p.Credentials.RevokeNames(known.List())
	go func() {
		for ticks := time.Tick(revocationPollInterval); ; <-ticks {
			names, err := loop.Await(context.Background(), machineLoop, func(done func(topology.NameList)) { done(getNames()) })
			if err != nil {
				return
			}
			if names != known {
				known = names
				p.Credentials.RevokeNames(names.List())
			}
		}
	}()
}
