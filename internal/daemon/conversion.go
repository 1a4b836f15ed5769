package daemon

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/metrics"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/statedir"
)

// convertStore converts the store of an earlier release, if it is one. That can take many minutes, so /healthz succeeds
// meanwhile, and /readyz fails. The process does not listen for peers yet, so they treat it as stopped.
func (p *Process) convertStore(ctx context.Context, storePath string, log disk.FS) error {
	if !statedir.NeedsConversion(storePath) {
		return nil
	}
	stopMonitoring, err := server.StartMonitoring(p.Self.Addresses.HTTP, p.Credentials, metrics.NewProcessRegistry(),
		func() bool { return false }, p.Logger)
	if err != nil {
		return err
	}
	defer stopMonitoring()
	startTime := time.Now()
	if err := statedir.ConvertStore(ctx, storePath, log, engine.Options{CacheSize: p.Self.CacheSize, Logger: p.Logger}); err != nil {
		return node.ClassifyStorageError(err)
	}
	p.Logger.Info("converted the applied state", "duration", time.Since(startTime).String())
	return nil
}
