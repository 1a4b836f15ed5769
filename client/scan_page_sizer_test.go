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

func TestPageSizeDependsOnlyOnCostOfData(t *testing.T) {
	const timeout, itemSize = 9 * time.Second, 250
	for _, test := range []struct {
		fixedDuration, itemDuration time.Duration
		minItemCount                int
	}{
		{50 * time.Millisecond, time.Microsecond, maxMergedLimits.ItemCount},
		{5 * time.Second, time.Microsecond, maxMergedLimits.ItemCount},
		{50 * time.Millisecond, 100 * time.Microsecond, 20_000},
		{50 * time.Millisecond, 2 * time.Millisecond, MaxScanLimit},
	} {
		sizer := makePageSizer(command.PageLimits{ItemCount: MaxScanLimit, Size: command.MaxPageSize}, maxMergedLimits)
		for range 4 {
			items, value := make([]Item, min(sizer.limits.ItemCount, sizer.limits.Size/itemSize)), make([]byte, itemSize)
			for index := range items {
				items[index].Value = value
			}
			duration := test.fixedDuration + time.Duration(len(items))*test.itemDuration
			require.Less(t, duration, timeout*3/4, "%+v", test)
			sizer.observePage(items, duration, timeout)
		}
		require.GreaterOrEqual(t, sizer.limits.ItemCount, test.minItemCount, "%+v", test)
	}
}

// The responses of all nodes may share one narrow path.
func TestFirstReadsOfManyNodesTotalFewPages(t *testing.T) {
	requestRouter, shards := &router.Router{}, make([]base.ShardID, 30)
	requestRouter.SetTopology(&topology.Topology{Generation: 1, Layouts: make([]topology.Layout, len(shards))}, time.Second)
	for index := range shards {
		shards[index] = base.ShardID(index)
	}
	for _, limits := range []command.PageLimits{{ItemCount: MaxScanLimit, Size: command.MaxPageSize}, maxMergedLimits} {
		var total command.PageLimits
		reads := (&orderedScan{client: NewEmbedded(requestRouter)}).planFirstReads(shards, limits)
		for _, read := range reads {
			total.ItemCount, total.Size = total.ItemCount+read.Limit, total.Size+read.MaxSize
		}
		require.Len(t, reads, len(shards))
		require.Less(t, total.ItemCount, 3*limits.ItemCount)
		require.Less(t, total.Size, 3*limits.Size)
	}
}
