package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/transfers"
)

const (
	// MaxRate is the highest Rate that Options accepts.
	MaxRate = 10_000_000
	// DefaultConcurrency is the number of operations in flight that saturates a large cluster.
	DefaultConcurrency = 8192
	maxPreloadCount    = 10_000_000_000

	// generatorRate is the load that one goroutine generates with ample slack, in operations per second.
	generatorRate = 16_000
	// Beyond baseGeneratorCount goroutines, each further one is for floodGeneratorRate. More would contend for the client,
	// and take the processors from the goroutines that receive its answers.
	baseGeneratorCount = 4
	floodGeneratorRate = 400_000
	// minPacingSleep bounds a generator's wake-ups per second. maxPacingSleep bounds its delay in stopping.
	minPacingSleep = 100 * time.Microsecond
	maxPacingSleep = 20 * time.Millisecond

	// Callbacks queue their results, because a lock around the recorder would delay the answers behind them.
	// The recorder polls the queue, which saves a wake-up per operation. maxFinishedCount holds the backlog of a link cut.
	recordingInterval = 5 * time.Millisecond
	maxFinishedCount  = 1 << 19
)

// Options configure a Run.
type Options struct {
	Spec *Spec
	// Rate is in operations per second. Zero measures the peak, with Concurrency operations in flight.
	Rate        int
	Concurrency int
	// PreloadCount is the number of KeysRecords that Start creates, with Concurrency in flight, before the run begins.
	PreloadCount uint64
	// Duration limits the time in which operations start. Zero means until Stop.
	Duration time.Duration
	// Warmup is the initial part of the run that only the timeline, the error counts and the History cover.
	Warmup time.Duration
	// Timeout limits each operation. Zero means the client's default.
	Timeout time.Duration
	// Seed determines the mix of operations and keys.
	Seed uint64
	// SkipHistory saves the History's 64 bytes per key and operation.
	SkipHistory bool
	// OnInterval, if set, is called with each second of the timeline as it ends.
	OnInterval func(Interval)
}

// Validate reports the first invalid field, by the name of its flag.
func (o *Options) Validate() error {
	switch {
	case o.Rate < 0 || o.Rate > MaxRate:
		return fmt.Errorf("--rate=%d: must be from 0 to %d", o.Rate, MaxRate)
	case o.PreloadCount > maxPreloadCount:
		return fmt.Errorf("--preload=%d: must be at most %d", o.PreloadCount, maxPreloadCount)
	case o.PreloadCount > 0 && o.Spec.TTLMilliseconds != 0:
		return fmt.Errorf("--preload=%d: must be 0 with ttl_ms=%d; use --warmup", o.PreloadCount, o.Spec.TTLMilliseconds)
	case (o.Rate == 0 || o.PreloadCount > 0) && o.Concurrency < 1:
		return fmt.Errorf("--concurrency=%d: must be at least 1", o.Concurrency)
	case o.Duration < 0 || o.Timeout < 0 || o.Warmup < 0:
		return fmt.Errorf("--duration=%s, --timeout=%s and --warmup=%s must not be negative", o.Duration, o.Timeout, o.Warmup)
	case o.Duration > 0 && o.Warmup >= o.Duration:
		return fmt.Errorf("--warmup=%s: must be less than --duration=%s", o.Warmup, o.Duration)
	}
	return o.Spec.Validate()
}

// Run is load in progress.
type Run struct {
	options  Options
	clients  []Client
	space    *keySpace
	recorder *recorder
	start    time.Time
	lanes    []*lane
	cancel   context.CancelFunc
	done     chan struct{}
	report   *Report
	// payments is nil without a KindTransfer.
	payments *paymentState
	// Operation n, from 0 up to but excluding operationLimit, has the write ID firstWriteID + n.
	firstWriteID, operationLimit uint64
}

// Start begins to generate load, divided evenly among the clients. Canceling ctx has the effect of Stop.
func Start(ctx context.Context, clients []Client, options Options) (*Run, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if len(clients) == 0 {
		return nil, errors.New("at least one client is required")
	}
	run := newRun(clients, options)
	if options.Spec.HasTransfers() {
		run.payments = &paymentState{plan: transfers.NewPlan(options.Spec.Transfers, run.space.dataset, options.Seed)}
		if err := run.payments.plan.OpenAccounts(ctx, clients[0]); err != nil {
			return nil, err
		}
	}
	if options.PreloadCount > 0 {
		run.preloadRecords(ctx)
	}
	run.startLoad(ctx)
	return run, nil
}

