package router_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/stream"
)

// Node 3 of the secondary site leads when the link fails, and its learner keeps naming it.
func TestWriteLeavesIsolatedSecondaryLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutAt := time.Now().Add(time.Second)
		electedAt := cutAt.Add(2 * time.Second)
		cluster := &testCluster{serversByNode: map[base.NodeID]*stream.Server{}}
		var nodes []*testCluster
		for id := base.NodeID(1); id <= 4; id++ {
			node := &testCluster{answer: func(*command.Request) *command.Response {
				leader := base.NodeID(3)
				if id < 3 && time.Now().After(electedAt) {
					leader = 2
				}
				switch {
				case id != leader:
					return &command.Response{Code: command.CodeNotLeader, Leader: leader}
				case id == 3 && time.Now().After(cutAt):
					return &command.Response{Code: command.CodeNoMajority, Leader: leader}
				default:
					return &command.Response{}
				}
			}}
			nodes = append(nodes, node)
			cluster.serversByNode[id] = stream.NewServer(node, semaphore.NewWeighted(1<<30))
			defer cluster.serversByNode[id].Close()
		}
		requestRouter, stop := cluster.startRouter(10 * time.Second)
		defer stop()
		for _, node := range nodes {
			node.topology = cluster.topology
		}
		results := make(chan error, 1)
		for index := range 2 {
			requestRouter.Submit(&router.Call{
				Request: command.Request{Command: encodeWrite(index)}, Handler: handlerFunc(func(outcome router.Outcome) { results <- outcome.Err }),
			})
			require.NoError(t, <-results)
			time.Sleep(time.Until(cutAt) + time.Millisecond)
		}
		require.Less(t, time.Since(electedAt), time.Second)
	})
}
