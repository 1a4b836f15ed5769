package streamdriver

import (
	"context"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
)

// reportFlushTimeout is how long Router.Close waits for first attempts, so that a short-lived client reports too.
const reportFlushTimeout = 500 * time.Millisecond

// stateReporter implements router.StateReporter. Each attempt has a connection of its own, so a report
// neither waits behind requests nor keeps a connection to the secondary site open.
type stateReporter struct {
	dial       DialFunc
	goroutines sync.WaitGroup
	// unflushed counts the deliveries that have not called markFlushed.
	unflushed sync.WaitGroup
	// startClosing ends closing.
	closing      context.Context
	startClosing context.CancelFunc

	mutex sync.Mutex
	// deliveries has the unconfirmed reports.
	deliveries map[*reportDelivery]struct{}
}

var _ router.StateReporter = (*Driver)(nil)

// ReportState implements router.StateReporter.
func (s *stateReporter) ReportState(report command.StateReport, targets []topology.Node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A report of an earlier generation stays: it may disprove the verdict of the promotion that ended it.
	for delivery := range s.deliveries {
		if delivery.report.Generation == report.Generation && delivery.report.StateID < report.StateID {
			delivery.cancel()
		}
	}
	if len(targets) > 0 {
		s.startDelivery(report, targets)
	}
}

// startDelivery requires that the caller holds mutex.
func (s *stateReporter) startDelivery(report command.StateReport, targets []topology.Node) {
	ctx, cancel := context.WithCancel(context.Background())
	delivery := &reportDelivery{
		report: report, dial: s.dial, cancel: cancel, closing: s.closing.Done(),
		reachableNodes: make(chan topology.Node, 1), markFlushed: sync.OnceFunc(s.unflushed.Done),
	}
	s.deliveries[delivery] = struct{}{}
	s.unflushed.Add(1)
	s.goroutines.Go(func() {
		defer cancel()
		delivery.deliverReport(ctx, targets)
		delivery.markFlushed()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.deliveries, delivery)
	})
}

// retryDeliveries presents the unconfirmed reports to a node that has just accepted a connection.
func (s *stateReporter) retryDeliveries(target topology.Node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for delivery := range s.deliveries {
		select {
		case delivery.reachableNodes <- target:
		default:
		}
	}
}

// closeDeliveries ends every delivery, after its first attempt or reportFlushTimeout.
func (s *stateReporter) closeDeliveries() {
	cancelAll := func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for delivery := range s.deliveries {
			delivery.cancel()
		}
	}
	defer time.AfterFunc(reportFlushTimeout, cancelAll).Stop()
	s.startClosing()
	s.unflushed.Wait()
	cancelAll()
	s.goroutines.Wait()
}
