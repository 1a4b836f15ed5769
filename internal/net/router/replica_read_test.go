package router_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
)

func TestSnapshotExpiresOnlyIfNoReplicaMayServeIt(t *testing.T) {
	expired, dropped := command.Response{Code: command.CodeSnapshotExpired}, command.Response{Code: command.CodeSnapshotExpired, IsEarlyExpiry: true}
	busy, down := command.Response{Code: command.CodeSnapshotUnavailable}, command.Response{Code: command.CodeNotServing}
	for name, test := range map[string]struct {
		// The replicas give refusals, in the order in which they are asked, for duration. Then they serve the read.
		refusals [4]command.Response
		duration time.Duration
		expected command.Code
		err      error
	}{
		"one full disk and busy replicas":       {[4]command.Response{busy, busy, busy, dropped}, time.Second, command.CodeOK, nil},
		"busy replicas hold the history":        {[4]command.Response{busy, busy, busy, expired}, time.Second, command.CodeOK, nil},
		"one full disk and no other replica":    {[4]command.Response{down, down, down, dropped}, time.Hour, 0, router.ErrUnavailable},
		"all disks full":                        {[4]command.Response{dropped, dropped, dropped, dropped}, time.Millisecond, expired.Code, nil},
		"beyond the retention with a node down": {[4]command.Response{expired, expired, expired, down}, time.Millisecond, expired.Code, nil},
		"forced recovery with a new replica":    {[4]command.Response{expired, expired, expired, busy}, time.Hour, expired.Code, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, start := &testCluster{}, time.Now()
				cluster.answer = func(*command.Request) *command.Response {
					if time.Since(start) >= test.duration {
						return &command.Response{}
					}
					return new(test.refusals[(cluster.attemptCount-1)%len(test.refusals)])
				}
				requestRouter, stop := cluster.startRouter(10 * time.Second)
				defer stop()
				var code command.Code
				failures := make(chan error, 1)
				requestRouter.Submit(&router.Call{
					Request: command.Request{Query: command.Query{Kind: command.QueryGet, Key: []byte("key"), Snapshot: &base.Snapshot{Generation: 1, Epoch: 1}}},
					Handler: handlerFunc(func(outcome router.Outcome) {
						if outcome.Err == nil {
							code = outcome.Response.Code
						}
						failures <- outcome.Err
					}),
				})
				require.ErrorIs(t, <-failures, test.err)
				require.Equal(t, test.expected, code)
			})
		})
	}
}

func TestRefusedSnapshotReadKeepsItsCause(t *testing.T) {
	snapshot := &base.Snapshot{Generation: 1, Epoch: 1}
	get := command.Query{Kind: command.QueryGet, Key: []byte("key"), Snapshot: snapshot}
	for expected, request := range map[string]command.Request{
		"holds the whole snapshot":         {Query: get},
		"requires both sites":              {Query: get, RequireBothSites: true},
		"knows a snapshot after that time": {Query: command.Query{Kind: command.QueryFindSnapshot, Snapshot: snapshot}},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &testCluster{answer: func(*command.Request) *command.Response {
				return &command.Response{Code: command.CodeSnapshotUnavailable}
			}}
			requestRouter, stop := cluster.startRouter(10 * time.Second)
			defer stop()
			failures := make(chan error, 1)
			requestRouter.Submit(&router.Call{Request: request, Handler: handlerFunc(func(outcome router.Outcome) { failures <- outcome.Err })})
			require.ErrorContains(t, <-failures, expected)
		})
	}
}

