package chaos

import (
	"cmp"
	"context"
	"sync"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/dev/workload"
)

const (
	// The reference deployment, which CatchUpOptions.Scale divides.
	referenceLinkMegabits = 10_000
	referenceWriteRate    = 60_000
	// MaxScale leaves a link of 1 Mbit/s.
	MaxScale = referenceLinkMegabits

	megabyte = 1_000_000
	// bulkWriteRate is the rate at which the backlog and the existing data are written.
	bulkWriteRate = 30_000
	// existingValueSize is larger than a payment record, so that the existing data loads quickly.
	existingValueSize = 4000
	// keySize is the size of the key of a payment record.
	keySize = 34
	// catchUpTimeout is long, because the options determine the size of the backlog and the speed of the link.
	catchUpTimeout = 6 * time.Hour
)

// CatchUpOptions size the outage of a catch-up scenario.
type CatchUpOptions struct {
	// Scale divides the link capacity and the write rate of the reference deployment. It is from 1 to MaxScale.
	Scale int
	// WriteRate, unless zero, replaces the scaled rate of the foreground writes.
	WriteRate int
	// WireMegabits, unless zero, is the bandwidth of the emulated link, whatever the capacity that the cluster budgets from.
	WireMegabits uint
	// ExistingMegabytes of values are written before the outage, and BacklogMegabytes of BacklogSpec during it.
	ExistingMegabytes, BacklogMegabytes uint
	BacklogSpec                         *workload.Spec
}

func (o *CatchUpOptions) getLinkMegabits() int { return referenceLinkMegabits / o.Scale }

// catchUpRun measures one link outage and the recovery from it.
type catchUpRun struct {
	trial      *trial
	variant    catchUpVariant
	foreground *foregroundLoad
	result     *CatchUpResult
	// recoveringAt is when status first showed the end of async, and printedAt the time of the last progress line.
	healedAt, recoveringAt, printedAt time.Time
}

func runCatchUp(t *trial, variant catchUpVariant) {
	options := &t.options.CatchUp
	foreground := &foregroundLoad{trial: t, variant: variant, rate: cmp.Or(options.WriteRate, referenceWriteRate/options.Scale)}
	result := &CatchUpResult{Scale: options.Scale}
	t.result.CatchUp = result
	r := &catchUpRun{trial: t, variant: variant, foreground: foreground, result: result}

	result.ExistingBytes = t.writeExistingData()
	t.waitForRecovery()
	t.setLinkCapacity(options.getLinkMegabits())
	foreground.startPhase()
	result.Steady = foreground.measureSteadyPhase()
	heal := cutLink(t)
	t.waitForMode(base.ModeAsync)
	r.writeBacklog()
	result.Outage = foreground.startPhase()
	result.BacklogBytes += result.Outage.WrittenBytes
	r.measureRecovery(heal)
	result.After = foreground.measureSteadyPhase()
	foreground.stopLoads()
	if variant.isIdle { // The common checks need a history.
		t.startLoad()
		t.stopLoad()
	}
	t.waitForRecovery()
	for figure, value := range map[string]float64{
		"backlog_mb": float64(result.BacklogBytes) / megabyte, "bulk_ratio": result.BulkRatio,
		"budget_utilization": result.Utilization, "max_second_fraction": result.MaxSecondFraction,
		"ideal_seconds": result.IdealSeconds, "seconds_to_sync": result.SecondsToSync,
		"steady_p99_ms": float64(result.Steady.P99), "recovery_p99_ms": float64(result.Recovery.P99),
	} {
		t.recordFigure(figure, value)
	}
}

// setLinkCapacity changes both the emulated link and the capacity that the cluster budgets from.
func (t *trial) setLinkCapacity(megabits int) {
	wireMegabits := cmp.Or(float64(t.options.CatchUp.WireMegabits), float64(megabits))
	t.limitLink(wireMegabits)
	t.changeSetting("--link-mbit", megabits)
}

// writeValues runs size/ValueSize operations of spec, and returns the size of the acknowledged records.
func (t *trial) writeValues(spec *workload.Spec, size int) int64 {
	rate := bulkWriteRate * 1000 / max(spec.ValueSize/2, 1000)
	duration := time.Duration(float64(size/max(spec.ValueSize, 1)) / float64(rate) * float64(time.Second))
	t.startCustomLoad(0, workload.Options{Spec: spec, Rate: rate, Duration: max(duration, time.Millisecond)})
	return int64(t.waitForLoad().WriteCount * (keySize + spec.ValueSize))
}

