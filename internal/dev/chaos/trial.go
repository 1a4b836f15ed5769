package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/internal/net/rpc"
)

const (
	stepTimeout = 2 * time.Minute
	// settleTime is the load before the first fault and after the recovery.
	settleTime = 2 * time.Second
)

// trial is one run of a scenario. The first step that fails cancels ctx, which skips all later steps
// and checks, so a scenario reads as a script with no error handling.
type trial struct {
	ctx     context.Context
	abort   context.CancelCauseFunc
	options Options
	start   time.Time
	random  *rand.Rand

	cluster   *devcluster.Cluster
	config    *config.Cluster
	endpoints rpc.Endpoints
	monitor   *monitor
	// stoppedNames holds the processes that are expected not to run.
	stoppedNames map[string]bool
	// isPromoted is set once the secondary site has been promoted, and isRejoined once `dr rejoin` has run.
	isPromoted, isRejoined bool
	// cleanups run in reverse order.
	cleanups []func() error
	loads    []*load

	mutex  sync.Mutex // Guards result.Events and options.Progress.
	result *Result
}

// load is a workload.Run with its results.
type load struct {
	Load
	pool            *workload.Pool // nil once the load has stopped.
	run             *workload.Run
	recorded        *history.History
	possiblyMissing []base.StateID
}

func (t *trial) getSeconds() float64 { return time.Since(t.start).Round(time.Millisecond).Seconds() }

func (t *trial) logEvent(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	event := Event{t.getSeconds(), fmt.Sprintf(format, arguments...)}
	t.result.Events = append(t.result.Events, event)
	fmt.Fprintf(t.options.Progress, "%7.2f  == %s\n", event.Seconds, event.Text)
}

// printProgress prints a line that is not an Event.
func (t *trial) printProgress(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fmt.Fprintf(t.options.Progress, "%7.2f  %s\n", t.getSeconds(), fmt.Sprintf(format, arguments...))
}

// forkRandom returns a generator for draws whose number varies between runs, so that they do not shift the schedule.
func (t *trial) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(t.random.Uint64(), 0)) }

// runStep logs description and runs action, unless the trial has ended. It returns the duration.
func (t *trial) runStep(description string, action func(context.Context) error) time.Duration {
	return t.runLongStep(description, stepTimeout, action)
}

func (t *trial) runLongStep(description string, timeout time.Duration, action func(context.Context) error) time.Duration {
	start := time.Now()
	if t.ctx.Err() == nil {
		t.logEvent("%s", description)
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		defer cancel()
		if err := action(ctx); err != nil {
			t.abort(fmt.Errorf("%s: %w", description, err))
		}
	}
	return time.Since(start)
}

func (t *trial) sleepFor(duration time.Duration) {
	select {
	case <-t.ctx.Done():
	case <-time.After(duration):
	}
}

func (t *trial) addCheck(isTarget bool, name string, passed bool, format string, arguments ...any) {
	t.result.Checks = append(t.result.Checks, Check{name, isTarget, passed, fmt.Sprintf(format, arguments...)})
}

// checkRequirement records a property that must hold on any machine.
func (t *trial) checkRequirement(name string, passed bool, format string, arguments ...any) {
	if t.ctx.Err() == nil {
		t.addCheck(false, name, passed, format, arguments...)
	}
}

// checkTarget records a figure, and the target that it is at most limit.
func (t *trial) checkTarget(figure string, value, limit float64) {
	if t.recordFigure(figure, value); t.ctx.Err() == nil {
		t.addCheck(true, fmt.Sprintf("%s is at most %g", figure, limit), value <= limit, "%g", t.result.Figures[figure])
	}
}

func (t *trial) recordFigure(figure string, value float64) {
	if t.ctx.Err() == nil {
		t.result.Figures[figure] = math.Round(value*1000) / 1000
	}
}

func (t *trial) startCluster() {
	startup := t.runStep("start the cluster", func(ctx context.Context) (err error) {
		if t.cluster, err = devcluster.Start(ctx, t.options.Cluster); err != nil {
			return err
		}
		if t.config, err = t.cluster.LoadConfig(); err != nil {
			return err
		}
		if t.endpoints, err = t.cluster.LoadEndpoints(); err != nil {
			return err
		}
		t.result.NodeCount, t.result.ShardCount = len(t.endpoints.Addresses), t.config.ShardCount
		t.monitor = startMonitor(t)
		return nil
	})
	t.recordFigure("startup_seconds", startup.Seconds())
}

// startLoad starts the configured load, and returns once it has settled.
func (t *trial) startLoad() {
	t.waitForRecovery()
	t.startCustomLoad(t.options.ConnectionCount, workload.Options{Spec: t.options.Spec, Rate: t.options.Rate})
	t.sleepFor(settleTime)
}

