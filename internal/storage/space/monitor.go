package space

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/periodic"
)

const (
	// BallastName is a file whose space the node frees when another program has filled the disk.
	BallastName  = "ballast"
	pollInterval = 50 * time.Millisecond
	// While puts may use ampleSize bytes, polls are periodic.Resolution apart. No node writes that much between two.
	ampleSize = 1 << 30
	// statBlockSize is the unit of unix.Stat_t.Blocks.
	statBlockSize = 512
)

var statFileSystem = unix.Fstatfs

// Monitor measures the free space of a directory, and manages its ballast.
type Monitor struct {
	ballast        *os.File
	checkpointSize int64
	usage          atomic.Pointer[Usage]
	stopPolling    context.CancelFunc
	polling        sync.WaitGroup
}

// OpenMonitor frees the ballast before it returns, if the disk is full. maxCheckpointSize is the number of log
// bytes between checkpoints that the node would use on a large disk. onFailure receives an error of a later poll.
func OpenMonitor(directory string, maxCheckpointSize int64, onFailure func(error)) (*Monitor, error) {
	ballast, err := os.OpenFile(filepath.Join(directory, BallastName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	m := &Monitor{ballast: ballast}
	m.usage.Store(&Usage{})
	totalSize, _, _, err := m.measureDisk()
	m.checkpointSize = min(maxCheckpointSize, totalSize/reserveDivisor/checkpointsPerBallast)
	if err = errors.Join(err, m.refreshUsage(0)); err != nil {
		return nil, errors.Join(err, ballast.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.stopPolling = cancel
	m.polling.Go(func() {
		for ; ctx.Err() == nil; m.waitForPoll(ctx) {
			// The program that fills the disk may take what is freed now, so one checkpoint stays for the next start.
			if err := m.refreshUsage(m.checkpointSize); err != nil {
				onFailure(err)
				return
			}
		}
	})
	return m, nil
}

func (m *Monitor) waitForPoll(ctx context.Context) {
	if m.GetUsage().GetWritableSize() < ampleSize {
		time.Sleep(pollInterval)
		return
	}
	_ = periodic.WaitForInterval(ctx, periodic.Resolution) // The caller checks ctx.
}

// GetCheckpointSize returns the checkpoint size that the reserve is sufficient for.
func (m *Monitor) GetCheckpointSize() int64 { return m.checkpointSize }

// GetUsage returns the latest measurement. It does no I/O, and is safe on any goroutine.
func (m *Monitor) GetUsage() Usage { return *m.usage.Load() }

// Close keeps the ballast for the next start.
func (m *Monitor) Close() error {
	m.stopPolling()
	m.polling.Wait()
	return m.ballast.Close()
}

func (m *Monitor) measureDisk() (totalSize, usedSize, availableSize int64, err error) {
	var stat unix.Statfs_t
	err = os.NewSyscallError("fstatfs", statFileSystem(int(m.ballast.Fd()), &stat))
	return int64(stat.Blocks) * stat.Frsize, int64(stat.Blocks-stat.Bfree) * stat.Frsize, int64(stat.Bavail) * stat.Frsize, err
}

// refreshUsage shrinks the ballast to keptSize if the disk is full.
func (m *Monitor) refreshUsage(keptSize int64) error {
	var stat unix.Stat_t
	totalSize, usedSize, availableSize, err := m.measureDisk()
	if err = errors.Join(err, unix.Fstat(int(m.ballast.Fd()), &stat)); err != nil {
		return fmt.Errorf("measure the disk of %s: %w", m.ballast.Name(), err)
	}
	ballastSize := checkpointsPerBallast * m.checkpointSize
	missingSize := max(ballastSize-stat.Blocks*statBlockSize, 0)
	usage := m.GetUsage()
	usage.TotalSize, usage.UsedSize = totalSize, usedSize
	usage.ReserveSize = min(checkpointsPerReserve*m.checkpointSize, totalSize/reserveDivisor)
	usage.HeadroomSize, usage.MinHeadroomSize = availableSize+stat.Blocks*statBlockSize, m.checkpointSize
	usage.SetFreeSize(max(availableSize-missingSize, 0))
	m.usage.Store(&usage)
	switch {
	case stat.Blocks*statBlockSize > keptSize*3/2 && availableSize < usage.ReserveSize/2: // An allocation may be rounded up.
		if err := m.ballast.Truncate(0); err != nil || keptSize == 0 {
			return err
		}
		return m.allocateBallast(keptSize)
	case missingSize > 0 && usage.Level < LevelExhausted:
		return m.allocateBallast(ballastSize)
	}
	return nil
}

func (m *Monitor) allocateBallast(size int64) error {
	// The file's size stays zero, so that a copy of the directory omits the space.
	err := unix.Fallocate(int(m.ballast.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EINTR) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil // The reserve protects the node without a ballast, and the next poll tries again.
	}
	return os.NewSyscallError("fallocate", err)
}