func TestRefusedSnapshotReadsDoNotDelayWrite(t *testing.T) {
	const readerCount, electionDuration = 48, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		electionStart := time.Now().Add(20 * time.Second)
		cluster := &testCluster{answer: func(request *command.Request) *command.Response {
			switch {
			case request.Command == nil:
				return &command.Response{Code: command.CodeSnapshotUnavailable}
			case time.Since(electionStart) < electionDuration:
				return &command.Response{Code: command.CodeNotLeader}
			default:
				return &command.Response{}
			}
		}}
		requestRouter, stop := cluster.startRouter(10 * time.Second)
		defer stop()
		get := command.Query{Kind: command.QueryGet, Key: []byte("key"), Snapshot: &base.Snapshot{Generation: 1, Epoch: 1}}
		for time.Now().Before(electionStart) {
			requestRouter.Submit(&router.Call{Request: command.Request{Query: get, RequireBothSites: true}, Handler: handlerFunc(func(router.Outcome) {})})
			time.Sleep(min(requestRouter.GetMaxTimeout()/readerCount, time.Until(electionStart)))
		}
		failures := make(chan error, 1)
		requestRouter.Submit(&router.Call{
			Request: command.Request{Command: encodeWrite(0)}, Handler: handlerFunc(func(outcome router.Outcome) { failures <- outcome.Err }),
		})
		require.NoError(t, <-failures)
		require.Less(t, time.Since(electionStart), time.Second)
	})
}

func TestRefusedBothSitesReadsDoNotDelayOtherSnapshotRead(t *testing.T) {
	const readerCount = 64
	synctest.Test(t, func(t *testing.T) {
		readStart := time.Now().Add(20 * time.Second)
		cluster := &testCluster{answer: func(request *command.Request) *command.Response {
			if request.RequireBothSites || time.Since(readStart) < time.Second {
				return &command.Response{Code: command.CodeSnapshotUnavailable}
			}
			return &command.Response{}
		}}
		requestRouter, stop := cluster.startRouter(10 * time.Second)
		defer stop()
		get := command.Query{Kind: command.QueryGet, Key: []byte("key"), Snapshot: &base.Snapshot{Generation: 1, Epoch: 1}}
		for time.Now().Before(readStart) {
			requestRouter.Submit(&router.Call{Request: command.Request{Query: get, RequireBothSites: true}, Handler: handlerFunc(func(router.Outcome) {})})
			time.Sleep(min(requestRouter.GetMaxTimeout()/readerCount, time.Until(readStart)))
		}
		failures := make(chan error, 1)
		requestRouter.Submit(&router.Call{
			Request: command.Request{Query: get}, Handler: handlerFunc(func(outcome router.Outcome) { failures <- outcome.Err }),
		})
		require.NoError(t, <-failures)
		require.Less(t, time.Since(readStart), 3*time.Second)
	})
}

// A write can get a shared probe by chance, so the test takes the longest of several.
func TestRefusedSnapshotReadsLeaveProbesForWrites(t *testing.T) {
	const shardCount, maxWriteCount, electionDuration = 256, 20, 100 * time.Millisecond
	var longestDuration time.Duration
	for writeCount := 0; writeCount < maxWriteCount && longestDuration < time.Second; writeCount++ {
		synctest.Test(t, func(t *testing.T) {
			electionStart := time.Now().Add(3 * time.Second)
			cluster := &testCluster{shardCount: shardCount, answer: func(request *command.Request) *command.Response {
				switch {
				case request.Command == nil:
					return &command.Response{Code: command.CodeSnapshotUnavailable}
				case time.Since(electionStart) < electionDuration:
					return &command.Response{Code: command.CodeNotLeader}
				default:
					return &command.Response{}
				}
			}}
			requestRouter, stop := cluster.startRouter(10 * time.Second)
			defer stop()
			get := command.Query{Kind: command.QueryGet, Key: []byte("key"), Snapshot: &base.Snapshot{Generation: 1, Epoch: 1}}
			for index := range shardCount {
				get.Key = fmt.Appendf(nil, "key%d", index)
				shard := topology.ComputeShard(get.Key, shardCount)
				requestRouter.Submit(&router.Call{
					Request: command.Request{Shard: shard, Query: get, RequireBothSites: true}, Handler: handlerFunc(func(router.Outcome) {}),
				})
			}
			time.Sleep(time.Until(electionStart))
			failures := make(chan error, 1)
			requestRouter.Submit(&router.Call{
				Request: command.Request{Shard: topology.ComputeShard([]byte("key"), shardCount), Command: encodeWrite(0)},
				Handler: handlerFunc(func(outcome router.Outcome) { failures <- outcome.Err }),
			})
			require.NoError(t, <-failures)
			require.GreaterOrEqual(t, time.Since(electionStart), electionDuration)
			longestDuration = max(longestDuration, time.Since(electionStart))
		})
	}
	require.Less(t, longestDuration, time.Second)
}
