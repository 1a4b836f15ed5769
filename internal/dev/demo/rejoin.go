package demo

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// promoteAfterPowerLoss stops the promoted site without damage to its disks, and promotes the other one.
func (d *demo) promoteAfterPowerLoss(ctx context.Context) error {
	if _, err := d.cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
		return status.Mode == base.ModeSync.String() && status.UnsettledShardCount == 0
	}); err != nil {
		return err
	}
	if err := d.cluster.KillProcesses(ctx, devcluster.SiteWest); err != nil {
		return err
	}
	d.stoppedSite, d.stoppedAt = devcluster.SiteWest, time.Now()
	return d.promoteSecondary(ctx)
}

// rejoinIncrementally compares the catch-up traffic to west with that of the earlier full copy to east.
func (d *demo) rejoinIncrementally(ctx context.Context) error {
	const toWest, toEast = 0, 1
	before, err := d.cluster.GetLinkStatus(ctx, 0)
	if err := errors.Join(err, d.rejoinSite(ctx)); err != nil {
		return err
	}
	after, err := d.cluster.GetLinkStatus(ctx, 0)
	if err != nil {
		return err
	}
	d.printEvent("West pulled %s across the link. East, which started empty, had pulled %s.",
		humanize.Bytes(uint64(after.Directions[toWest].Total.Bulk-before.Directions[toWest].Total.Bulk)),
		humanize.Bytes(uint64(before.Directions[toEast].Total.Bulk)))
	return nil
}
