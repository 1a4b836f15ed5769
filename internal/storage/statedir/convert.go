package statedir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/legacy"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	// conversionSuffix names the directory that holds the new files during a conversion, and the old ones right after it.
	conversionSuffix    = ".converting"
	conversionBatchSize = 1 << 20
	progressInterval    = 10 * time.Second
	// spaceMarginPercent covers the addresses of the values, and the output of a merge.
	spaceMarginPercent = 10
	// maxUnreadableRangeCount bounds the records of the shards, which list their lost ranges.
	maxUnreadableRangeCount = 4096
)

// NeedsConversion reports whether the store at storePath has the state of cluster version 1 or 2, or the files of an
// interrupted conversion. It is also true if that state cannot be listed.
func NeedsConversion(storePath string) bool {
	path := filepath.Join(storePath, datadir.StateDirectory)
	_, err := os.Stat(path + conversionSuffix)
	isLegacy, listError := isLegacyDirectory(path)
	return err == nil || isLegacy || listError != nil
}

// ConvertStore gives the store at storePath the current format. It needs options.Logger. Its durable steps are:
//
//  1. It copies the state into a second directory. Until the next step, an earlier binary can use the store.
//  2. It gives the log a format that earlier binaries refuse. They would take the new state for an empty one.
//  3. It exchanges the two directories atomically.
//  4. It removes the old one.
//
// After an interruption, the next call starts again at step 1 or 4.
func ConvertStore(ctx context.Context, storePath string, logDirectory disk.FS, options engine.Options) error {
	path := filepath.Join(storePath, datadir.StateDirectory)
	temporaryPath := path + conversionSuffix
	removeTemporary := func() error {
		if err := disk.SyncPath(storePath); err != nil { // A killed process may not have synced its exchange.
			return err
		}
		return os.RemoveAll(temporaryPath)
	}
	if err := removeTemporary(); err != nil {
		return err
	}
	if isLegacy, err := isLegacyDirectory(path); !isLegacy {
		return err
	}
	err := copyDatabase(ctx, path, temporaryPath, options)
	if err == nil {
		err = raiseLogFormat(logDirectory)
	}
	if err == nil {
		err = os.NewSyscallError("renameat2", unix.Renameat2(unix.AT_FDCWD, temporaryPath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
	}
	if err = errors.Join(err, removeTemporary()); err != nil {
		return fmt.Errorf("convert %s to the current format: %w", path, err)
	}
	return nil
}

// raiseLogFormat relies on wal.Open, which does that for a caller with Options.NoteBatch.
func raiseLogFormat(logDirectory disk.FS) error {
	log, err := wal.Open(logDirectory, wal.Options{NoteBatch: func(wal.Position, []byte) {}}, func(base.LogSequence, []byte) error { return nil })
	if err != nil {
		return err
	}
	return log.Close()
}

func checkFreeSpace(path string, stateSize int64) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(path, &stat); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	freeSize, requiredSize := stat.Bavail*uint64(stat.Frsize), uint64(stateSize)*(100+spaceMarginPercent)/100
	if freeSize < requiredSize {
		return fmt.Errorf("the conversion needs %s of free space, and the disk has %s; the store is unchanged: "+
			"free space, or start the earlier binary and drain the node", humanize.Bytes(requiredSize), humanize.Bytes(freeSize))
	}
	return nil
}

func copyDatabase(ctx context.Context, sourcePath, targetPath string, options engine.Options) error {
	source, err := legacy.OpenDatabase(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	estimatedSize := source.EstimateUncompressedSize()
	if err := checkFreeSpace(sourcePath, estimatedSize); err != nil {
		return err
	}
	target, err := openDirectory(targetPath, nil, options) // No copied value is in the log.
	if err != nil {
		return err
	}
	defer target.Close()
	batch, copiedSize, progress := target.NewWriteBatch(), 0, rate.Sometimes{Interval: progressInterval}
	retrier := disk.ReadRetrier{Directories: []string{sourcePath}, Interval: disk.DefaultReadRetryInterval, Logger: options.Logger}
	unreadable, err := source.VisitReadableRecords(ctx, retrier, func(key, value []byte) error {
		if kv.SetStoredRecord(batch, key, value); batch.GetSize() < conversionBatchSize {
			return nil
		}
		copiedSize += batch.GetSize()
		progress.Do(func() {
			options.Logger.Info("converting the applied state", "copied_bytes", copiedSize, "estimated_bytes", estimatedSize)
		})
		return errors.Join(batch.Commit(), engine.RunDueWork(target), ctx.Err())
	})
	if err = errors.Join(err, batch.Commit()); err != nil {
		return err
	}
	if len(unreadable) > 0 {
		options.Logger.Error("the applied state has unreadable records; their replicas need a repair", "range_count", len(unreadable))
		if err := recordUnreadableRanges(target, unreadable); err != nil {
			return err
		}
	}
	return target.Flush()
}

// recordUnreadableRanges marks the shards of target that lack records, so that they serve nothing until they are repaired.
func recordUnreadableRanges(target engine.Engine, unreadable engine.RangeSet) error {
	if len(unreadable) > maxUnreadableRangeCount {
		return fmt.Errorf("%w: unreadable range count=%d, expected at most %d", engine.ErrCorrupt, len(unreadable), maxUnreadableRangeCount)
	}
	if index := slices.IndexFunc(unreadable, kv.HasStartupRecords); index >= 0 {
		return fmt.Errorf("%w: the keys from %.5x to %.5x, which describe the shards, are unreadable",
			engine.ErrCorrupt, unreadable[index].Start, unreadable[index].End)
	}
	store, err := kv.Open(target, kv.Options{})
	for index := 0; index < len(unreadable) && err == nil; index++ {
		err = store.DiscardRange(unreadable[index])
	}
	return err
}
