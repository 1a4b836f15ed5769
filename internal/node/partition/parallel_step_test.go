package partition

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// responseTable is a command.Responder that indexes the responses by tag.
type responseTable struct{ responses map[uint64]command.Response }

func (t *responseTable) Respond(tag uint64, response *command.Response) { t.responses[tag] = *response }

func makePutRequest(shard base.ShardID, valueSize int) command.Request {
	put := command.Command{Writes: []command.Write{{Key: []byte("key"), Value: make([]byte, valueSize)}}}
	return command.Request{Shard: shard, Command: command.AppendCommand(nil, &put)}
}

func (c *testCluster) setParallelism(count int) {
	for _, m := range c.members {
		m.driver.Parallelism = count
	}
}

// runRequests submits requests as one group, and returns their responses by index once all replicas have applied them.
func (c *testCluster) runRequests(requests []command.Request) map[uint64]command.Response {
	table := &responseTable{responses: map[uint64]command.Response{}}
	for i := range requests {
		requests[i].Tag, requests[i].Responder = uint64(i), table
	}
	c.leader.SubmitRequests(requests...)
	c.runFor(8 * timing.TickInterval)
	return table.responses
}

func TestParallelStepsGiveSerialResponses(t *testing.T) {
	const shardCount = 12
	rapid.Check(t, func(check *rapid.T) {
		requests := rapid.SliceOfN(rapid.Custom(func(draw *rapid.T) command.Request {
			shard := rapid.IntRange(0, shardCount).Draw(draw, "shard") // The last one does not exist.
			return makePutRequest(base.ShardID(shard), rapid.IntRange(0, 20_000).Draw(draw, "valueSize"))
		}), 1, 100).Draw(check, "requests")
		serial, parallel := newClusterOf(t, makeLargeTopology(shardCount)), newClusterOf(t, makeLargeTopology(shardCount))
		for _, m := range parallel.members {
			m.driver.Parallelism = rapid.IntRange(1, 9).Draw(check, "parallelism")
		}
		expected := serial.runRequests(requests)
		require.Len(check, expected, len(requests))
		require.Equal(check, expected, parallel.runRequests(requests))
		for _, m := range parallel.members {
			for shard := range base.ShardID(shardCount) {
				state, _ := m.store.GetShardState(shard)
				require.Equal(check, serial.leader.GetGroup(shard).GetLastID(), state.Applied.EntryID)
			}
			require.Zero(check, m.load.GetAcceptedCount())
		}
	})
}

func TestPostponedInputKeepsOrderOfShard(t *testing.T) {
	type input struct {
		shard      base.ShardID
		index      int
		isParallel bool
	}
	c := newTestCluster(t)
	c.setParallelism(2)
	inputs := []input{{0, 0, true}, {0, 1, false}, {1, 2, true}, {0, 3, true}, {1, 4, true}}
	for range 2 { // The first step must not affect the second.
		var handled []input
		handleInputs(c.leader.Partition, inputs, inputHandler[input]{
			getShard:   func(next *input) base.ShardID { return next.shard },
			isParallel: func(_ *replica, next *input) bool { return next.isParallel },
			handle: func(p *Partition, next *input) {
				handled = append(handled, input{next.shard, next.index, len(p.activeStripes) > 0})
			},
		})
		slices.SortStableFunc(handled, func(a, b input) int { return cmp.Compare(a.shard, b.shard) })
		require.Equal(t, []input{{0, 0, true}, {0, 1, false}, {0, 3, false}, {1, 2, true}, {1, 4, true}}, handled)
	}
}

func TestStripesShareOneFrameAndOneSync(t *testing.T) {
	const shardCount = 64
	c := newClusterOf(t, makeLargeTopology(shardCount))
	c.setParallelism(8)
	var requests []command.Request
	for shard := range base.ShardID(shardCount) {
		requests = append(requests, makePutRequest(shard, 10))
	}
	c.leader.SubmitRequests(requests...)
	c.leader.SendFrames()
	require.Len(t, c.leader.driver.Frames, 1, "only the frame to the secondary voter is due")
	require.Equal(t, 1, c.leader.log.GetBacklogCount())
}

func TestOutputOfOneStripeIsSplitIntoFrames(t *testing.T) {
	const shardCount, valueSize = 64, 100 << 10
	c := newClusterOf(t, makeLargeTopology(shardCount))
	c.setParallelism(2)
	var requests []command.Request
	for shard := range base.ShardID(shardCount) {
		requests = append(requests, makePutRequest(shard, valueSize))
		requests[shard].Responder = c
	}
	c.leader.SubmitRequests(requests...)
	require.NotEmpty(t, c.leader.driver.Frames)
	for _, frame := range c.leader.driver.Frames {
		require.Less(t, len(frame.Data), maxShardFrameSize+maxChunkSize+valueSize)
	}
	c.runFor(timing.TickInterval)
	require.EqualValues(t, shardCount, c.leader.CollectReport().WriteCount)
}

func TestMessageItemHasSize(t *testing.T) {
	for _, dataSize := range []int{1, 100, 128, 16_000, 16_384, 3 << 20} {
		message := &raft.Message{Type: raft.MessageAppend, Entries: []raft.Entry{{Index: 1, Data: make([]byte, dataSize)}}}
		expected := codec.AppendBytes([]byte{9, byte(itemMessageWithEntries), 7}, raft.AppendMessage(nil, message))
		require.Equal(t, expected, appendMessageItem([]byte{9}, 7, message))
	}
}
