package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/verify"
)

const (
	// bulkWriteRate is the rate at which the backlog and the existing data are written.
	bulkWriteRate = 30_000
	// existingValueSize is larger than a payment record, so that the existing data loads quickly.
	existingValueSize = 4000
	// keySize is the size of the key of a payment record.
	keySize      = 34
	pollInterval = 50 * time.Millisecond
)

type runner struct {
	*options
	devCluster   *devcluster.Cluster
	pool         *workload.Pool
	connection   *grpc.ClientConn
	endpoints    rpc.Endpoints
	admin        twinkvv1.AdminClient
	existingSize int64
}

func newRunner(ctx context.Context, cluster *devcluster.Cluster, chosen *options) (*runner, error) {
	configuration, err := cluster.LoadConfig()
	if err != nil {
		return nil, err
	}
	r := &runner{options: chosen, devCluster: cluster}
	if r.endpoints, err = cluster.LoadEndpoints(); err != nil {
		return nil, err
	}
	// The scenarios never stop this node.
	if r.connection, err = r.endpoints.Dial(configuration.FindNode(devcluster.SiteEast + "-2").Addresses.GRPC); err != nil {
		return nil, err
	}
	r.admin = twinkvv1.NewAdminClient(r.connection)
	r.pool, err = workload.Connect(ctx, r.endpoints, 0)
	return r, err
}

func (r *runner) close() {
	r.pool.Close()
	_ = r.connection.Close()
}

// setLink changes both the emulated link and the capacity that the cluster budgets from.
func (r *runner) setLink(ctx context.Context, megabits int) error {
	_, err := r.admin.UpdateSettings(ctx, &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBitsPerSecond: int64(megabits) * megabyte}})
	return errors.Join(err, r.devCluster.SetLinkBandwidth(ctx, float64(cmp.Or(r.wireMegabits, megabits))))
}

func loadSpec(name string) *workload.Spec {
	spec, err := workload.LoadSpec(name)
	if err != nil {
		log.Fatal(err)
	}
	return spec
}

func makeHotShardSpec() *workload.Spec {
	spec := loadSpec("unique-records")
	spec.Operations = []workload.Operation{{Kind: workload.KindPut, Keys: workload.KeysHot, Weight: 1}}
	return spec
}

// startLoad starts open-loop writes that last until Stop, or for duration if that is not zero.
func (r *runner) startLoad(ctx context.Context, spec *workload.Spec, rate int, duration time.Duration) *workload.Run {
	return r.startRun(ctx, workload.Options{Spec: spec, Rate: rate, Duration: duration})
}

func (r *runner) startRun(ctx context.Context, load workload.Options) *workload.Run {
	load.SkipHistory = true
	run, err := workload.Start(ctx, r.pool.Clients, load)
	if err != nil {
		log.Fatal(err)
	}
	return run
}

// writeOperations runs size/ValueSize operations of spec, and returns the size of that many records.
func (r *runner) writeOperations(ctx context.Context, spec *workload.Spec, size int) int64 {
	rate := bulkWriteRate * 1000 / max(spec.ValueSize/2, 1000)
	duration := time.Duration(float64(size/spec.ValueSize) / float64(rate) * float64(time.Second))
	report, _ := r.startLoad(ctx, spec, rate, max(duration, time.Millisecond)).Wait()
	log.Printf("wrote %d values in %.1f s, with %d errors", report.WriteCount, report.DurationSeconds, report.ErrorCount)
	return int64(report.WriteCount * (keySize + spec.ValueSize))
}

func (r *runner) writeExistingData(ctx context.Context) error {
	if r.existingMegabytes == 0 {
		return nil
	}
	spec := loadSpec("unique-records")
	spec.ValueSize = existingValueSize
	err := r.setLink(ctx, referenceLinkMegabits)
	// An overloaded cluster refuses some of the writes.
	for size := int64(r.existingMegabytes) * megabyte; err == nil && r.existingSize < size; err = ctx.Err() {
		r.existingSize += r.writeOperations(ctx, spec, int(size-r.existingSize))
	}
	return err
}

func (r *runner) waitUntilSettled(ctx context.Context) error {
	_, err := r.devCluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
		return status.Mode == "sync" && status.UnsettledShardCount == 0 && status.CatchUp.GetReplicaCount() == 0
	})
	return err
}

