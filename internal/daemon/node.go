package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/fdlimit"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/internal/storage/statedir"
)

const (
	// exitDelay lets the last heartbeats and responses of a planned stop leave.
	exitDelay = 20 * time.Millisecond
	// The log between checkpoints is a fraction of the cache size, within these bounds.
	minCheckpointSize = 16 << 20
	maxCheckpointSize = 256 << 20
	// The filters of request IDs may take 1/requestFilterDivisor of cache_size, in addition to it.
	requestFilterDivisor = 8
)

// RunNode runs a storage node until ctx ends or the node fails. When ctx ends, the node first hands its
// leaderships and votes to its peers.
func RunNode(ctx context.Context, process *Process) error {
	process.memory = server.NewBudget()
	startCollectorTuning(process.Self.CacheSize, process.memory.IsInUse)
	raiseProcessorCount()
	return process.runWithRebuild(ctx, node.ErrRebuildRequired, process.makeNodeServer(process.serveNode))
}

// makeNodeServer asks for the store to be reopened after damage has left an entry partly applied. Only that shard is then repaired.
func (p *Process) makeNodeServer(serve serveFunc) serveFunc {
	return func(ctx context.Context, machineLoop *loop.Loop, storePath string, log disk.FS) error {
		isAvoidable, err := p.partialEntries.RecordError(serve(ctx, machineLoop, storePath, log))
		if isAvoidable {
			return fmt.Errorf("%w: %w", errReopenRequired, err)
		}
		if _, isPartial := errors.AsType[*intents.PartialEntryError](err); isPartial {
			return node.ClassifyStorageError(err)
		}
		return err
	}
}

func (p *Process) serveNode(ctx context.Context, machineLoop *loop.Loop, storePath string, log disk.FS) (err error) {
	maxSize := min(max(p.Self.CacheSize/2, minCheckpointSize), maxCheckpointSize)
	monitor, err := space.OpenMonitor(p.Self.DataDirectory, maxSize, machineLoop.Stop)
	if err != nil {
		return err
	}
	defer monitor.Close()
	database, err := statedir.OpenEngine(storePath, log, engine.Options{
		CacheSize: p.Self.CacheSize, MaxLogSegmentCount: fdlimit.GetQuotas().LogSegmentCount, RunParallel: chooseFlushRunner(), Logger: p.Logger,
	})
	if err != nil {
		return node.ClassifyStorageError(err)
	}
	defer database.Close()

	record, err := p.mapWatermark()
	if err != nil {
		return err
	}
	locationID, err := p.computeLocationID(storePath)
	if err != nil {
		return err
	}
	quarantineNames, err := datadir.ListQuarantineNames(p.Self.DataDirectory)
	if err != nil {
		return err
	}
	basis := offline.NewBasis(p.findQuarantinedStores(quarantineNames), p.Logger)
	defer basis.CloseStores()
	machine, err := node.Open(machineLoop, log, database, node.Options{
		Options: agent.Options{
			Self: p.Self.Node, ClusterName: p.Cluster.Name, Nodes: p.Cluster.GetNodes(), Logger: p.Logger,
			SiteNames: p.Cluster.SiteNames, ShardCount: p.Cluster.ShardCount, RevokeNames: p.Credentials.RevokeNames,
		},
		ApplyQueueCount: p.Self.ApplyWorkerCount, MaxArchiveSize: p.Self.MaxArchiveSize, Watermark: record, LocationID: locationID,
		RequestFilterSize: max(p.Self.CacheSize/requestFilterDivisor, kv.DefaultFilterMemorySize),
		CheckpointSize:    int(monitor.GetCheckpointSize()), GetDiskUsage: monitor.GetUsage,
		HasQuarantinedStore: len(quarantineNames) > 0, Basis: basis, PartialEntries: p.partialEntries,
		RecordAdmission: func(admission datadir.Admission) error {
			return datadir.RecordAdmission(p.Self.DataDirectory, admission)
		},
	})
	if err != nil {
		return err
	}
	defer machine.Close()
	if err := p.claimStore(machineLoop, storePath); err != nil {
		return err
	}
	if machineLoop.GetContext().Err() != nil { // The node has refused its cluster file. An open port would announce it as started.
		machineLoop.WaitForTasks()
		return context.Cause(machineLoop.GetContext())
	}
	p.Credentials.DelayClients(machine.IsServing, revocationUpdateTimeout)
	backendContext, stopBackend := context.WithCancel(ctx)
	defer stopBackend()
	go runHeapCollapses(backendContext, machine.IsInSync)
	nodeBackend := p.newBackend(backendContext, machineLoop, machine)
	listeners, err := p.startServer(nodeBackend)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { p.stopGracefully(context.WithoutCancel(ctx), machineLoop, machine) })()
	go func() {
		p.resumeShards(machineLoop, machine, quarantineNames)
		p.reportPurge(machineLoop, machine) // This ends the node's grant, so no import may be running.
	}()
	err = machineLoop.Run(nodeBackend)
	listeners.Close() // First, so that a task on a hung disk holds no client.
	machineLoop.WaitForTasks()
	return err
}

// stopGracefully moves the node's roles to its peers, and then stops machineLoop.
func (p *Process) stopGracefully(ctx context.Context, machineLoop *loop.Loop, machine *node.Node) {
	defer machineLoop.Stop(context.Canceled)
	ctx, cancel := context.WithTimeout(ctx, timing.MaxStopDuration+timing.FailoverInterval)
	defer cancel()
	if err := (nodeThread{machineLoop}).Await(ctx, func(done func()) { machine.RequestStop(p.Self.ShutdownDelay, done) }); err == nil {
		time.Sleep(exitDelay)
	}
}