func newRun(clients []Client, options Options) *Run {
	run := &Run{
		options: options, clients: clients, done: make(chan struct{}),
		firstWriteID: 1, operationLimit: math.MaxUint64,
	}
	run.space = newKeySpace(options.Spec, clients[0].GetShardCount())
	run.recorder = newRecorder(&options, run.space)
	if perShard := options.Spec.OperationsPerShard; perShard > 0 {
		run.operationLimit = uint64(perShard) * uint64(run.space.shardCount)
	}
	return run
}

func (r *Run) startLoad(ctx context.Context) {
	ctx, r.cancel = context.WithCancel(ctx)
	r.lanes, r.start = makeLanes(&r.options), time.Now()
	go r.superviseLoad(ctx)
}

// GetElapsed returns the time since the start of the run, on the clock of its History and timeline.
func (r *Run) GetElapsed() time.Duration { return time.Since(r.start) }

// Stop starts no more operations, and then behaves as Wait.
func (r *Run) Stop() (*Report, *history.History) {
	r.cancel()
	return r.Wait()
}

// Wait returns once the run and all of its operations have ended. The History is nil with SkipHistory.
func (r *Run) Wait() (*Report, *history.History) {
	<-r.done
	return r.report, r.recorder.history
}

func (r *Run) superviseLoad(ctx context.Context) {
	defer close(r.done)
	startCPU := readProcessCPU()
	drained, settlements := make(chan struct{}), make(chan *SettlementSummary)
	go func() {
		r.runGenerators(ctx)
		r.cancel()
		close(drained)
	}()
	go func() { settlements <- r.runSettlements(ctx) }()
	recordingTicks, intervalTicks := time.Tick(recordingInterval), time.Tick(time.Second)
	for {
		select {
		case <-recordingTicks:
			r.recordFinishedRequests()
		case <-intervalTicks:
			r.space.forgetExpiredRecords()
			r.recordFinishedRequests()
			if interval := r.recorder.closeInterval(r.GetElapsed()); r.options.OnInterval != nil {
				r.options.OnInterval(interval)
			}
		case <-drained:
			r.recordFinishedRequests()
			r.report = r.recorder.buildReport(r.start, r.GetElapsed(), readProcessCPU()-startCPU)
			r.report.Settlements = <-settlements
			return
		}
	}
}

func (r *Run) runGenerators(ctx context.Context) {
	var generators sync.WaitGroup
	for index, l := range r.lanes {
		generators.Go(func() {
			defer l.inFlight.Wait()
			g := newGenerator(r.space, rand.New(rand.NewPCG(r.options.Seed, uint64(index))))
			for sequence := uint64(index); sequence < r.operationLimit; sequence += uint64(len(r.lanes)) {
				l.window.admitOperation()
				scheduled, isDue := r.waitUntilDue(ctx, sequence)
				if !isDue {
					return
				}
				r.submitOperation(l, g, sequence, scheduled)
			}
		})
	}
	generators.Wait()
}

// waitUntilDue blocks until an operation may start, and returns false if the run ends first.
func (r *Run) waitUntilDue(ctx context.Context, sequence uint64) (scheduled time.Duration, isDue bool) {
	if r.options.Rate == 0 {
		scheduled = r.GetElapsed()
	} else {
		scheduled = time.Duration(float64(sequence) * float64(time.Second) / float64(r.options.Rate))
	}
	for ctx.Err() == nil && (r.options.Duration == 0 || scheduled < r.options.Duration) {
		remaining := scheduled - r.GetElapsed()
		if remaining <= 0 {
			return scheduled, true
		}
		// An idle Go runtime rounds time.Sleep up to a millisecond, which would count as latency.
		sleep := unix.NsecToTimespec(int64(min(max(remaining, minPacingSleep), maxPacingSleep)))
		_ = unix.Nanosleep(&sleep, nil) // The loop repeats an interrupted sleep.
	}
	return 0, false
}

func readProcessCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
