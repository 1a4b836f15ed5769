package router_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/stream"
)

// Nodes 3 and 4 of the secondary site have left the layout, and are the only ones that serve the snapshot.
func TestSnapshotReadFindsReplicasOutsideLayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder := &testCluster{answer: func(*command.Request) *command.Response { return &command.Response{} }}
		holderServer := stream.NewServer(holder, semaphore.NewWeighted(1<<30))
		defer holderServer.Close()
		cluster := &testCluster{serversByNode: map[base.NodeID]*stream.Server{3: holderServer, 4: holderServer}}
		cluster.answer = func(*command.Request) *command.Response {
			return &command.Response{Code: command.CodeSnapshotUnavailable}
		}
		holder.topology = &topology.Topology{ClusterID: 1, Generation: 1, Version: 2, Layouts: []topology.Layout{{1, 2, 5, 6}}}
		for index, site := range []base.SiteID{0, 0, 1, 1, 1, 1} {
			holder.topology.Nodes = append(holder.topology.Nodes, topology.Node{ID: base.NodeID(index + 1), Site: site, Role: topology.RoleStorage})
		}
		requestRouter, stop := cluster.startRouter(10 * time.Second)
		defer stop()
		requestRouter.SetTopology(holder.topology, 10*time.Second)
		failures := make(chan error, 1)
		requestRouter.Submit(&router.Call{
			Request: command.Request{Query: command.Query{Kind: command.QueryGet, Key: []byte("key"), Snapshot: &base.Snapshot{Generation: 1, Epoch: 1}}},
			Handler: handlerFunc(func(outcome router.Outcome) { failures <- outcome.Err }),
		})
		assert.NoError(t, <-failures)
	})
}
