package daemon

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/node"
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
	logFailure := func(err error) { p.Logger.Error("the probes fail until the conversion has ended", "error", err) }
	stopMonitoring, err := p.startMonitoring(func() bool { return false }, logFailure)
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
