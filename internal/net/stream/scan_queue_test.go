package stream

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestExcessScansAreRefusedInsteadOfTimingOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanDuration, timeout, arrivalInterval = 300 * time.Millisecond, 9 * time.Second, 10 * time.Millisecond
		const arrivalCount = 6000
		queue := newScanQueue()
		var scans sync.WaitGroup
		var counts [command.CodeCount]atomic.Int64
		mergeShards := func(ctx context.Context) *command.Response {
			if time.Sleep(scanDuration); ctx.Err() != nil {
				return &command.Response{Code: command.CodeTimeout}
			}
			return &command.Response{}
		}
		for tag := range uint64(arrivalCount) {
			scans.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if id := (scanID{tag: tag}); queue.admitScan(id, timeout, cancel) {
					counts[queue.runScan(ctx, id, mergeShards).Code].Add(1)
				}
			})
			time.Sleep(arrivalInterval)
		}
		scans.Wait()
		require.Zero(t, counts[command.CodeTimeout].Load())
		require.GreaterOrEqual(t, counts[command.CodeOK].Load(), int64(arrivalCount*arrivalInterval*maxRunningScanCount/scanDuration))
	})
}

func TestCanceledScanEndsWithoutItsShards(t *testing.T) {
	checkScanCancellation(t, 1)
	checkScanCancellation(t, 1|releaseTagBit) // A client of cluster version 4 sends this.
}

func checkScanCancellation(t *testing.T, scanTag uint64) {
	f := newFixture(t)
	connection, reader := f.connect(testClusterID)
	query := command.Query{Kind: command.QueryScan, Limit: 1, Scope: &command.ScanScope{Shards: []base.ShardID{0}}}
	f.send(connection, appendClientRequest(nil, &command.Request{Tag: 1 | optionTagBits, Query: query}))
	<-f.requests
	f.send(connection, appendClientRequest(nil, &command.Request{Tag: 2, Query: command.MakeScanCancellation(scanTag)}))
	codesByTag := map[uint64]command.Code{}
	for range 2 {
		tag, response := f.receive(reader)
		codesByTag[tag] = response.Code
	}
	require.Equal(t, map[uint64]command.Code{1 | optionTagBits&^releaseTagBit: command.CodeTimeout, 2: command.CodeOK}, codesByTag)
}
