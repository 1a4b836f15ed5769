// Package recorder sends a mixed workload to a running cluster through the Go client, gRPC, HTTP and a proxy,
// and records every request and response. It injects no fault and judges nothing.
package recorder

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	statusInterval = 100 * time.Millisecond
	// maxBacklog bounds the unfinished actions to those that start in this time.
	maxBacklog = 15 * time.Second
	// readBackTimeout bounds the retries of one page of the final scan.
	readBackTimeout = 2 * time.Minute
)

// Options configure Record.
type Options struct {
	// ConfigPath names a client file or a cluster file.
	ConfigPath string
	// BinaryPath is the twinkv executable, which runs the proxy.
	BinaryPath string
	// Directory receives the record.
	Directory string
	// Rate is the number of actions that start each second. An action is a request, or a short sequence.
	Rate int
	// GroupCount is the number of {tag} groups. A few of them get most requests.
	GroupCount int
	// FollowsFeed adds two consumers of the change feed, which must be enabled.
	FollowsFeed bool
	// Restrictions may change while Record runs. Nil means none.
	Restrictions *Restrictions
	// Transfers may be nil.
	Transfers *Transfers
}

type recorder struct {
	options Options
	writer  *record.Writer
	// prefix starts every key and request ID, so that earlier runs on the same cluster do not interfere.
	prefix string
	// stopped is closed when no further action or retry may start.
	stopped <-chan struct{}

	goClients          []*client.Client
	adminClients       []twinkvv1.AdminClient
	goTransport        *transport
	grpcTransport      *transport
	weightedTransports []*transport
	closers            []func()

	groups     []group
	writeCount atomic.Uint64
	payments   paymentLog
	// lastStatus is the last answer that was not stale.
	lastStatus     atomic.Pointer[twinkvv1.Status]
	highestStateID atomic.Uint64
	// actions also counts the delayed repetitions of writes.
	actions sync.WaitGroup
}

// Record runs the workload until ctx ends, waits for the unfinished requests, and reads every key back.
func Record(ctx context.Context, options Options) (err error) {
	if options.Rate < 1 || options.GroupCount < 1 {
		return fmt.Errorf("rate=%d and group count=%d must be at least 1", options.Rate, options.GroupCount)
	}
	options.Restrictions = cmp.Or(options.Restrictions, &Restrictions{})
	r := &recorder{options: options, prefix: cryptorand.Text()[:6] + "/", stopped: ctx.Done(), groups: make([]group, options.GroupCount)}
	defer r.closeConnections()
	if err := r.connectTransports(ctx); err != nil {
		return err
	}
	if r.writer, err = record.CreateWriter(options.Directory); err != nil {
		return err
	}
	feeds, err := r.startFeeds()
	if err != nil {
		return err
	}
	options.Transfers.attachRecorder(r)
	var saveError error
	r.actions.Go(func() { saveError = r.publishHighestStateID() })
	r.runPeriodically(statusInterval, r.pollStatus)
	r.runPeriodically(2*time.Second, r.writeAtLimit)
	r.runPeriodically(5*time.Second, r.scanRecentPayments)
	r.runPeriodically(snapshotInterval, r.readSnapshot)
	r.runPeriodically(probeInterval, r.probeExpiry)
	r.runPeriodically(probeInterval, r.probeRecoveryToken)
	r.generateActions()
	r.actions.Wait()
	return errors.Join(saveError, r.readBack(), options.Transfers.readBack(), feeds.finishReads(), r.writer.Close())
}

func (r *recorder) closeConnections() {
	for _, closeConnection := range r.closers {
		closeConnection()
	}
}

// generateActions starts actions at the configured rate, however slow the responses are, up to maxBacklog.
func (r *recorder) generateActions() {
	slots := make(chan struct{}, r.options.Rate*int(maxBacklog/time.Second))
	start := time.Now()
	for count := 0; r.sleepFor(2 * time.Millisecond); {
		for ; count < int(time.Since(start).Seconds()*float64(r.options.Rate)); count++ {
			select {
			case slots <- struct{}{}:
				r.actions.Go(func() {
					r.runAction()
					<-slots
				})
			default:
			}
		}
	}
}

// sleepFor returns false if the recorder stops first.
func (r *recorder) sleepFor(duration time.Duration) bool {
	select {
	case <-r.stopped:
		return false
	case <-time.After(duration):
		return true
	}
}

func (r *recorder) runPeriodically(interval time.Duration, action func()) {
	r.actions.Go(func() {
		for r.sleepFor(interval) {
			r.actions.Go(action)
		}
	})
}

func (r *recorder) pollStatus() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	start := record.GetTime()
	status, err := r.adminClients[rand.IntN(len(r.adminClients))].GetStatus(ctx, &twinkvv1.GetStatusRequest{})
	if err != nil {
		return
	}
	if !status.Stale {
		r.lastStatus.Store(status)
	}
	r.writer.AppendLine(record.Line{Status: &record.Status{
		Interval: record.Interval{Start: start, End: record.GetTime()}, Mode: status.Mode, StateID: status.StateId, Generation: status.Generation,
		PrimarySite: status.PrimarySite, Stale: status.Stale, MaxWriteStallMs: status.GetSettings().GetMaxWriteStallMs(),
		Severity: status.Severity, LinkState: status.GetLink().GetState(), Verdict: status.GetPromotion().GetVerdict(),
		SingleSiteWriteCount: cmp.Or(status.SingleSiteWriteCount, status.UnreplicatedWriteCount), ShardCount: int(status.ShardCount),
		UnavailableShardCount: int(status.UnavailableShardCount), UnprotectedShardCount: int(status.UnprotectedShardCount),
		ThirdVoterShardCount: int(status.ThirdVoterShardCount),
	}})
}

func (r *recorder) raiseHighestStateID(stateID uint64) {
	for known := r.highestStateID.Load(); known < stateID && !r.highestStateID.CompareAndSwap(known, stateID); {
		known = r.highestStateID.Load()
	}
}

// publishHighestStateID keeps the evidence for "dr fence --highest-acked-state-id" current.
func (r *recorder) publishHighestStateID() error {
	for published := uint64(0); r.sleepFor(20 * time.Millisecond); {
		for _, goClient := range r.goClients {
			r.raiseHighestStateID(goClient.GetHighestStateID())
		}
		if stateID := r.highestStateID.Load(); stateID > published {
			if err := record.SaveHighestStateID(r.options.Directory, stateID); err != nil {
				return err
			}
			published = stateID
		}
	}
	return nil
}

// readBack scans every key of this run.
func (r *recorder) readBack() error {
	read := &record.Read{Key: r.prefix, IsReadBack: true, IsUnordered: true}
	read.Transport, read.Start = record.TransportGo, record.GetTime()
	err := scanPages(context.Background(), goStore{r.goClients[0]}, read, client.MaxScanLimit, readBackTimeout)
	if err != nil {
		return fmt.Errorf("read back prefix=%q: %w", r.prefix, err)
	}
	read.End = record.GetTime()
	r.writer.AppendLine(record.Line{Read: read})
	return nil
}
