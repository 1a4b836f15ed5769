package feedreader

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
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

// Each page has at least one write of its shard, so nearly all parts are held before the first transaction is complete.
// The sizes are 1/32 of those of a server's buffer and of the largest transaction.
func TestKnownIssueFeedCannotPassLargeMultiTagTransactions(t *testing.T) {
	const bufferSize, transactionCount, partCount, valueSize = 1 << 20, 100, 64, 2 << 10
	runClusterWithShards(t, transactionCount*partCount, func(t *testing.T, c *testCluster) {
		for shard := range base.ShardID(transactionCount * partCount) {
			home := shard % transactionCount
			header := feed.Header{Attempt: transaction.AttemptID{Term: 1, Sequence: 1, Home: home}, CommitEpoch: 1}
			if shard == home {
				header.PartCount = partCount
			}
			write := feed.Write{Key: fmt.Append(nil, shard), Value: make([]byte, valueSize)}
			c.logs[shard] = []loggedItem{{1, feed.Item{HasHeader: true, IsPart: true, Header: header, Write: write}}}
		}
		c.addEpoch(0)
		events, err := c.readAll(Options{BufferSize: 32 * bufferSize}, nil)
		require.ErrorIs(t, err, ErrFinished)
		require.Len(t, events, transactionCount+1)
		if _, err = c.readAll(Options{BufferSize: bufferSize}, nil); !errors.Is(err, ErrFinished) {
			require.ErrorIs(t, err, command.ErrLimitExceeded)
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorIs(t, err, ErrFinished) })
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
