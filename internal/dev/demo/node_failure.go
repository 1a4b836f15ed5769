package demo

import (
	"context"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// minThirdVoterNodeCount gives each site a node beside the two replicas of a shard.
const minThirdVoterNodeCount = 6

// killPromotedNode shows that the promoted site survives the failure of a node.
func (d *demo) killPromotedNode(ctx context.Context) error {
	if len(d.endpoints.Addresses) < minThirdVoterNodeCount {
		d.printEvent("Skipped: a third voter needs at least %d storage nodes.", minThirdVoterNodeCount)
		return nil
	}
	status, err := d.cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
		return status.ThirdVoterShardCount == status.ShardCount && status.UnprotectedShardCount == 0
	})
	if err != nil {
		return err
	}
	const name = devcluster.SiteWest + "-2"
	d.printEvent("All %d shards have a third voter. Killing %s.", status.ThirdVoterShardCount, name)
	if err := d.cluster.KillProcesses(ctx, name); err != nil {
		return err
	}
	if err := observeLoad(ctx); err != nil {
		return err
	}
	d.printEvent("Starting %s again.", name)
	return d.cluster.StartProcesses(ctx, name)
}
