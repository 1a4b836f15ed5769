package streamdriver

import (
	"context"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/stream"
)

const (
	// reportTimeout bounds one attempt to deliver a state report.
	reportTimeout    = 5 * time.Second
	minReportBackoff = 250 * time.Millisecond
	maxReportBackoff = 10 * time.Second
	// reportFlushTimeout is how long Router.Close waits for first attempts, so that a short-lived client reports too.
	reportFlushTimeout = 500 * time.Millisecond
)

// stateReporter implements router.StateReporter. Each attempt has a connection of its own, so a report
// neither waits behind requests nor keeps a connection to the secondary site open.
type stateReporter struct {
	dial       DialFunc
	goroutines sync.WaitGroup
	// firstAttempts counts the deliveries whose first attempt has not ended.
	firstAttempts sync.WaitGroup

	mutex sync.Mutex
	// deliveries has the unconfirmed reports.
	deliveries map[*reportDelivery]struct{}
}

// reportDelivery repeats one report to one node until the node confirms it.
type reportDelivery struct {
	report command.StateReport
	node   base.NodeID
	cancel context.CancelFunc
	// retryNow ends the current backoff, and gives the current addresses of the node.
	retryNow chan topology.Node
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
	for _, target := range targets {
		s.startDelivery(report, target)
	}
}

// startDelivery requires that the caller holds mutex.
func (s *stateReporter) startDelivery(report command.StateReport, target topology.Node) {
	ctx, cancel := context.WithCancel(context.Background())
	delivery := &reportDelivery{report: report, node: target.ID, cancel: cancel, retryNow: make(chan topology.Node, 1)}
	s.deliveries[delivery] = struct{}{}
	s.firstAttempts.Add(1)
	s.goroutines.Go(func() {
		defer cancel()
		s.runDelivery(ctx, delivery, target)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.deliveries, delivery)
	})
}

func (s *stateReporter) runDelivery(ctx context.Context, delivery *reportDelivery, target topology.Node) {
	err := s.sendReport(ctx, delivery.report, target)
	s.firstAttempts.Done()
	for backoff := minReportBackoff; err != nil; backoff = min(2*backoff, maxReportBackoff) {
		select {
		case <-ctx.Done():
			return
		case target = <-delivery.retryNow:
		case <-time.After(backoff):
		}
		err = s.sendReport(ctx, delivery.report, target)
	}
}

func (s *stateReporter) sendReport(ctx context.Context, report command.StateReport, target topology.Node) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	socket, err := s.dial(ctx, target)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return stream.SendStateReport(socket, report)
}

// retryDeliveries presents the unconfirmed reports to a node that has just accepted a connection.
func (s *stateReporter) retryDeliveries(target topology.Node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for delivery := range s.deliveries {
		if delivery.node == target.ID {
			select {
			case delivery.retryNow <- target:
			default:
			}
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
	s.firstAttempts.Wait()
	cancelAll()
	s.goroutines.Wait()
}
