package space

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRunningNodeKeepsBallastForRestart(t *testing.T) {
	const checkpointSize = 1 << 20
	var isFull atomic.Bool
	statFileSystem = func(descriptor int, stat *unix.Statfs_t) error {
		err := unix.Fstatfs(descriptor, stat)
		if isFull.Load() {
			stat.Bavail = 0
		}
		return err
	}
	defer func() { statFileSystem = unix.Fstatfs }()
	directory := t.TempDir()
	for _, expectedSize := range []int64{checkpointSize, 0} {
		monitor, err := OpenMonitor(directory, checkpointSize, func(err error) { t.Error(err) })
		require.NoError(t, err)
		isFull.Store(true)
		require.Eventually(t, func() bool { return monitor.GetUsage().Level == LevelExhausted }, time.Minute, pollInterval)
		require.NoError(t, monitor.Close())
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(filepath.Join(directory, BallastName), &stat))
		require.InDelta(t, expectedSize, stat.Blocks*statBlockSize, checkpointSize/4)
	}
}
