// Package statedir opens the engine in the state directory of a store, whichever release has written it.
package statedir

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/legacy"
)

const (
	// conversionSuffix names the directory that holds the new files during a conversion, and the old ones right after it.
	conversionSuffix    = ".converting"
	conversionBatchSize = 1 << 20
	progressInterval    = 10 * time.Second
)

// ownedEngine closes its directory, and its base, with itself.
type ownedEngine struct {
	engine.Engine
	closeInputs func() error
}

func (e ownedEngine) Close() error { return errors.Join(e.Engine.Close(), e.closeInputs()) }

// OpenEngine opens or creates the engine of the store at storePath, whose log is in logDirectory. It sets options.Kinds.
// Unless options.ReadOnly is set, it first converts the state of cluster version 1 or 2.
func OpenEngine(storePath string, logDirectory disk.FS, options engine.Options) (engine.Engine, error) {
	path := filepath.Join(storePath, datadir.StateDirectory)
	options.Kinds, options.Logger = kv.ListEngineKinds(), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if !options.ReadOnly {
		if err := convertDirectory(path, logDirectory, options); err != nil {
			return nil, fmt.Errorf("convert %s to the current format: %w", path, err)
		}
	}
	return openDirectory(path, logDirectory, options)
}

func openDirectory(path string, logDirectory disk.FS, options engine.Options) (engine.Engine, error) {
	open := disk.OpenBufferedDirectory
	if options.ReadOnly {
		open = disk.OpenDirectoryReadOnly
	}
	directory, err := open(path)
	if err != nil {
		return nil, err
	}
	if legacy.HasDatabase(path) {
		base, err := legacy.OpenDatabase(path)
		if err != nil {
			return nil, errors.Join(err, directory.Close())
		}
		closeInputs := func() error { return errors.Join(base.Close(), directory.Close()) }
		return ownedEngine{engine.NewOverlayEngine(base, options.Kinds), closeInputs}, nil
	}
	opened, err := engine.Open(directory, logDirectory, options)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), directory.Close())
	}
	return ownedEngine{opened, directory.Close}, nil
}

// convertDirectory copies a legacy database, and then exchanges the two directories atomically. After a crash or an
// error before that, the old one is unchanged.
func convertDirectory(path string, logDirectory disk.FS, options engine.Options) error {
	temporaryPath := path + conversionSuffix
	if err := os.RemoveAll(temporaryPath); err != nil || !legacy.HasDatabase(path) {
		return err
	}
	err := copyDatabase(path, temporaryPath, logDirectory, options)
	if err == nil {
		err = os.NewSyscallError("renameat2", unix.Renameat2(unix.AT_FDCWD, temporaryPath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
	}
	if syncErr := disk.SyncPath(filepath.Dir(path)); syncErr != nil {
		return errors.Join(err, syncErr)
	}
	return errors.Join(err, os.RemoveAll(temporaryPath))
}

func copyDatabase(sourcePath, targetPath string, logDirectory disk.FS, options engine.Options) error {
	source, err := openDirectory(sourcePath, logDirectory, engine.Options{Kinds: options.Kinds, ReadOnly: true})
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := openDirectory(targetPath, logDirectory, options)
	if err != nil {
		return err
	}
	defer target.Close()
	batch, copiedSize, progress := target.NewWriteBatch(), 0, rate.Sometimes{Interval: progressInterval}
	err = engine.ScanValues(source, []byte{0}, []byte{0xff}, func(key, value []byte) (bool, error) {
		if kv.SetStoredRecord(batch, key, value); batch.GetSize() < conversionBatchSize {
			return true, nil
		}
		copiedSize += batch.GetSize()
		progress.Do(func() { options.Logger.Info("converting the applied state", "copied_bytes", copiedSize) })
		return true, errors.Join(batch.Commit(), engine.RunDueWork(target))
	})
	if err != nil {
		return err
	}
	return errors.Join(batch.Commit(), target.Flush())
}
