package daemon

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// shutdownTimeout bounds the time from the stop of a machine until its store is closed. A call into a failed
// storage engine or a stalled disk may never return, and a supervisor restarts only a process that has ended.
var shutdownTimeout = 10 * time.Second

var readRetryInterval = disk.DefaultReadRetryInterval

// serveFunc opens a machine on a store, runs it until machineLoop stops, and closes it.
type serveFunc func(ctx context.Context, machineLoop *loop.Loop, storePath string, log disk.FS) error

// runWithRebuild serves the process's store. When serve fails with errRebuild, or a sector that it needs stays
// unreadable, it moves the store aside and starts again with an empty one.
func (p *Process) runWithRebuild(ctx context.Context, errRebuild error, serve serveFunc) error {
	dataDirectory := p.Self.DataDirectory
	storePath := filepath.Join(dataDirectory, datadir.StoreDirectory)
	if err := datadir.CheckAbsent(dataDirectory, datadir.ArbiterFile); err != nil {
		return err
	}
	for ctx.Err() == nil {
		err := p.serveWithReadRetries(ctx, storePath, serve)
		if errors.Is(err, context.Canceled) {
			return nil
		}
		if errors.Is(err, drift.ErrSiteOrder) && !errors.Is(err, errStillRunning) {
			p.Logger.Warn("reopening the store with the cluster's order of sites", "cause", err)
			p.Cluster.ReverseSites()
			continue
		}
		if errors.Is(err, errReopenRequired) {
			p.Logger.Error("reopening the store to repair a shard", "cause", err)
			continue
		}
		if !errors.Is(err, errRebuild) && !errors.Is(err, disk.ErrReadFailed) {
			return err
		}
		if errors.Is(err, node.ErrRolledBack) {
			if err := datadir.MarkRolledBack(storePath); err != nil {
				return err
			}
		}
		quarantinePath := datadir.MakeQuarantinePath(dataDirectory, time.Now())
		p.Logger.Error("moving the store aside and restarting empty", "cause", err, "path", quarantinePath)
		if err := datadir.MoveStore(storePath, quarantinePath); err != nil {
			return err
		}
		if errors.Is(err, errStillRunning) {
			return fmt.Errorf("the rebuild continues at the next start of the process: %w", err)
		}
	}
	return nil
}

// serveWithReadRetries is serveStore, except that it returns disk.ErrReadFailed only for an unreadable sector.
func (p *Process) serveWithReadRetries(ctx context.Context, storePath string, serve serveFunc) error {
	directories := []string{filepath.Join(storePath, datadir.LogDirectory), filepath.Join(storePath, datadir.StateDirectory)}
	return disk.ReadRetrier{Directories: directories, Interval: readRetryInterval, Logger: p.Logger}.RetryReads(ctx, func() error {
		err := p.serveStore(ctx, storePath, serve)
		if errors.Is(err, disk.ErrReadFailed) && errors.Is(err, errStillRunning) {
			// The result must match no error that causes a retry or a rebuild.
			return fmt.Errorf("the next start of the process reads the store again: %s", err.Error())
		}
		return err
	})
}

// errReopenRequired is the result of a serveFunc whose store is intact, unlike its memory.
var errReopenRequired = errors.New("the store must be reopened")

// errStillRunning means that a task may still use the store, so that it must not be reopened or moved.
var errStillRunning = errors.New("a storage task is still running")

// serveStore returns errStillRunning, with the cause of the stop, if serve outlasts shutdownTimeout.
func (p *Process) serveStore(ctx context.Context, storePath string, serve serveFunc) error {
	if err := p.getOwner().CheckStore(storePath); err != nil {
		return err
	}
	log, err := disk.OpenDirectory(filepath.Join(storePath, datadir.LogDirectory))
	if err != nil {
		return err
	}
	if err := p.checkLogOwner(ctx, log); err != nil {
		return errors.Join(err, log.Close())
	}
	if err := p.convertStore(ctx, storePath, log); err != nil {
		return errors.Join(err, log.Close())
	}
	machineLoop, stopLoop, err := p.startLoop(ctx)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	results := make(chan error, 1)
	go func() {
		err := serve(ctx, machineLoop, storePath, log)
		stopLoop()
		_ = log.Close() // Every write to it is already durable.
		results <- err
	}()
	<-machineLoop.GetContext().Done()
	select {
	case err := <-results:
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("%w; %w after %s", context.Cause(machineLoop.GetContext()), errStillRunning, shutdownTimeout)
	}
}
