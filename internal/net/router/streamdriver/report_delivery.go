package streamdriver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/keylimit"
	"github.com/puvela/twinkv/internal/net/stream"
)

const (
	// reportTimeout bounds one attempt to deliver a state report.
	reportTimeout = 5 * time.Second
	// reportHedgeDelay is added to the backoff while the latest attempt is unanswered. It is long because the likely cause
	// is the other clients' reports. A closing client has only reportFlushTimeout, and uses flushHedgeDelay.
	reportHedgeDelay = 3 * time.Second
	flushHedgeDelay  = 100 * time.Millisecond
	// The backoff doubles with each attempt: up to maxFirstPassBackoff while a node is untried, then from there to maxReportBackoff.
	minReportBackoff    = 10 * time.Millisecond
	maxFirstPassBackoff = time.Second
	maxReportBackoff    = 10 * time.Second
	// redundantReportInterval separates the attempts after a node has answered that another client was first.
	redundantReportInterval = 30 * time.Second
)

// reportSlots lets the clients of this process send one state report at a time to each node, because thousands of
// concurrent handshakes would delay their requests by seconds. They cannot share one report: a node confirms but discards
// that of a client without the write role.
var reportSlots = keylimit.New[reportTarget](1)

type reportTarget struct {
	clusterID base.ClusterID
	nodeID    base.NodeID
}

// reportDelivery sends one report to each node of the secondary site, until all have confirmed it.
//
// All clients learn of a state ID at the same instant, so they divide the work. Each visits the nodes in ring order from
// a random one. The first client to inform a node continues with the next node at once; any other continues only every
// redundantReportInterval, in case the first has died. A mode switch therefore opens about one connection for each
// client plus one for each node, instead of their product.
type reportDelivery struct {
	report command.StateReport
	dial   DialFunc
	cancel context.CancelFunc
	// reachableNodes receives a node that has just accepted a connection, with its current addresses.
	reachableNodes chan topology.Node
	// closing is closed when the Driver starts to close.
	closing <-chan struct{}
	// markFlushed is called once every node has been tried, or another client is known to be delivering the report.
	markFlushed func()

	// The remaining fields belong to deliverReport.
	// queue has the unconfirmed nodes that have no running attempt. Its first untriedCount nodes have had none.
	queue                      []topology.Node
	untriedCount, runningCount int
	backoff, hedgeDelay        time.Duration
	// isRedundant is set if the latest confirmation said that the node had the report already.
	isRedundant bool
}

type reportResult struct {
	target      topology.Node
	isDuplicate bool
	err         error
}

// deliverReport returns once no attempt is running, and all targets have confirmed the report or ctx has ended.
func (d *reportDelivery) deliverReport(ctx context.Context, targets []topology.Node) {
	first := rand.N(len(targets))
	d.queue, d.untriedCount = slices.Concat(targets[first:], targets[:first]), len(targets)
	results := make(chan reportResult, len(targets))
	d.hedgeDelay = reportHedgeDelay
	d.startAttempt(ctx, 0, results)
	timer := time.NewTimer(d.drawDelay())
	for len(d.queue)+d.runningCount > 0 {
		select {
		case <-ctx.Done():
			for range d.runningCount {
				<-results
			}
			return
		case <-d.closing:
			d.closing, d.hedgeDelay = nil, flushHedgeDelay
		case result := <-results:
			d.recordResult(result)
		case <-timer.C:
			if len(d.queue) > 0 {
				d.startAttempt(ctx, 0, results)
			}
		case target := <-d.reachableNodes:
			index := slices.IndexFunc(d.queue, func(node topology.Node) bool { return node.ID == target.ID })
			if index < 0 {
				continue
			}
			d.queue[index] = target
			if d.isRedundant || d.runningCount > 0 && d.backoff < maxFirstPassBackoff {
				continue
			}
			d.backoff = 0
			d.startAttempt(ctx, index, results)
		}
		if len(d.queue) > 0 && d.backoff == 0 && !d.isRedundant {
			d.startAttempt(ctx, 0, results)
		}
		if len(d.queue) > 0 {
			timer.Reset(d.drawDelay())
		}
	}
}

// drawDelay returns the time until the next attempt.
func (d *reportDelivery) drawDelay() time.Duration {
	delay := d.backoff
	if d.isRedundant {
		delay = redundantReportInterval
	} else if d.runningCount > 0 {
		delay += d.hedgeDelay
	}
	return delay - rand.N(delay/2+1)
}

func (d *reportDelivery) startAttempt(ctx context.Context, queueIndex int, results chan<- reportResult) {
	target := d.queue[queueIndex]
	d.queue = slices.Delete(d.queue, queueIndex, queueIndex+1)
	if queueIndex < d.untriedCount {
		d.untriedCount--
	}
	d.runningCount++
	if d.untriedCount > 0 {
		d.backoff = min(max(2*d.backoff, minReportBackoff), maxFirstPassBackoff)
	} else {
		d.backoff = min(max(2*d.backoff, maxFirstPassBackoff), maxReportBackoff)
	}
	go func() {
		result := reportResult{target: target}
		result.err = reportSlots.RunInSlot(ctx, reportTarget{d.report.ClusterID, target.ID}, func() (err error) {
			result.isDuplicate, err = d.sendReport(ctx, target)
			return err
		})
		results <- result
	}()
}

func (d *reportDelivery) recordResult(result reportResult) {
	d.runningCount--
	if result.err != nil {
		d.queue = append(d.queue, result.target)
	} else {
		d.backoff, d.isRedundant = 0, result.isDuplicate
	}
	if d.runningCount == 0 && (d.isRedundant || d.untriedCount == 0) {
		d.markFlushed()
	}
}

func (d *reportDelivery) sendReport(ctx context.Context, target topology.Node) (isDuplicate bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	socket, err := d.dial(ctx, target)
	if err != nil {
		return false, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return stream.SendStateReport(socket, d.report)
}
