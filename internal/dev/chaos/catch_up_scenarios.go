package chaos

import (
	"context"
	"fmt"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// catchUpVariant varies one link outage and the recovery from it.
type catchUpVariant struct {
	// isIdle omits the backlog and all load.
	isIdle bool
	// One shard gets hugeShardFactor times the mean backlog, and hugeShardPercent of the whole backlog, in addition.
	hugeShardFactor, hugeShardPercent int
	// hasHotShard adds the foreground rate again as writes to one shard, throughout.
	hasHotShard bool
	// outageFactor continues the outage until the backlog is that many times larger, and measures the
	// primary site's memory after each multiple. The recovery then uses the unscaled link.
	outageFactor int
	// disturb starts at the heal, in a goroutine of its own. recovering ends with the return to sync.
	disturb func(recovering context.Context, t *trial)
}

// makeCatchUp returns a scenario whose duration is that of the steady phases before the outage and after the recovery.
func makeCatchUp(name, summary string, variant catchUpVariant) Scenario {
	return Scenario{
		Name: name, Summary: summary, Duration: 10 * time.Second, configure: shortenHysteresis,
		run: func(t *trial) { runCatchUp(t, variant) },
	}
}

func (t *trial) checkStillRecovering(recovering context.Context) {
	t.checkRequirement("the fault occurs before the return to sync", recovering.Err() == nil, "--backlog-mb=%d", t.options.CatchUp.BacklogMegabytes)
}

// throttleNode pauses one secondary node for half of every 100 ms.
func throttleNode(recovering context.Context, t *trial) {
	defer makeStarvation(t.chooseNode(secondarySite))(t)()
	<-recovering.Done()
}

// degradeNodes delays the cross-site traffic of one node of each secondary pair, three times, long enough for its peers
// to rate it as degraded. Each time, every shard that votes there is due for a learner swap and a swap back.
func degradeNodes(recovering context.Context, t *trial) {
	t.waitForStatus("two thirds of the shards to be current", func(status *twinkvv1.Status) bool {
		return status.Mode != base.ModeAsync.String() && status.LaggingShardCount < status.ShardCount/3
	})
	names := t.listNodes(secondarySite, devcluster.RoleStorage)
	setDelays := func(delay time.Duration) {
		for _, name := range names[:len(names)/2] {
			t.runStep(fmt.Sprintf("delay %s by %s", name, delay), func(ctx context.Context) error { return t.cluster.SetNodeDelay(ctx, name, delay) })
		}
	}
	for range 3 {
		setDelays(120 * time.Millisecond)
		t.sleepFor(2 * time.Second)
		setDelays(0)
		select {
		case <-recovering.Done():
			return
		case <-time.After(4 * time.Second):
		}
	}
}

// restartNodes kills and restarts a node of each site. The primary one's shards change their leader twice.
func restartNodes(recovering context.Context, t *trial) {
	for _, site := range []string{primarySite, secondarySite} {
		t.sleepFor(4 * time.Second)
		t.checkStillRecovering(recovering)
		killProcesses(t, t.chooseNode(site))()
	}
}

func cutLinkAgain(recovering context.Context, t *trial) {
	t.waitForStatus("the end of async", func(status *twinkvv1.Status) bool { return status.Mode != base.ModeAsync.String() })
	t.sleepFor(3 * time.Second)
	t.checkStillRecovering(recovering)
	heal := cutLink(t)
	t.waitForMode(base.ModeAsync)
	heal()
	t.setLinkCapacity(t.options.CatchUp.getLinkMegabits()) // The heal has removed the limit too.
}

// lowerBudget keeps the budget below the write rate until the return to sync.
func lowerBudget(recovering context.Context, t *trial) {
	t.changeSetting("--link-budget-percent", 2)
	t.checkStillRecovering(recovering)
	<-recovering.Done()
	t.changeSetting("--link-budget-percent", t.config.Settings.LinkBudgetPercent)
}