func (r *runner) runScenario(ctx context.Context, name string) (*result, error) {
	chosen, megabits := scenarios[name], referenceLinkMegabits/r.scale
	measured := &result{Scenario: name, Workload: r.workload, NodeCount: r.cluster.NodeCount, Scale: r.scale, ExistingBytes: r.existingSize}
	if err := errors.Join(r.waitUntilSettled(ctx), r.setLink(ctx, megabits)); err != nil {
		return nil, err
	}
	foreground := &foreground{runner: r, rate: cmp.Or(r.writeRate, referenceWriteRate/r.scale), hotShardPercent: chosen.hotShardPercent, isIdle: chosen.isIdle}
	foreground.startPhase(ctx)
	var err error
	if measured.Steady, err = foreground.measureSteadyPhase(ctx); err != nil {
		return nil, err
	}
	if err := r.runOutage(ctx, &chosen, measured); err != nil {
		return nil, err
	}
	if chosen.outageFactor != 0 {
		megabits = referenceLinkMegabits
	}
	measured.Outage = foreground.startPhase(ctx)
	measured.BacklogBytes += measured.Outage.WrittenBytes
	if err := r.runRecovery(ctx, &chosen, megabits, foreground, measured); err != nil {
		return nil, err
	}
	if measured.After, err = foreground.measureSteadyPhase(ctx); err != nil {
		return nil, err
	}
	status, err := r.admin.GetStatus(ctx, &twinkvv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	start := time.Now()
	report, err := verify.CompareReplicas(ctx, status, verify.Options{Dial: r.endpoints.Dial, ApplyTimeout: 10 * time.Second})
	if err != nil {
		return nil, err
	}
	report.Shards = report.Shards[:min(len(report.Shards), 3)]
	measured.Verify, measured.VerifySeconds = report, time.Since(start).Seconds()
	foreground.stopRuns()
	return measured, nil
}

// resetRecoveryWait ends a maintenance, because each earlier scenario has doubled the wait for sync-recover.
func (r *runner) resetRecoveryWait(ctx context.Context) error {
	_, startErr := r.admin.SetMaintenance(ctx, &twinkvv1.SetMaintenanceRequest{Enabled: true})
	_, endErr := r.admin.SetMaintenance(ctx, &twinkvv1.SetMaintenanceRequest{})
	return errors.Join(startErr, endErr)
}

func (r *runner) runOutage(ctx context.Context, chosen *scenario, measured *result) error {
	if err := errors.Join(r.devCluster.CutLink(ctx, link.Cut{}), waitForAsync(ctx, r.devCluster), r.resetRecoveryWait(ctx)); err != nil || chosen.isIdle {
		return err
	}
	size := r.backlogMegabytes * megabyte
	measured.BacklogBytes = r.writeOperations(ctx, loadSpec(r.workload), size)
	if chosen.hugeShardFactor != 0 {
		measured.BacklogBytes += r.writeOperations(ctx, makeHotShardSpec(), size/r.cluster.ShardCount*chosen.hugeShardFactor)
	}
	for round := 1; round <= chosen.outageFactor; round++ {
		processes, err := r.devCluster.ListProcesses(devcluster.SiteEast)
		if err != nil {
			return err
		}
		var totalSize int64
		for _, process := range processes {
			if process.Role == devcluster.RoleStorage {
				totalSize += process.RSSBytes
			}
		}
		measured.PrimaryRSSMegabytes = append(measured.PrimaryRSSMegabytes, totalSize/int64(r.cluster.NodeCount/2)/megabyte)
		if round < chosen.outageFactor {
			measured.BacklogBytes += r.writeOperations(ctx, loadSpec(r.workload), size)
		}
	}
	return nil
}

// runRecovery heals the link and follows the status until the cluster is in sync.
func (r *runner) runRecovery(ctx context.Context, chosen *scenario, megabits int, load *foreground, measured *result) error {
	before, err := r.devCluster.GetLinkStatus(ctx, 0)
	if err = errors.Join(err, r.devCluster.HealLink(ctx), r.setLink(ctx, megabits)); err != nil {
		return err
	}
	healedAt := time.Now()
	disturbContext, stopDisturbing := context.WithCancel(ctx)
	defer stopDisturbing()
	disturbed := make(chan error, 1)
	if chosen.disturb == nil {
		disturbed <- nil
	} else {
		go func() { disturbed <- chosen.disturb(disturbContext, r) }()
	}
	var recoveringAt, loggedAt time.Time
	status := &twinkvv1.Status{}
	for status.Mode != "sync" {
		if err = sleepFor(ctx, pollInterval); err == nil {
			status, err = r.admin.GetStatus(ctx, &twinkvv1.GetStatusRequest{})
		}
		if err != nil {
			return err
		}
		if status.Mode != "async" && recoveringAt.IsZero() {
			recoveringAt = time.Now()
			load.startPhase(ctx)
		}
		measured.ArchiveBytes = cmp.Or(measured.ArchiveBytes, int64(status.CatchUp.GetArchiveBytes()))
		if status.CatchUp.GetOutpaced() && measured.OutpacedAfterSeconds == 0 {
			measured.OutpacedAfterSeconds = time.Since(healedAt).Seconds()
		}
		if time.Since(loggedAt) >= time.Second {
			loggedAt = time.Now()
			logStatus(status)
		}
	}
	measured.SecondsToSync, measured.SyncRecoverSeconds = time.Since(healedAt).Seconds(), time.Since(recoveringAt).Seconds()
	stopDisturbing()
	if err := errors.Join(<-disturbed, sleepFor(ctx, time.Second)); err != nil {
		return fmt.Errorf("the disturbance did not end before the return to sync: %w", err)
	}
	measured.Recovery = load.startPhase(ctx)
	after, err := r.devCluster.GetLinkStatus(ctx, int(time.Since(healedAt).Seconds())+1)
	if err == nil {
		budget := int64(megabits) * megabyte / 8 * int64(status.Settings.LinkBudgetPercent) / 100
		measured.summarizeLink(&before.Directions[0], &after.Directions[0], budget)
	}
	return err
}

func logStatus(status *twinkvv1.Status) {
	catchUp := status.CatchUp
	log.Printf("%s: %d shards lag, %d replicas pull, %.1f MB left at %.2f of %.2f MB/s, finish in %.0f s, p99 %.1f ms",
		status.Mode, status.LaggingShardCount, catchUp.GetReplicaCount(), float64(catchUp.GetRemainingBytes())/megabyte,
		catchUp.GetBytesPerSecond()/megabyte, catchUp.GetBudgetBytesPerSecond()/megabyte, catchUp.GetEstimatedSeconds(), status.WriteP99Ms)
}

// foreground is the load that runs throughout a scenario. Each phase has its own report.
type foreground struct {
	*runner
	rate, hotShardPercent int
	isIdle                bool
	// run is the reference workload, whose latency is reported.
	run *workload.Run
	// hotRun lasts through all phases, so that it writes to one shard.
	hotRun        *workload.Run
	hotWriteCount atomic.Int64
}

// startPhase starts the next phase without a gap, and returns the summary of the previous one.
func (f *foreground) startPhase(ctx context.Context) *phase {
	summary, previous, spec := &phase{}, f.run, loadSpec("reference")
	if f.isIdle {
		return summary
	}
	f.run = f.startLoad(ctx, spec, f.rate, 0)
	if f.hotShardPercent != 0 && f.hotRun == nil {
		f.hotRun = f.startRun(ctx, workload.Options{
			Spec: makeHotShardSpec(), Rate: f.rate * f.hotShardPercent / 100,
			OnInterval: func(second workload.Interval) { f.hotWriteCount.Add(int64(second.WriteCount)) },
		})
	}
	if previous == nil {
		return summary
	}
	report, _ := previous.Stop()
	summary.WrittenBytes = (int64(report.WriteCount) + f.hotWriteCount.Swap(0)) * int64(keySize+spec.ValueSize)
	summary.P50, summary.P99, summary.MaxStall, summary.ErrorCount = report.WriteP50, report.WriteP99, report.MaxStall, report.ErrorCount
	for _, second := range report.Timeline {
		summary.P99BySecond = append(summary.P99BySecond, second.WriteP99)
	}
	if len(report.Timeline) > 1 {
		slowest := slices.MinFunc(report.Timeline[:len(report.Timeline)-1], func(a, b workload.Interval) int { return a.WriteCount - b.WriteCount })
		summary.MinRateFraction = float64(slowest.WriteCount) / float64(f.rate)
	}
	return summary
}

// measureSteadyPhase lets the current phase run for steadyDuration, and then starts the next.
func (f *foreground) measureSteadyPhase(ctx context.Context) (*phase, error) {
	for second := 0; !f.isIdle && second < int(f.steadyDuration.Seconds()); second++ {
		status, err := f.admin.GetStatus(ctx, &twinkvv1.GetStatusRequest{})
		if err = errors.Join(err, sleepFor(ctx, time.Second)); err != nil {
			return nil, err
		}
		logStatus(status)
	}
	return f.startPhase(ctx), nil
}

func (f *foreground) stopRuns() {
	for _, run := range []*workload.Run{f.run, f.hotRun} {
		if run != nil {
			run.Stop()
		}
	}
}
