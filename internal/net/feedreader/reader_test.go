package feedreader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func (c *testCluster) requireEachTransferOnce(events []Event, err error) {
	c.t.Helper()
	require.ErrorIs(c.t, err, ErrFinished)
	ids := map[string]bool{}
	for _, event := range events {
		if change := event.Change; change != nil {
			require.True(c.t, len(change.Writes) == 2 && !change.IsPartial && !ids[change.ID], "%+v", change)
			ids[change.ID] = true
		}
	}
	require.Len(c.t, ids, c.transferCount)
	require.Equal(c.t, Event{Kind: EventCursor, Cursor: Cursor{Snapshot: makeSnapshot(c.lastEpoch)}}, events[len(events)-1])
}

func listPositions(events []Event) []Event {
	return slices.DeleteFunc(slices.Clone(events), func(event Event) bool { return event.Kind == EventChange })
}

func TestReaderPrefersLearnerAndDeliversEachCursor(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for range 10 {
			c.addEpoch(50)
		}
		events, err := c.readAll(Options{}, nil)
		c.requireEachTransferOnce(events, err)
		require.Len(t, listPositions(events), 10)
		require.Equal(t, map[base.NodeID]int{learnerID: 20}, c.readCounts)
	})
}

func TestReaderContinuesShardAtOtherReplicas(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		c.addEpoch(2000)
		callCount := 0
		c.getStatus = func(base.NodeID, base.ShardID) feed.Status {
			callCount++
			return []feed.Status{feed.StatusOK, feed.StatusExpired, feed.StatusOK, feed.StatusUnavailable, feed.StatusDisabled}[callCount%5]
		}
		c.requireEachTransferOnce(c.readAll(Options{BufferSize: 128 << 10}, nil))
	})
}

func TestReaderWaitsOnlyOnceForSilentReplica(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for range 10 {
			c.addEpoch(1)
		}
		c.getStatus = func(node base.NodeID, _ base.ShardID) feed.Status {
			return map[base.NodeID]feed.Status{learnerID: statusSilent}[node]
		}
		start := time.Now()
		c.requireEachTransferOnce(c.readAll(Options{}, nil))
		require.Less(t, time.Since(start), 2*callTimeout)
	})
}

func TestMemoryIsBoundedInWindowOfManyBuffers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const bufferSize = 256 << 10
		c.addEpoch(30_000) // About 70 buffers.
		c.requireEachTransferOnce(c.readAll(Options{BufferSize: bufferSize}, func(reader *Reader, events []Event) {
			require.Less(t, len(events)*2*writeOverhead, 3*bufferSize)
			if reader.window != nil {
				require.Less(t, reader.window.joiner.heldSize, 3*bufferSize)
			}
		}))
	})
}

// addLargeTransactions adds transactions with writeCount values in each of partCount shards. Each value starts with its key.
func (c *testCluster) addLargeTransactions(transactionCount, partCount, writeCount, valueSize int) {
	random := rand.New(rand.NewPCG(1, 2))
	for range transactionCount {
		c.transferCount++
		shards := random.Perm(len(c.topology.Layouts))[:partCount]
		header := feed.Header{CommitEpoch: c.lastEpoch, Index: base.LogIndex(c.transferCount)}
		if partCount > 1 {
			header.Attempt, header.PartCount = transaction.AttemptID{Term: 1, Sequence: uint64(c.transferCount), Home: base.ShardID(shards[0])}, partCount
		}
		for _, shard := range shards {
			for index := range writeCount {
				write := feed.Write{Key: fmt.Appendf(nil, "%d/%d", shard, index), Value: make([]byte, valueSize), Version: base.Version(c.transferCount)}
				copy(write.Value, fmt.Sprintf("%s@%d.", write.Key, write.Version))
				item := feed.Item{HasHeader: index == 0, IsPart: header.IsPart(), Header: header, Write: write}
				c.logs[base.ShardID(shard)] = append(c.logs[base.ShardID(shard)], loggedItem{c.lastEpoch, item})
			}
			header.PartCount = 0
		}
	}
}

