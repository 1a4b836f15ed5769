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

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/stream"
)

const (
	siteNodeCount = 30
	dialDuration  = 5 * time.Millisecond
)

// secondarySite has nodes whose IDs are their indexes. Those below silentCount never answer a dial.
type secondarySite struct {
	nodes       []topology.Node
	recorders   []*reportRecorder
	servers     []*stream.Server
	silentCount int
	dialCount   atomic.Int64
}

func startSecondarySite(t *testing.T, silentCount int) *secondarySite {
	site := &secondarySite{silentCount: silentCount}
	for id := range base.NodeID(siteNodeCount) {
		recorder := &reportRecorder{reports: make(chan command.StateReport, 5000)}
		site.nodes, site.recorders = append(site.nodes, topology.Node{ID: id}), append(site.recorders, recorder)
		site.servers = append(site.servers, stream.NewServer(recorder, semaphore.NewWeighted(1<<20)))
		t.Cleanup(site.servers[id].Close)
	}
	return site
}

func (s *secondarySite) dialNode(ctx context.Context, target topology.Node) (net.Conn, error) {
	s.dialCount.Add(1)
	if int(target.ID) < s.silentCount {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(dialDuration)
	clientEnd, serverEnd := net.Pipe()
	s.servers[target.ID].AddConnection(serverEnd)
	return clientEnd, nil
}

func (s *secondarySite) startReport(t *testing.T) *Driver {
	driver := New(s.dialNode)
	t.Cleanup(driver.WaitForConnections)
	driver.ReportState(command.StateReport{Generation: 1, StateID: 2}, s.nodes)
	return driver
}

func (s *secondarySite) requireReports(t *testing.T, minCount int) {
	for _, recorder := range s.recorders[s.silentCount:] {
		require.GreaterOrEqual(t, len(recorder.reports), minCount)
	}
}

func TestClientsDivideTheNodesOfAReport(t *testing.T) {
	for _, clientCount := range []int{1, 2, 10, 5000} {
		synctest.Test(t, func(t *testing.T) {
			site := startSecondarySite(t, 0)
			for range clientCount {
				site.startReport(t)
			}
			time.Sleep(time.Second)
			site.requireReports(t, 1)
			require.LessOrEqual(t, int(site.dialCount.Load()), clientCount+siteNodeCount)
		})
	}
}

func TestProcessDialsEachNodeForOneReportAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := startSecondarySite(t, 0)
		for range 1000 {
			site.startReport(t)
		}
		time.Sleep(dialDuration / 2)
		require.LessOrEqual(t, int(site.dialCount.Load()), siteNodeCount)
	})
}

func TestEveryClientEventuallyReportsToEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount = 3
		site := startSecondarySite(t, 0)
		for range clientCount {
			site.startReport(t)
		}
		time.Sleep(siteNodeCount * redundantReportInterval)
		site.requireReports(t, clientCount)
	})
}

func TestClosingClientReportsPastASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := startSecondarySite(t, 1)
		site.startReport(t).WaitForConnections()
		site.requireReports(t, 1)
	})
}

func TestUnreachableSiteGetsFewDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := startSecondarySite(t, siteNodeCount)
		site.startReport(t)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, site.dialCount.Load())
		time.Sleep(time.Minute)
		require.InDelta(t, 23, site.dialCount.Load(), 8)
	})
}
