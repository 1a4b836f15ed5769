package streamdriver

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestJitterSpreadsReportsAndSkipsReplacedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		driver := New(func(ctx context.Context, _ topology.Node) (net.Conn, error) {
			dialCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		defer driver.WaitForConnections()
		driver.SetReportJitter(func(topology.Node) time.Duration { return time.Hour })
		targets := make([]topology.Node, 1000)
		driver.ReportState(command.StateReport{Generation: 1, StateID: 2}, targets)
		driver.ReportState(command.StateReport{Generation: 1, StateID: 3}, targets)
		time.Sleep(maxReportJitter / 2)
		require.InDelta(t, len(targets)/2, dialCount.Load(), 200)
		time.Sleep(maxReportJitter/2 + time.Millisecond)
		require.EqualValues(t, len(targets), dialCount.Load())
	})
}
