package disk

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// blockingFile completes a read when it receives from the channel with the index of its offset.
type blockingFile struct {
	File
	completions []chan struct{}
}

func (f blockingFile) ReadAt(_ []byte, offset int64) (int, error) {
	<-f.completions[offset]
	return 0, nil
}

func TestOnlyOnePendingReadBlocksGenerations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor ReadMonitor
		completions := []chan struct{}{make(chan struct{}), make(chan struct{})}
		file := monitor.MonitorFile(blockingFile{completions: completions})
		startRead := func(index int) {
			go func() { _, _ = file.ReadAt(nil, int64(index)) }()
			synctest.Wait()
		}
		completeRead := func(index int) {
			completions[index] <- struct{}{}
			synctest.Wait()
		}
		startRead(0)
		require.True(t, monitor.StartGeneration())
		for index := range 10 {
			startRead((index + 1) % 2)
			completeRead(index % 2)
			require.True(t, monitor.StartGeneration(), "the disk is never idle, but each read completes")
		}
		for range 10 {
			startRead(1)
			completeRead(1)
			require.False(t, monitor.StartGeneration())
		}
		completeRead(0)
		require.True(t, monitor.StartGeneration())
	})
}
