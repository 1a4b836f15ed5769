package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// ErrReadFailed reports a read that the device has failed. Unlike a wrong checksum it says nothing about the
// stored bytes: the cause is either an unreadable sector, or an outage of the device or of the path to it.
var ErrReadFailed = errors.New("the device failed a read")

// DefaultReadRetryInterval is the ReadRetrier.Interval with which a sector counts as unreadable after 15 s.
const DefaultReadRetryInterval = 3 * time.Second

// maxReadFailureCount is the number of consecutive failures on an available device that confirm an unreadable sector.
const maxReadFailureCount = 6

// deviceErrors are the failures of Linux's block layer. The page cache turns them into EIO, and a direct read does not.
var deviceErrors = []syscall.Errno{
	syscall.EIO, syscall.ETIMEDOUT, syscall.ENOLINK, syscall.EREMOTEIO, syscall.EBADE, syscall.ENODATA, syscall.EILSEQ, syscall.ENODEV,
}

// IsDeviceError reports whether err is a failure of the device, or of the path to it.
func IsDeviceError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && slices.Contains(deviceErrors, errno)
}

// ClassifyReadError makes the error of a read match ErrReadFailed if IsDeviceError holds.
func ClassifyReadError(err error) error {
	if IsDeviceError(err) {
		return fmt.Errorf("%w: %w", ErrReadFailed, err)
	}
	return err
}

// ReadRetrier tells an unreadable sector from a transient failure, for a caller that would discard unreadable data.
type ReadRetrier struct {
	// Directories hold the files that are read.
	Directories []string
	// TestDevice, if set, fails while the device is unavailable. It serves a directory with too few files to tell.
	TestDevice func() error
	Interval   time.Duration
	Logger     *slog.Logger
}

// RetryReads repeats attempt while it fails with ErrReadFailed. It returns that error only after maxReadFailureCount
// consecutive failures during which the devices read other files, so it outlasts an outage of any length.
func (r ReadRetrier) RetryReads(ctx context.Context, attempt func() error) error {
	for failureCount := 1; ; failureCount++ {
		err := attempt()
		if !errors.Is(err, ErrReadFailed) {
			return err
		}
		isUnavailable := slices.ContainsFunc(r.Directories, func(path string) bool { return isDeviceUnavailable(path, readFirstBlock) })
		if isUnavailable = isUnavailable || r.TestDevice != nil && r.TestDevice() != nil; isUnavailable {
			failureCount = 0
		} else if failureCount == maxReadFailureCount {
			return err
		}
		r.Logger.Error("retrying a failed read", "error", err, "is_device_unavailable", isUnavailable)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(r.Interval):
		}
	}
}

// isDeviceUnavailable reports whether the directory path, or the first block of most of its files, has a device error.
func isDeviceUnavailable(path string, readBlock func(path string) (int, error)) bool {
	entries, err := os.ReadDir(path)
	failedCount, readableCount := 0, 0
	for _, entry := range entries {
		if size, err := readBlock(filepath.Join(path, entry.Name())); IsDeviceError(err) {
			failedCount++
		} else if size > 0 {
			readableCount++
		}
	}
	return IsDeviceError(err) || failedCount > readableCount
}

// readFirstBlock bypasses the page cache.
func readFirstBlock(path string) (size int, err error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Read(MakeAlignedBuffer(BlockSize))
}