func (t *trial) writeExistingData() (writtenSize int64) {
	spec := t.makeLoadOptions("unique-records", 0).Spec
	spec.ValueSize = existingValueSize
	// An overloaded cluster refuses some of the writes.
	for size := int64(t.options.CatchUp.ExistingMegabytes) * megabyte; writtenSize < size && t.ctx.Err() == nil; {
		writtenSize += t.writeValues(spec, int(size-writtenSize))
	}
	return writtenSize
}

func (r *catchUpRun) writeBacklog() {
	if r.variant.isIdle {
		return
	}
	t := r.trial
	size := int(t.options.CatchUp.BacklogMegabytes) * megabyte
	for range max(r.variant.outageFactor, 1) {
		r.result.BacklogBytes += t.writeValues(t.options.CatchUp.BacklogSpec, size)
		if r.variant.outageFactor != 0 {
			meanSize := int64(t.sumMemory(primarySite)*(1<<20)) / int64(t.result.NodeCount/base.SiteCount)
			r.result.PrimaryRSSMegabytes = append(r.result.PrimaryRSSMegabytes, meanSize/megabyte)
		}
	}
	if shardSize := size/t.config.ShardCount*r.variant.hugeShardFactor + size/100*r.variant.hugeShardPercent; shardSize > 0 {
		r.result.BacklogBytes += t.writeValues(t.makeHotShardSpec(), shardSize)
	}
}

// readLinkCounters returns the traffic to the secondary site, with the last secondCount seconds.
func (t *trial) readLinkCounters(secondCount int) (counters link.DirectionCounters) {
	t.runStep("read the link's counters", func(ctx context.Context) error {
		status, err := t.cluster.GetLinkStatus(ctx, secondCount)
		if err == nil {
			counters = status.Directions[0]
		}
		return err
	})
	return counters
}

// measureRecovery heals the link and follows the status until the cluster is in sync.
func (r *catchUpRun) measureRecovery(heal func()) {
	t, megabits := r.trial, r.trial.options.CatchUp.getLinkMegabits()
	if r.variant.outageFactor != 0 {
		megabits = referenceLinkMegabits
	}
	before := t.readLinkCounters(0)
	heal()
	r.healedAt = time.Now()
	t.setLinkCapacity(megabits)
	recovering, endRecovery := context.WithCancel(t.ctx)
	var disturbance sync.WaitGroup
	if r.variant.disturb != nil {
		disturbance.Go(func() { r.variant.disturb(recovering, t) })
	}
	t.runLongStep("wait for sync", catchUpTimeout, func(ctx context.Context) error {
		return t.monitor.waitForStatus(ctx, func(status *twinkvv1.Status) bool {
			r.observeStatus(status)
			return status.Mode == base.ModeSync.String()
		})
	})
	r.result.SecondsToSync, r.result.SyncRecoverSeconds = time.Since(r.healedAt).Seconds(), time.Since(r.recoveringAt).Seconds()
	endRecovery()
	disturbance.Wait()
	t.sleepFor(time.Second)
	r.result.Recovery = r.foreground.startPhase()
	after := t.readLinkCounters(int(time.Since(r.healedAt).Seconds()) + 1)
	r.result.summarizeLink(&before, &after, int64(megabits)*megabyte/8*int64(t.config.Settings.LinkBudgetPercent)/100)
}

func (r *catchUpRun) observeStatus(status *twinkvv1.Status) {
	if status.Mode != base.ModeAsync.String() && r.recoveringAt.IsZero() {
		r.recoveringAt = time.Now()
		r.foreground.startPhase()
	}
	progress := status.CatchUp
	r.result.ArchiveBytes = cmp.Or(r.result.ArchiveBytes, int64(progress.GetArchiveBytes()))
	if progress.GetOutpaced() && r.result.OutpacedAfterSeconds == 0 {
		r.result.OutpacedAfterSeconds = time.Since(r.healedAt).Seconds()
	}
	if time.Since(r.printedAt) >= time.Second {
		r.printedAt = time.Now()
		r.trial.printProgress("%s: %d shards lag, %d replicas pull, %.1f MB left at %.2f of %.2f MB/s, finish in %.0f s",
			status.Mode, status.LaggingShardCount, progress.GetReplicaCount(), float64(progress.GetRemainingBytes())/megabyte,
			progress.GetBytesPerSecond()/megabyte, progress.GetBudgetBytesPerSecond()/megabyte, progress.GetEstimatedSeconds())
	}
}
