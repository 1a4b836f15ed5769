package chaos

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

const (
	// The existing data is at least minDataRatio times the changes, of which maxLinkRatio times may cross the link.
	minDataRatio = 20
	maxLinkRatio = 1.3
	// The writes that the promotion drops last 1/droppedDivisor of the scenario's duration, and the later ones the rest.
	droppedDivisor = 10
)

// runIncrementalRejoin measures the rejoin of an old primary with intact disks. No load runs meanwhile, so every
// byte on the link belongs to the rejoin.
func runIncrementalRejoin(t *trial) {
	options := t.makeLoadOptions("reference", 0)
	recordSize := float64(keySize + options.Spec.ValueSize)
	expectedSize := float64(t.options.Rate) * t.options.Duration.Seconds() * recordSize
	minMegabytes := uint(minDataRatio*expectedSize/megabyte) + 1
	t.options.CatchUp.ExistingMegabytes = max(t.options.CatchUp.ExistingMegabytes, minMegabytes)
	t.waitForRecovery()
	dataSize := float64(t.writeExistingData())
	t.waitForRecovery()
	writeFor := func(duration time.Duration) *load {
		options.Rate, options.Duration = t.options.Rate, duration
		t.startCustomLoad(t.options.ConnectionCount, options)
		return t.waitForLoad()
	}

	heal := cutLink(t)
	t.waitForMode(base.ModeAsync)
	dropped := writeFor(t.options.Duration / droppedDivisor)
	killProcesses(t, primarySite)
	dropped.possiblyMissing = t.runPromotion(time.Now()).listMissingStateIDs()
	added := writeFor(t.options.Duration - t.options.Duration/droppedDivisor)
	t.verifyLoads("after the promotion")
	if t.ctx.Err() != nil {
		return
	}
	t.checkExport(dropped.MissingWrites)

	if megabits := t.options.CatchUp.WireMegabits; megabits != 0 {
		t.setLinkCapacity(int(megabits))
	}
	bulkBefore, totalBefore := t.sumLinkBytes()
	heal()
	t.rejoinSite(primarySite)
	bulkAfter, totalAfter := t.sumLinkBytes()
	t.checkExport(dropped.MissingWrites)
	bulkSize, linkSize := float64(bulkAfter-bulkBefore), float64(totalAfter-totalBefore)
	changedSize := float64(dropped.WriteCount+added.WriteCount) * recordSize
	t.checkRequirement("the rejoin reuses the old disks", bulkSize < dataSize/2,
		"%.0f catch-up bytes for %.0f bytes of data", bulkSize, dataSize)
	t.recordFigure("data_mb", dataSize/megabyte)
	t.recordFigure("changed_mb", changedSize/megabyte)
	t.recordFigure("dropped_write_count", float64(len(dropped.MissingWrites)))
	t.recordFigure("link_mb", linkSize/megabyte)
	t.recordFigure("bulk_ratio", bulkSize/changedSize)
	t.checkTarget("link_ratio", linkSize/changedSize, maxLinkRatio)
}

// sumLinkBytes returns the catch-up traffic and all traffic so far, in both directions.
func (t *trial) sumLinkBytes() (bulkSize, totalSize int64) {
	t.runStep("read the link's counters", func(ctx context.Context) error {
		status, err := t.cluster.GetLinkStatus(ctx, 0)
		if err != nil {
			return err
		}
		for _, direction := range status.Directions {
			bulkSize, totalSize = bulkSize+direction.Total.Bulk, totalSize+direction.Total.GetSum()
		}
		return nil
	})
	return bulkSize, totalSize
}