// checkLargeTransactions requires each one whole and once, and the writes of each key in order.
func (c *testCluster) checkLargeTransactions(events []Event, err error) {
	require.ErrorIs(c.t, err, ErrFinished)
	require.Len(c.t, events, c.transferCount+1)
	versionsByKey, missingCount := map[string]base.Version{}, 0
	for _, log := range c.logs {
		missingCount += len(log)
	}
	for _, event := range events[:c.transferCount] {
		require.False(c.t, event.Change.IsPartial)
		for _, write := range event.Change.Writes {
			require.True(c.t, bytes.HasPrefix(write.Value, fmt.Appendf(nil, "%s@%d.", write.Key, write.Version)), "key=%s", write.Key)
			require.Greater(c.t, write.Version, versionsByKey[string(write.Key)])
			versionsByKey[string(write.Key)], missingCount = write.Version, missingCount-1
		}
	}
	require.Zero(c.t, missingCount)
}

// Each window has at least 1.5 times the memory, and each page at least one write of its shard.
func TestLargeTransactionsOfOneWindowStayWithinMemory(t *testing.T) {
	const memorySize = 16 << 20
	for name, test := range map[string]struct{ shardCount, transactionCount, partCount, writeCount, valueSize int }{
		"one large value in many shards": {2000, 40, 64, 1, 16 << 10},
		"large values in two shards":     {200, 100, 2, 10, 16 << 10},
		"small values in two shards":     {4, 100, 2, 200, 500},
		"small values in many shards":    {2000, 200, 2, 200, 300},
		"medium values in many shards":   {2000, 30, 40, 80, 600},
		"small values in one shard":      {200, 200, 1, 200, 500},
		"one large value in one shard":   {200, 400, 1, 1, 100 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterWithShards(t, test.shardCount, func(t *testing.T, c *testCluster) {
				c.addLargeTransactions(test.transactionCount, test.partCount, test.writeCount, test.valueSize)
				c.addLargeTransactions(20, 1, 1, 100)
				c.addEpoch(0)
				callCount, budget := 0, membudget.New(memorySize)
				c.getStatus = func(base.NodeID, base.ShardID) feed.Status {
					callCount++
					return map[int]feed.Status{0: feed.StatusUnavailable}[callCount%17]
				}
				c.checkLargeTransactions(c.readAll(Options{Memory: budget.OpenShare(), RetryTimeout: time.Second}, func(reader *Reader, _ []Event) {
					require.Zero(t, budget.GetOverdraft())
					require.True(t, reader.window == nil || reader.memory.chargedSize >= reader.window.getRetainedSize())
				}))
				require.True(t, budget.TryAcquire(memorySize))
			})
		})
	}
}

// Only the end of the window shows that a part is missing, so each such transaction is held until then.
func TestKnownIssuePartialTransactionsExceedServerMemory(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addEpoch(30_000)
		for _, log := range c.logs {
			for index := range log {
				log[index].Header.PartCount *= 2
			}
		}
		_, err := c.readAll(Options{BufferSize: minBufferSize}, nil)
		require.ErrorIs(t, err, ErrFinished)
		if _, err = c.readAll(Options{Memory: membudget.New(16 << 20).OpenShare(), RetryTimeout: time.Second}, nil); !errors.Is(err, ErrFinished) {
			require.ErrorIs(t, err, ErrOverloaded)
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorIs(t, err, ErrFinished) })
	})
}

func TestWaitingFeedLeavesMemoryToRequests(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const memorySize = 32 << 20
		c.addLargeTransactions(1, 2, 40_000, 500)
		c.addEpoch(0)
		budget := membudget.New(memorySize)
		_, err := c.readAll(Options{Memory: budget.OpenShare(), RetryTimeout: time.Second}, nil)
		require.ErrorIs(t, err, ErrOverloaded)
		require.True(t, budget.TryAcquire(memorySize/10), "usedSize=%d", budget.GetUsedSize())
	})
}

