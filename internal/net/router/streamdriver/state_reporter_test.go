package streamdriver

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/stream"
)

// reportRecorder is a node that receives only state reports.
type reportRecorder struct {
	stream.Backend
	reports chan command.StateReport
}

func (r *reportRecorder) GetTopology() *topology.Topology { return nil }

func (r *reportRecorder) StoreStateReport(_ context.Context, report command.StateReport) error {
	r.reports <- report
	return nil
}

func TestReturningNodeReceivesHighestReportOfEachGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &reportRecorder{reports: make(chan command.StateReport, 8)}
		server := stream.NewServer(recorder, semaphore.NewWeighted(1<<20))
		defer server.Close()
		var isReachable atomic.Bool
		driver := New(func(context.Context, topology.Node) (net.Conn, error) {
			if !isReachable.Load() {
				return nil, net.ErrClosed
			}
			clientEnd, serverEnd := net.Pipe()
			server.AddConnection(serverEnd)
			return clientEnd, nil
		})
		reports := []command.StateReport{
			{ClusterID: 7, Generation: 1, StateID: 2}, {ClusterID: 7, Generation: 1, StateID: 3}, {ClusterID: 7, Generation: 2, StateID: 8},
		}
		for _, report := range reports {
			driver.ReportState(report, []topology.Node{{ID: 1}})
			time.Sleep(time.Minute)
		}
		isReachable.Store(true)
		time.Sleep(time.Minute)
		driver.WaitForConnections()
		require.Len(t, recorder.reports, 2)
		require.ElementsMatch(t, reports[1:], []command.StateReport{<-recorder.reports, <-recorder.reports})
	})
}

func TestSilentNodeDelaysCloseByFlushTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := New(func(ctx context.Context, _ topology.Node) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		driver.ReportState(command.StateReport{Generation: 1, StateID: 2}, []topology.Node{{ID: 1}})
		driver.WaitForConnections()
		require.Equal(t, reportFlushTimeout, driver.GetTime())
	})
}
