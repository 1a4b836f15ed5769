package router_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

func TestOutdatedNodeDoesNotReplaceMaxWriteStall(t *testing.T) {
	snapshot := &base.Snapshot{Generation: 1, Epoch: 1}
	for name, test := range map[string]struct {
		snapshot                        *base.Snapshot
		response                        command.Response
		announcedStall, expectedTimeout time.Duration
	}{
		"leader raises":                   {nil, command.Response{StateID: 2}, 20 * time.Second, 18 * time.Second},
		"snapshot read does not raise":    {snapshot, command.Response{StateID: 2}, 20 * time.Second, 9 * time.Second},
		"refusal does not raise":          {nil, command.Response{StateID: 2, Code: command.CodeNotLeader}, 20 * time.Second, 9 * time.Second},
		"snapshot read lowers":            {snapshot, command.Response{StateID: 2}, 5 * time.Second, 4500 * time.Millisecond},
		"earlier state ID does not lower": {snapshot, command.Response{StateID: 1}, 5 * time.Second, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				response := command.Response{StateID: 2}
				cluster := &testCluster{answer: func(*command.Request) *command.Response { return new(response) }}
				requestRouter, stop := cluster.startRouter(10 * time.Second)
				defer stop()
				runGet := func(snapshot *base.Snapshot) {
					done := make(chan struct{})
					requestRouter.Submit(&router.Call{
						Request: command.Request{Query: command.Query{Kind: command.QueryGet, Key: []byte("key"), Snapshot: snapshot}},
						Handler: handlerFunc(func(router.Outcome) { close(done) }),
					})
					<-done
					synctest.Wait()
				}
				runGet(nil)
				response, cluster.announcedStall = test.response, test.announcedStall
				runGet(test.snapshot)
				require.Equal(t, test.expectedTimeout, requestRouter.GetMaxTimeout())
			})
		})
	}
}

func TestOnlyNewerShardMapRaisesMaxWriteStall(t *testing.T) {
	cluster := &testCluster{}
	requestRouter, stop := cluster.startRouter(10 * time.Second)
	defer stop()
	requestRouter.SetTopology(cluster.topology, 20*time.Second)
	require.Equal(t, 9*time.Second, requestRouter.GetMaxTimeout())
	requestRouter.SetTopology(cluster.topology, 5*time.Second)
	require.Equal(t, 4500*time.Millisecond, requestRouter.GetMaxTimeout())

	newer := *cluster.topology
	newer.Version++
	requestRouter.SetTopology(&newer, 20*time.Second)
	require.Equal(t, 18*time.Second, requestRouter.GetMaxTimeout())
}