// All sixteen cannot hold their part of the window at once.
func TestSixteenFeedsFinishLargeWindow(t *testing.T) {
	runClusterWithShards(t, 1000, func(t *testing.T, c *testCluster) {
		c.addLargeTransactions(20, 20, 30, 600)
		c.addEpoch(0)
		budget := membudget.New(32 << 20)
		var readers sync.WaitGroup
		for range 16 {
			readers.Go(func() {
				share := budget.OpenShare()
				defer share.Close()
				events, err := c.readAll(Options{Memory: share, RetryTimeout: 10 * time.Second}, func(*Reader, []Event) { time.Sleep(10 * time.Millisecond) })
				assert.ErrorIs(t, err, ErrFinished)
				assert.Len(t, listPositions(events), len(events)-c.transferCount)
			})
		}
		readers.Wait()
	})
}

func TestReaderRetainsNoDeliveredValue(t *testing.T) {
	runClusterWithShards(t, 2000, func(t *testing.T, c *testCluster) {
		c.addLargeTransactions(40, 64, 1, 16<<10)
		c.addEpoch(0)
		var window *windowReader
		events, err := c.readAll(Options{BufferSize: minBufferSize}, func(reader *Reader, _ []Event) { window = cmp.Or(reader.window, window) })
		c.checkLargeTransactions(events, err)
		var values []weak.Pointer[byte]
		for _, event := range events[:c.transferCount] {
			values = append(values, weak.Make(&event.Change.Writes[0].Value[0]))
		}
		clear(events)
		runtime.GC()
		require.Empty(t, slices.DeleteFunc(values, func(value weak.Pointer[byte]) bool { return value.Value() == nil }))
		runtime.KeepAlive(window)
	})
}

func TestReaderWaitsForMemoryAndThenFailsAsOverloaded(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addEpoch(50)
		budget := membudget.New(16 << 20)
		options := Options{Memory: budget.OpenShare(), RetryTimeout: 10 * time.Second}
		require.True(t, budget.TryAcquire(16<<20))
		_, err := c.readAll(options, nil)
		require.ErrorIs(t, err, ErrOverloaded)
		require.Empty(t, c.readCounts)
		time.AfterFunc(5*time.Second, func() { budget.Release(16 << 20) })
		c.requireEachTransferOnce(c.readAll(options, nil))
	})
}

func TestBacklogOmitsCursorsOnlyWithinBuffer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for epoch := range 1000 {
			c.addEpoch(map[bool]int{true: 100}[epoch/100 == 5])
		}
		events, err := c.readAll(Options{BufferSize: 256 << 10}, func(reader *Reader, _ []Event) { require.False(t, reader.isWindowExposed) })
		c.requireEachTransferOnce(events, err)
		require.Less(t, len(listPositions(events)), 200)
	})
}

func TestReaderSkipsNoShard(t *testing.T) {
	for name, test := range map[string]struct {
		statuses      [learnerID + 1]feed.Status
		expectedError error
	}{
		"all replicas expired":       {[...]feed.Status{0, feed.StatusExpired, feed.StatusExpired, feed.StatusExpired, feed.StatusExpired}, ErrExpired},
		"one replica may have them":  {[...]feed.Status{0, feed.StatusUnavailable, feed.StatusExpired, feed.StatusExpired, feed.StatusExpired}, ErrUnavailable},
		"a recovery has lost writes": {[...]feed.Status{learnerID: feed.StatusLost}, ErrLost},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.addEpoch(50)
				c.getStatus = func(node base.NodeID, shard base.ShardID) feed.Status {
					return map[base.ShardID]feed.Status{5: test.statuses[node]}[shard]
				}
				events, err := c.readAll(Options{RetryTimeout: 10 * time.Second}, nil)
				require.ErrorIs(t, err, test.expectedError)
				require.Empty(t, events)
			})
		})
	}
}

