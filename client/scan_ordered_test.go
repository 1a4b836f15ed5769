package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
)

// A node can fill its page, and lose its shards while it reads their continuations.
func TestNodeThatRefusedEveryShardGetsNoContinuation(t *testing.T) {
	requestRouter := &router.Router{}
	requestRouter.SetTopology(&topology.Topology{Generation: 1, Layouts: make([]topology.Layout, 2)}, time.Second)
	shards := []base.ShardID{0, 1}
	for refusedCount, expectsContinuation := range []bool{true, true, false} {
		results := make(chan groupResult, 1)
		call := &groupCall{
			scan: &orderedScan{client: NewEmbedded(requestRouter), deferred: &deferredWait{}}, results: results,
			read: groupRead{Source: router.ShardGroup{Node: 1, Shards: shards}},
		}
		call.Finish(router.Outcome{Response: &command.Response{Page: command.Page{
			Items: []command.Item{{Key: []byte("a")}}, HasMore: true, RefusedShards: shards[:refusedCount],
		}}})
		result := <-results
		require.Len(t, result.Retries, refusedCount)
		require.Equal(t, expectsContinuation, result.HasMore)
	}
}
