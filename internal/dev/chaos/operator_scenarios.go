package chaos

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// checkRefusal requires that a command fails with a message that contains cause.
func (t *trial) checkRefusal(cause string, arguments ...string) {
	name := "twinkv " + strings.Join(arguments[:2], " ")
	t.runStep("try "+name, func(ctx context.Context) error {
		_, err := t.cluster.RunCommand(ctx, arguments...)
		t.checkRequirement("I11: "+name+" is refused with its cause", strings.Contains(describeError(err), cause), "%s", describeError(err))
		return nil
	})
}

func (t *trial) changeSetting(flag string, value int) {
	t.runCommandStep("settings", "set", flag, strconv.Itoa(value))
}

// getPrimaryStoreSerials returns the store serial of each storage node of the initial primary site.
func (t *trial) getPrimaryStoreSerials() map[string]uint64 {
	storeSerials := map[string]uint64{}
	for _, node := range t.monitor.getStatus().GetNodes() {
		if node.Site == primarySite && node.Role == string(devcluster.RoleStorage) {
			storeSerials[node.Name] = uint64(node.DiskEpoch)
		}
	}
	return storeSerials
}

func (t *trial) checkPrimaryStoreSerials(expected map[string]uint64) {
	actual := t.getPrimaryStoreSerials()
	t.checkRequirement("I11: no disk of "+primarySite+" is replaced", maps.Equal(expected, actual), "disk epochs=%v, expected %v", actual, expected)
}

// refuseOperatorError returns a script that commits one operator error under load. The common checks then require
// that the cluster converges with every acknowledged write.
func refuseOperatorError(commitError func(*trial)) func(*trial) {
	return func(t *trial) {
		t.startLoad()
		storeSerials := t.getPrimaryStoreSerials()
		commitError(t)
		t.finishLoad()
		t.checkPrimaryStoreSerials(storeSerials)
	}
}

// removeNeededNodes tries to remove both primary voters of a shard while they are down, and then restarts them.
func removeNeededNodes(t *trial) {
	shards := t.listShards()
	if len(shards) == 0 {
		return
	}
	shard := shards[t.random.IntN(len(shards))]
	names := []string{shard.Leader, shard.PrimaryVoter}
	restart := killProcesses(t, names...)
	t.waitForStatus("both to be down", func(status *twinkvv1.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool {
			return slices.Contains(names, node.Name) && node.Health != "down"
		})
	})
	for _, name := range names {
		t.checkRefusal("have no majority without "+name, "node", "remove", name)
	}
	restart()
}

// promoteDuringRefill replaces the disks of the secondary site, and tries to fence and promote before that site has
// every shard: first while the primary site runs, and then while it is down.
func promoteDuringRefill(t *trial) {
	const cause = "lacks shards"
	startSecondary := wipeProcesses(t, secondarySite)
	t.waitForMode(base.ModeAsync)
	t.changeSetting("--link-mbit", 1) // With this budget, the refill outlasts the commands.
	startSecondary()
	t.waitForStatus("the refill to start", func(status *twinkvv1.Status) bool {
		isAbsent := func(node *twinkvv1.NodeStatus) bool { return node.Health != "up" }
		return status.CatchUp.GetReplicaCount() > 0 && !slices.ContainsFunc(status.Nodes, isAbsent)
	})
	t.checkRefusal(cause, "dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	startPrimary := killProcesses(t, primarySite)
	t.checkRefusal(cause, makeFenceArguments(time.Now())...)
	t.checkRefusal("twinkv dr fence", "dr", "promote")
	startPrimary()
	t.waitForStatus("a controller leader", func(*twinkvv1.Status) bool { return true })
	t.changeSetting("--link-mbit", int(t.config.Settings.LinkBitsPerSecond/config.BitsPerMegabit))
}

// rejoinBeforeExport promotes the secondary site while the primary's disks survive, and rejoins those disks. If only
// they have some acknowledged writes, it first tries that without the export. It returns the number of such writes.
func rejoinBeforeExport(t *trial) (missingCount int) {
	startPrimary := killProcesses(t, primarySite)
	_, finished := t.finishPromotion(t.runPromotion(time.Now()))
	t.verifyLoads("after the promotion")
	t.healCut()
	if t.ctx.Err() != nil {
		return 0
	}
	if len(finished.MissingWrites) == 0 {
		t.exportDroppedWrites()
	} else {
		storeSerials := t.getPrimaryStoreSerials()
		startPrimary()
		t.waitForStatus("the unexported disks", func(status *twinkvv1.Status) bool { return len(status.Promotion.GetUnexportedNodes()) > 0 })
		t.checkRefusal("twinkv dr reconcile", "dr", "rejoin")
		t.checkPrimaryStoreSerials(storeSerials)
		killProcesses(t, primarySite)
		t.checkExport(finished.MissingWrites)
	}
	t.rejoinSite(primarySite)
	return len(finished.MissingWrites)
}

func runRejoinBeforeExport(t *trial) {
	t.startLoad()
	cutLink(t)
	t.waitForMode(base.ModeAsync)
	t.sleepFor(t.options.Duration)
	missingCount := rejoinBeforeExport(t)
	t.checkRequirement("the promotion drops acknowledged writes", missingCount > 0, "missing=%d", missingCount)
}
