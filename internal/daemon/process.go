package daemon

import (
	"context"
	"log/slog"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/net/transport"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/metrics"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// Process describes one server of a cluster file.
type Process struct {
	Cluster *config.Cluster
	Self    *config.Node
	// Credentials is nil if the cluster does not use TLS.
	Credentials *security.Credentials
	Logger      *slog.Logger

	// partialEntries outlast each opening of a storage node's store.
	partialEntries kv.PartialEntries
	// memory is the buffer memory of a storage node.
	memory *membudget.Budget
}

// startMonitoring serves the HTTP address of a process that has no server.Server.
func (p *Process) startMonitoring(isReady func() bool, handleFailure func(error)) (stop func(), err error) {
	return server.StartMonitoring(server.MonitoringOptions{
		Address: p.Self.Addresses.HTTP, Credentials: p.Credentials, Gatherer: metrics.NewProcessRegistry(),
		IsReady: isReady, Logger: p.Logger, HandleFailure: handleFailure,
	})
}

// network lets a Loop and its Transport refer to each other.
type network struct{ *transport.Transport }

// startLoop listens for peers, and returns a Loop that only Stop ends, with the function that stops both.
func (p *Process) startLoop(ctx context.Context) (*loop.Loop, func(), error) {
	peers := &network{}
	machineLoop, err := loop.New(context.WithoutCancel(ctx), peers)
	if err != nil {
		return nil, nil, err
	}
	peers.Transport, err = transport.Listen(transport.Options{
		Self: p.Self.Node, ClusterName: p.Cluster.Name, FileNodes: p.Cluster.GetNodes(),
		Credentials: p.Credentials, Logger: p.Logger, Poller: machineLoop.GetPoller(),
		Receive: machineLoop.ReceiveFrame, WaitForCapacity: machineLoop.WaitForCapacity, OnRefusal: machineLoop.ReceiveRefusal,
	})
	if err != nil {
		machineLoop.Stop(err)
		return nil, nil, err
	}
	return machineLoop, func() {
		machineLoop.Stop(context.Canceled)
		peers.Close()
	}, nil
}