func TestShardWithoutReplicasIsNotExpired(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addEpoch(1)
		next := *c.topology
		next.Version, next.Layouts = 1, make([]topology.Layout, testShardCount)
		c.router.SetTopology(&next, 10*time.Second)
		c.getStatus = func(base.NodeID, base.ShardID) feed.Status { return feed.StatusUnavailable }
		_, err := c.readAll(Options{RetryTimeout: 10 * time.Second}, nil)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestRefusalOfAllNodesEndsFeed(t *testing.T) {
	for status, expectedError := range map[feed.Status]error{
		feed.StatusDisabled: ErrDisabled, feed.StatusExpired: ErrExpired, feed.StatusDropped: ErrLost, feed.StatusUnavailable: ErrUnavailable,
	} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			c.addEpoch(1)
			c.adjustBounds = func(_ feed.BoundsRequest, bounds *feed.Bounds) { *bounds = feed.Bounds{Status: status} }
			_, err := c.readAll(Options{RetryTimeout: 10 * time.Second}, nil)
			require.ErrorIs(t, err, expectedError)
		})
	}
}

func TestNodeWithoutVerdictOnlyDelaysExpiry(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addEpoch(1)
		callCount, start := 0, time.Now()
		c.adjustBounds = func(_ feed.BoundsRequest, bounds *feed.Bounds) {
			callCount++
			*bounds = feed.Bounds{Status: []feed.Status{feed.StatusExpired, feed.StatusUnavailable}[callCount%2]}
		}
		_, err := c.readAll(Options{}, nil)
		require.ErrorIs(t, err, ErrExpired)
		require.GreaterOrEqual(t, time.Since(start), partialConfirmationDelay)
	})
}

func TestIsolatedNodeIsNoPause(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addEpoch(1)
		c.safeEpoch, c.onlyServingNode = 1, 2
		_, err := c.readAll(Options{RetryTimeout: 10 * time.Second}, nil)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestIsolatedSecondarySiteIsPauseOnlyOfDefaultFeed(t *testing.T) {
	for includesSingleSite, expectedError := range map[bool]error{false: nil, true: ErrUnavailable} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			c.topology.Nodes[2].Site, c.topology.Nodes[3].Site = c.topology.PrimarySite+1, c.topology.PrimarySite+1
			c.setDialError(1, io.EOF)
			options := Options{Start: Cursor{Snapshot: makeSnapshot(1)}, IncludesSingleSite: includesSingleSite, RetryTimeout: 10 * time.Second}
			_, err := c.readFeed(options, nil)
			require.NoError(t, err, "one primary node answers")
			c.setDialError(2, io.EOF)
			_, err = c.readFeed(options, nil)
			require.ErrorIs(t, err, expectedError)
		})
	}
}

func TestRefusedCertificateEndsFeedWithoutTimeout(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		refusal := &net.OpError{Op: "remote error", Err: errors.New("tls: expired certificate")}
		c.setDialError(1, io.EOF)
		c.setDialError(2, refusal)
		c.setDialError(3, refusal)
		options := Options{Start: Cursor{Snapshot: makeSnapshot(1)}}
		_, err := c.readFeed(options, nil)
		require.NoError(t, err, "one node accepts the certificate")
		c.setDialError(learnerID, refusal)
		for _, options := range []Options{options, {}} {
			_, err = c.readFeed(options, nil)
			require.ErrorIs(t, err, ErrCertificateRefused)
			require.ErrorIs(t, err, refusal)
		}
	})
}

func TestNewFeedDeliversNoCursorAboveFloor(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addEpoch(1)
		c.safeEpoch = 1
		events, err := c.readFeed(Options{RetryTimeout: time.Second}, nil)
		require.NoError(t, err, "a pause is no failure")
		require.Empty(t, events)
	})
}

