package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

// scenario varies one outage and the recovery from it.
type scenario struct {
	// isIdle omits the backlog and all load.
	isIdle bool
	// hugeShardFactor gives one shard that many times the mean backlog.
	hugeShardFactor int
	// hotShardPercent of the foreground rate is added as writes to one shard, throughout.
	hotShardPercent int
	// outageFactor continues the outage until the backlog is that many times larger, and measures the
	// primary site's memory before and after. The recovery then uses the unscaled link.
	outageFactor int
	// disturb runs from the heal until it returns, or until ctx ends with the return to sync.
	disturb func(ctx context.Context, r *runner) error
}

var scenarios = map[string]scenario{
	"plain":          {},
	"idle":           {isIdle: true},
	"huge-shard":     {hugeShardFactor: 100},
	"dominant-shard": {hugeShardFactor: 10_000},
	"hot-shard":      {hotShardPercent: 100},
	"slow-node":      {disturb: slowDownNode},
	"degraded-nodes": {disturb: degradeNodes},
	"restarts":       {disturb: restartNodes},
	"relapse":        {disturb: cutLinkAgain},
	"outpaced":       {disturb: lowerBudgetUntilOutpaced},
	"long":           {outageFactor: 10},
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// slowDownNode stops one secondary node for half of every 100 ms.
func slowDownNode(ctx context.Context, r *runner) error {
	cluster := r.devCluster
	const name = devcluster.SiteWest + "-1"
	for ctx.Err() == nil {
		err := cluster.PauseProcesses(context.WithoutCancel(ctx), name)
		time.Sleep(50 * time.Millisecond)
		if err = errors.Join(err, cluster.ResumeProcesses(ctx, name)); err != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

// degradeNodes delays the cross-site traffic of one node of each secondary pair, three times, long enough for its peers
// to rate it as degraded. Each time, every shard that votes there is due for a learner swap and a swap back.
func degradeNodes(ctx context.Context, r *runner) error {
	_, err := r.devCluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
		return status.Mode == "sync-recover" && status.LaggingShardCount < status.ShardCount/3
	})
	setDelays := func(delay time.Duration) {
		for number := 1; number <= r.cluster.NodeCount/4; number++ {
			name := fmt.Sprintf("%s-%d", devcluster.SiteWest, number)
			err = errors.Join(err, r.devCluster.SetNodeDelay(context.WithoutCancel(ctx), name, delay))
		}
	}
	for range 3 {
		setDelays(120 * time.Millisecond)
		time.Sleep(2 * time.Second)
		setDelays(0)
		if sleepFor(ctx, 4*time.Second) != nil {
			break
		}
	}
	return err
}

// restartNodes kills and restarts a node of each site. The primary one's shards change their leader twice.
func restartNodes(ctx context.Context, r *runner) error {
	cluster := r.devCluster
	for _, name := range []string{devcluster.SiteEast + "-1", devcluster.SiteWest + "-2"} {
		if err := sleepFor(ctx, 4*time.Second); err != nil {
			return err
		}
		if err := errors.Join(cluster.KillProcesses(ctx, name), cluster.StartProcesses(ctx, name)); err != nil {
			return err
		}
	}
	return nil
}

func cutLinkAgain(ctx context.Context, r *runner) error {
	cluster := r.devCluster
	if _, err := cluster.WaitForMode(ctx, "sync-recover"); err != nil {
		return err
	}
	if err := errors.Join(sleepFor(ctx, 3*time.Second), cluster.CutLink(ctx, link.Cut{})); err != nil {
		return err
	}
	return errors.Join(waitForAsync(ctx, cluster), cluster.HealLink(ctx))
}

func waitForAsync(ctx context.Context, cluster *devcluster.Cluster) error {
	_, err := cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool { return status.Mode == "async" })
	return err
}

// lowerBudgetUntilOutpaced keeps the budget below the write rate until the status says so.
func lowerBudgetUntilOutpaced(ctx context.Context, r *runner) error {
	setPercent := func(percent int) error {
		_, err := r.admin.UpdateSettings(ctx, &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: int32(percent)}})
		return err
	}
	if err := setPercent(2); err != nil {
		return err
	}
	_, err := r.devCluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool { return status.CatchUp.GetOutpaced() })
	return errors.Join(err, sleepFor(ctx, time.Second), setPercent(topology.MakeDefaultSettings().LinkBudgetPercent))
}
