package chaos

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/workload"
)

const (
	protectionSeconds = 15
	// onlySiteStall is the stall target, in milliseconds, for a node fault in a site that has third voters.
	onlySiteStall = 1000
)

// waitForProtection waits until every shard serves and can lose a node, and all running nodes of site are up.
func (t *trial) waitForProtection(site string) time.Duration {
	return t.waitForStatus("every shard to be protected", func(status *twinkvv1.Status) bool {
		isAbsent := func(node *twinkvv1.NodeStatus) bool {
			return node.Site == site && node.Health != "up" && !t.stoppedNames[node.Name]
		}
		return status.ServingShardCount == status.ShardCount && status.UnprotectedShardCount == 0 &&
			status.ThirdVoterShardCount > 0 && !slices.ContainsFunc(status.Nodes, isAbsent)
	})
}

// waitForUnprotectedShards makes sure that the status reflects the latest fault.
func (t *trial) waitForUnprotectedShards() time.Duration {
	return t.waitForStatus("an unprotected shard", func(status *twinkvv1.Status) bool { return status.UnprotectedShardCount > 0 })
}

// restartLoad returns the load so far, and starts another, whose stalls and errors are counted apart.
func (t *trial) restartLoad() *load {
	finished := t.stopLoad()
	t.startCustomLoad(t.options.ConnectionCount, workload.Options{Spec: t.options.Spec, Rate: t.options.Rate})
	t.sleepFor(settleTime)
	return finished
}

// cutPower silences a process without closing its connections. The result boots its machine.
func cutPower(t *trial, name string) func() {
	t.controlProcesses("silence", t.cluster.PauseProcesses, true, []string{name})
	return func() { addReboot(killProcesses)(t, name)() }
}

func runThirdVoter(t *trial) {
	t.startLoad()
	t.sleepFor(t.options.Duration)
	cutAt := t.getLoadTime()
	heal := cutLink(t)
	t.waitForMode(base.ModeAsync)
	asyncAt := t.getLoadTime()
	t.waitForProtection(primarySite)
	protectedAt := t.getLoadTime()
	t.checkTarget("protection_seconds", (protectedAt - cutAt).Seconds(), protectionSeconds)
	t.sleepFor(t.options.Duration)
	healAt := t.getLoadTime()
	heal()
	finished := t.finishLoad()
	t.checkNoFailure(finished)
	// The period starts after the writes that waited for the mode switch, and ends with a whole second.
	steady, meanwhile := finished.findWorstP99(settleTime, cutAt), finished.findWorstP99(asyncAt+time.Second/2, protectedAt+time.Second)
	t.recordFigure("p99_before_ms", steady)
	t.recordFigure("p99_meanwhile_ms", meanwhile)
	t.recordFigure("p99_protected_ms", finished.findWorstP99(protectedAt, healAt))
	t.checkTarget("p99_ratio", meanwhile/max(steady, 0.001), 1.5)
}

// runOnlySitePowerLoss hits both primary nodes of one shard, and the first does not return before the second fails.
func runOnlySitePowerLoss(t *trial) {
	t.startLoad()
	shards := t.listShards()
	if len(shards) == 0 {
		return
	}
	chosen := shards[t.random.IntN(len(shards))]
	heal := cutLink(t)
	t.waitForProtection(primarySite)
	t.checkNoFailure(t.restartLoad())
	bootFirst := cutPower(t, chosen.Leader)
	repair := t.waitForUnprotectedShards() + t.waitForProtection(primarySite)
	t.checkTarget("repair_seconds", repair.Seconds(), t.options.Duration.Seconds())
	t.sleepFor(t.options.Duration - repair)
	bootSecond := cutPower(t, chosen.PrimaryVoter)
	t.sleepFor(longFault)
	bootFirst()
	bootSecond()
	heal()
	finished := t.finishLoad()
	t.checkStall(finished, onlySiteStall)
	t.checkNoFailure(finished)
}

func runNodeThenLink(t *trial) {
	t.startLoad()
	boot := cutPower(t, t.chooseNode(primarySite))
	protection := t.waitForProtection(primarySite)
	t.checkTarget("protection_seconds", protection.Seconds(), protectionSeconds)
	t.sleepFor(t.options.Duration - protection)
	t.holdFault(cutLink, longFault)
	boot()
	finished := t.finishLoad()
	t.checkStall(finished, linkCutStall)
	t.checkNoFailure(finished)
}

func runOnlySiteRestart(t *trial) {
	t.startLoad()
	report := t.runPromotion(t.destroyPrimary())
	t.checkTarget("protection_seconds", t.waitForProtection(secondarySite).Seconds(), protectionSeconds)
	t.restartLoad().possiblyMissing = report.listMissingStateIDs()
	for _, name := range slices.Concat(t.listNodes(secondarySite, devcluster.RoleStorage), t.listNodes(secondarySite, devcluster.RoleController)) {
		start := terminateProcesses(t, name)
		t.sleepFor(settleTime)
		start()
		t.waitForProtection(secondarySite)
	}
	start := wipeProcesses(t, t.chooseNode(secondarySite))
	t.waitForUnprotectedShards()
	start()
	t.recordFigure("rebuild_seconds", t.waitForProtection(secondarySite).Seconds())
	t.sleepFor(settleTime)
	finished := t.stopLoad()
	t.checkStall(finished, onlySiteStall)
	t.checkNoFailure(finished)
}

// checkThirdVoterCount requires that the number of shards with a third voter stays at expected for duration.
func (t *trial) checkThirdVoterCount(name string, expected int, duration time.Duration) {
	actual, deadline := expected, time.Now().Add(duration)
	t.waitForStatus("any change of the third voters", func(status *twinkvv1.Status) bool {
		if status.ServingShardCount == status.ShardCount {
			actual = int(status.ThirdVoterShardCount)
		}
		return actual != expected || time.Now().After(deadline)
	})
	t.checkRequirement(name, actual == expected, "third_voter_shard_count=%d", actual)
}

func runThirdVoterFlap(t *trial) {
	t.startLoad()
	t.holdFault(cutLink, shortOutage)
	t.checkThirdVoterCount("an outage of 3 s adds no third voter", 0, 2*timing.BareMajorityTimeout)
	heal := cutLink(t)
	t.waitForProtection(primarySite)
	heal()
	t.sleepFor(shortOutage)
	heal = cutLink(t)
	t.checkThirdVoterCount("a link that returns for 3 s removes none", t.result.ShardCount, timing.BareMajorityTimeout)
	heal()
	finished := t.finishLoad()
	t.checkStall(finished, linkCutStall)
	t.checkNoFailure(finished)
}