func (t *trial) startCustomLoad(connectionCount int, options workload.Options) *load {
	next := &load{Load: Load{Report: &workload.Report{}}, recorded: &history.History{}}
	t.loads = append(t.loads, next)
	options.Seed, options.Concurrency = t.options.Seed, cmp.Or(options.Concurrency, workload.DefaultConcurrency)
	if options.OnInterval == nil {
		options.OnInterval = func(interval workload.Interval) { t.printProgress("%s", interval) }
	}
	t.runStep(fmt.Sprintf("start load with rate=%d", options.Rate), func(ctx context.Context) error {
		pool, err := workload.Connect(ctx, t.endpoints, connectionCount)
		if err != nil {
			return err
		}
		if next.run, err = workload.Start(t.ctx, pool.Clients, options); err != nil {
			pool.Close()
			return err
		}
		next.pool, next.StartSeconds = pool, t.getSeconds()
		return nil
	})
	return next
}

// getLoadTime returns the current time on the clock of the latest load's history.
func (t *trial) getLoadTime() time.Duration {
	if run := t.loads[len(t.loads)-1].run; run != nil {
		return run.GetElapsed()
	}
	return 0
}

// waitForLoad waits for the end of the latest load, which has a limit.
func (t *trial) waitForLoad() *load {
	if latest := t.loads[len(t.loads)-1]; latest.run != nil {
		latest.run.Wait()
	}
	return t.stopLoad()
}

// stopLoad stops the latest load.
func (t *trial) stopLoad() *load { return t.closeLoad(t.loads[len(t.loads)-1]) }

// closeLoad stops started, closes its connections and adds it to the result.
func (t *trial) closeLoad(started *load) *load {
	if started.pool != nil {
		started.Report, started.recorded = started.run.Stop()
		started.pool.Close()
		started.pool = nil
		t.result.Loads = append(t.result.Loads, &started.Load)
	}
	return started
}

// finishLoad keeps the load running until the cluster has recovered, and then stops it.
func (t *trial) finishLoad() *load {
	t.recordFigure("recovery_seconds", t.waitForRecovery().Seconds())
	t.sleepFor(settleTime)
	return t.stopLoad()
}

// waitForStatus waits until accept returns true for a status from a controller.
func (t *trial) waitForStatus(description string, accept func(*twinkvv1.Status) bool) time.Duration {
	// Hysteresis delays a recovery by at most five minutes.
	return t.runLongStep("wait for "+description, 5*time.Minute+stepTimeout, func(ctx context.Context) error {
		return t.monitor.waitForStatus(ctx, accept)
	})
}

func (t *trial) waitForMode(mode base.Mode) time.Duration {
	return t.waitForStatus(mode.String(), func(status *twinkvv1.Status) bool { return status.Mode == mode.String() })
}

// waitForRecovery waits for sync, with every running node up and every shard in its intended layout.
func (t *trial) waitForRecovery() time.Duration {
	return t.waitForStatus("full recovery", func(status *twinkvv1.Status) bool {
		isAbsent := func(node *twinkvv1.NodeStatus) bool { return node.Health != "up" && !t.stoppedNames[node.Name] }
		return status.Mode == base.ModeSync.String() && status.ServingShardCount == status.ShardCount &&
			status.LaggingShardCount+status.UnsettledShardCount+status.BlockedShardCount == 0 && !slices.ContainsFunc(status.Nodes, isAbsent)
	})
}

// verifyLoads reads back and checks the history of every load so far.
func (t *trial) verifyLoads(occasion string) {
	t.runLongStep("verify the history "+occasion, time.Hour, func(ctx context.Context) error {
		pool, err := workload.Connect(ctx, t.endpoints, 0)
		if err != nil {
			return err
		}
		defer pool.Close()
		var problems []error
		recordCount := 0
		for _, each := range t.loads {
			each.Verification = workload.Verify(ctx, pool.Clients[0], each.recorded, workload.VerifyOptions{PossiblyMissingStateIDs: each.possiblyMissing})
			problems, recordCount = append(problems, each.GetError()), recordCount+each.RecordCount
		}
		err = errors.Join(problems...)
		t.checkRequirement("P1-P3: state IDs, linearizability and read-back "+occasion, err == nil && recordCount > 0,
			"%d records %s", recordCount, describeError(err))
		return nil
	})
}

// finishTrial runs the checks that every scenario has.
func (t *trial) finishTrial() {
	t.verifyLoads("at the end")
	duration := t.runStep("compare the replicas", func(ctx context.Context) error {
		_, err := t.cluster.RunCommand(ctx, "verify", fmt.Sprint("--allow-single-site=", t.isPromoted && !t.isRejoined))
		t.checkRequirement("the replicas of every shard have the same checksum", err == nil, "%s", describeError(err))
		return nil
	})
	t.recordFigure("verify_seconds", duration.Seconds())
	var longest workload.Milliseconds
	for _, each := range t.loads {
		longest = max(longest, each.MaxRequestTime)
	}
	t.checkTarget("max_request_ms", float64(longest), float64(t.config.Settings.MaxWriteStall.Milliseconds()))
	t.monitor.checkObservations()
}

func (t *trial) releaseResources() (err error) {
	if t.monitor != nil {
		t.monitor.stopPolling()
	}
	if t.cluster == nil {
		return nil
	}
	for _, cleanup := range slices.Backward(t.cleanups) {
		err = errors.Join(err, cleanup())
	}
	err = errors.Join(err, t.cluster.Stop())
	if !t.options.KeepData {
		err = errors.Join(err, t.cluster.DeleteData())
	}
	return err
}