func TestRollbackNamesLastSafeCursorAfterRestart(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for range 4 {
			c.addEpoch(1)
		}
		c.safeEpoch = 3
		events, _ := c.readAll(Options{IncludesSingleSite: true}, nil)
		start, err := ParseCursor(events[len(events)-1].Cursor.String())
		require.NoError(t, err)
		c.mutex.Lock()
		c.adjustBounds = func(request feed.BoundsRequest, bounds *feed.Bounds) {
			if bounds.Snapshots = nil; request.After.Epoch > 3 {
				bounds.Status = feed.StatusDropped
			}
		}
		c.mutex.Unlock()
		events, err = c.readFeed(Options{Start: start, IncludesSingleSite: true}, nil)
		require.NoError(t, err)
		require.Equal(t, []Event{{Kind: EventRollback, Cursor: Cursor{Snapshot: makeSnapshot(3)}}}, events)
		_, err = c.readFeed(Options{Start: start}, nil)
		require.ErrorIs(t, err, ErrLost, "a consumer without the option expects no rollback")
	})
}

func TestPromotionRepeatsNoDeliveredChange(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addEpoch(2000)
		isPromoted := false
		c.adjustBounds = func(_ feed.BoundsRequest, bounds *feed.Bounds) {
			bounds.Generation += map[bool]base.Generation{true: 1}[isPromoted]
		}
		c.getStatus = func(base.NodeID, base.ShardID) feed.Status {
			return map[bool]feed.Status{true: feed.StatusUnavailable}[isPromoted]
		}
		events, err := c.readAll(Options{BufferSize: 128 << 10}, func(_ *Reader, events []Event) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			isPromoted = isPromoted || len(events) > 0
		})
		require.ErrorIs(t, err, ErrUnavailable)
		require.Empty(t, listPositions(events))
	})
}

func TestNewFeedTakesNoSecondSnapshot(t *testing.T) {
	for status, expectedError := range map[feed.Status]error{feed.StatusDropped: ErrLost, feed.StatusExpired: ErrExpired} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			c.adjustBounds = func(request feed.BoundsRequest, bounds *feed.Bounds) {
				if request.After.Epoch == 1 {
					*bounds = feed.Bounds{Status: status}
				}
				c.lastEpoch++
			}
			events, err := c.readFeed(Options{}, nil)
			require.ErrorIs(t, err, expectedError)
			require.Empty(t, events)
		})
	}
}

func TestNodesDecideOnUnlistedUntil(t *testing.T) {
	for status, expectedError := range map[feed.Status]error{feed.StatusOK: ErrFinished, feed.StatusDropped: ErrLost, feed.StatusExpired: ErrExpired} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			for range 3 {
				c.addEpoch(10)
			}
			promoted := base.Snapshot{Cluster: 1, Generation: 2, Epoch: 100}
			c.adjustBounds = func(request feed.BoundsRequest, bounds *feed.Bounds) {
				bounds.Generation, bounds.Snapshots = 2, []base.Snapshot{promoted}
				switch request.After.Epoch {
				case 1:
					bounds.Snapshots = []base.Snapshot{makeSnapshot(2), promoted}
				case c.lastEpoch:
					*bounds = feed.Bounds{Status: status, Generation: 2, SafeEpoch: bounds.SafeEpoch}
				}
			}
			events, err := c.readAll(Options{}, nil)
			if require.ErrorIs(t, err, expectedError); status == feed.StatusOK {
				c.requireEachTransferOnce(events, err)
			}
		})
	}
}

func TestParseCursorRefusesOtherText(t *testing.T) {
	earlier, later := makeSnapshot(1).String(), makeSnapshot(2).String()
	for _, text := range []string{"", "cursor", later + ".", later + "0", earlier + "." + later, "." + earlier} {
		_, err := ParseCursor(text)
		require.ErrorIs(t, err, command.ErrInvalid, text)
	}
}
