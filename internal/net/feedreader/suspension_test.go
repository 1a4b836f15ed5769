package feedreader

import (
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/membudget"
)

// The slow consumers take nothing after their first changes until the fast one has finished. Together they would fill the memory.
// One Reader runs at a time, so that the result does not depend on the scheduler.
func TestSlowConsumersDelayNoFastFeed(t *testing.T) {
	runClusterWithShards(t, 1000, func(t *testing.T, c *testCluster) {
		c.addLargeTransactions(20, 20, 30, 600)
		c.addEpoch(0)
		budget, startedAt := membudget.New(48<<20), time.Now()
		readWindow := func(observe func(*Reader, []Event)) ([]Event, error) {
			share := budget.OpenShare()
			defer share.Close()
			return c.readAll(Options{Memory: share, BufferSize: 2 * minBufferSize, RetryTimeout: 10 * time.Second}, observe)
		}
		var finishers []func()
		for range 14 {
			var events []Event
			var err error
			next, _ := iter.Pull(func(yield func(struct{}) bool) {
				hasWaited := false
				events, err = readWindow(func(reader *Reader, polled []Event) {
					if len(polled) > 0 && !hasWaited {
						reader.ReportConsumerSpeed(true)
						hasWaited = yield(struct{}{})
					}
				})
			})
			next()
			finishers = append(finishers, func() {
				next()
				c.checkLargeTransactions(events, err)
			})
		}
		c.checkLargeTransactions(readWindow(nil))
		assert.Less(t, time.Since(startedAt), 5*time.Second)
		for _, finish := range finishers {
			finish()
		}
		require.Zero(t, budget.GetUsedSize())
	})
}

// readWithSuspension suspends the only window after each delivery of changes for which shouldSuspend holds, while other has pinned
// half of the memory.
func (c *testCluster) readWithSuspension(shouldSuspend func(reader *Reader, other *membudget.Share) bool) ([]Event, error) {
	c.addLargeTransactions(20, 20, 30, 600)
	c.addEpoch(0)
	const memorySize = 64 << 20
	budget := membudget.New(memorySize)
	other, share := budget.OpenShare(), budget.OpenShare()
	other.Add(memorySize / 2)
	other.SetPinned(true)
	return c.readAll(Options{Memory: share}, func(reader *Reader, events []Event) {
		if len(events) > 0 && reader.suspension.phase == phaseRecording && reader.window != nil && !reader.window.isJoined && shouldSuspend(reader, other) {
			reader.ReportConsumerSpeed(true)
			require.Equal(c.t, phaseSuspended, reader.suspension.phase)
			require.Less(c.t, budget.GetUsedSize(), int64(memorySize/2+1<<20))
		}
	})
}

func TestSuspendedWindowDeliversEachChangeOnce(t *testing.T) {
	runClusterWithShards(t, 1000, func(t *testing.T, c *testCluster) {
		startedAt := time.Now()
		c.checkLargeTransactions(c.readWithSuspension(func(_ *Reader, other *membudget.Share) bool {
			time.AfterFunc(20*time.Second, other.Close)
			return true
		}))
		require.GreaterOrEqual(t, time.Since(startedAt), 20*time.Second)
	})
}

// The consumer is fast before each of its pauses, and the pinned memory is never released.
func TestPausesOfFastConsumerNeedNoPin(t *testing.T) {
	for _, expectedCount := range []int{1, 3} {
		runClusterWithShards(t, 1000, func(t *testing.T, c *testCluster) {
			startedAt, pauseCount := time.Now(), 0
			c.checkLargeTransactions(c.readWithSuspension(func(reader *Reader, _ *membudget.Share) bool {
				reader.ReportConsumerSpeed(false)
				if pauseCount == expectedCount {
					return false
				}
				pauseCount++
				return true
			}))
			require.Equal(t, expectedCount, pauseCount)
			require.Less(t, time.Since(startedAt), 5*time.Second)
		})
	}
}

func TestSuspendedWindowTimesOut(t *testing.T) {
	runClusterWithShards(t, 1000, func(t *testing.T, c *testCluster) {
		c.readTimeout = 2 * suspensionTimeout
		_, err := c.readWithSuspension(func(*Reader, *membudget.Share) bool { return true })
		require.ErrorIs(t, err, ErrOverloaded)
	})
}

// A Reader without free memory delivers what it has, also of a window that spans several snapshots and later exceeds the buffer.
func TestShortageOfMemoryRepeatsNoChange(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const memorySize, largeEpoch, largeCount = 64 << 20, 10, 100
		addPut := func(shard base.ShardID, valueSize int) {
			c.transferCount++
			header := feed.Header{CommitEpoch: c.lastEpoch, Index: base.LogIndex(c.transferCount)}
			item := feed.Item{HasHeader: true, Header: header, Write: feed.Write{Key: []byte("key"), Value: make([]byte, valueSize)}}
			c.logs[shard] = append(c.logs[shard], loggedItem{c.lastEpoch, item})
		}
		for ; c.lastEpoch < 200; c.lastEpoch++ {
			addPut(0, 1)
			for index := 0; index < largeCount && c.lastEpoch == largeEpoch; index++ {
				addPut(testShardCount-1, 100<<10) // The first response omits this shard.
			}
		}
		budget, hasShortage := membudget.New(memorySize), false
		events, err := c.readAll(Options{Memory: budget.OpenShare(), BufferSize: minBufferSize}, func(reader *Reader, _ []Event) {
			if !hasShortage && reader.window != nil && reader.window.request.To.Epoch > largeEpoch {
				require.Greater(t, reader.windowSpan, 1)
				hasShortage = true
				budget.Overdraw(memorySize)
				time.AfterFunc(time.Second, func() { budget.Release(memorySize) })
			}
		})
		require.ErrorIs(t, err, ErrFinished)
		require.Equal(t, c.transferCount, len(events)-len(listPositions(events)))
	})
}
