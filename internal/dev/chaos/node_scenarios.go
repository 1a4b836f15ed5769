package chaos

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/history"
)

// maskFault returns a script that requires one fault to cause no more than a short stall.
func maskFault(start fault) func(*trial) {
	return func(t *trial) {
		t.startLoad()
		t.holdFault(start, t.options.Duration)
		t.checkMasked(t.finishLoad())
	}
}

// surviveFault returns a script with only the checks that every scenario has.
func surviveFault(start fault) func(*trial) {
	return func(t *trial) {
		t.startLoad()
		t.holdFault(start, t.options.Duration)
		t.finishLoad()
	}
}

func runSlowSecondary(t *trial) {
	t.startLoad()
	from, until := t.holdFault(nodeFault(delayProcess).applyTo(secondarySite), t.options.Duration)
	finished := t.finishLoad()
	t.checkMasked(finished)
	// Without a learner swap, the node's share of the writes would take longer than the delay.
	t.checkTarget("p99_after_swap_ms", finished.findWorstP99((from+until)/2, until), float64(slowNodeDelay.Milliseconds()))
}

func runOnePerSite(t *trial) {
	t.startLoad()
	shards := t.listShards()
	if len(shards) == 0 {
		return
	}
	chosen := shards[t.random.IntN(len(shards))]
	t.holdFault(func(t *trial) func() { return killProcesses(t, chosen.Leader, chosen.SecondaryVoter) }, t.options.Duration)
	finished := t.finishLoad()
	hasMajority := func(id base.ShardID) bool {
		shard := shards[id]
		return shard.SecondaryVoter != chosen.SecondaryVoter || shard.Leader != chosen.Leader && shard.PrimaryVoter != chosen.Leader
	}
	var longest float64
	for _, stall := range finished.ShardStalls {
		if hasMajority(stall.Shard) {
			longest = max(longest, float64(stall.Duration))
		}
	}
	t.checkTarget("max_stall_with_majority_ms", longest, nodeFaultStall)
	t.checkRequirement("shards without a majority fail, and only they", len(finished.FailedShards) > 0 && !slices.ContainsFunc(finished.FailedShards, hasMajority),
		"failed_shard_count=%d", len(finished.FailedShards))
}

// listMajorityBreakers returns the secondary site, and primary nodes that include a voter of every shard.
func (t *trial) listMajorityBreakers() []string {
	targets := []string{secondarySite}
	survivors := map[string]bool{}
	for _, shard := range t.listShards() {
		if !slices.Contains(targets, shard.Leader) && !slices.Contains(targets, shard.PrimaryVoter) {
			survivor, target := shard.Leader, shard.PrimaryVoter
			if survivors[target] {
				survivor, target = target, survivor
			}
			survivors[survivor], targets = true, append(targets, target)
		}
	}
	return targets
}

func runNoMajority(t *trial) {
	t.startLoad()
	restart := killProcesses(t, t.listMajorityBreakers()...)
	from := t.getLoadTime()
	t.sleepFor(t.options.Duration / 2)
	t.checkMemoryIsBounded(t.options.Duration / 2)
	until := t.getLoadTime()
	restart()
	finished := t.finishLoad()
	count := finished.countAcknowledgments(func(record *history.Record) bool { return record.Call > from && record.Return < until })
	t.checkRequirement("P4: nothing commits without a majority", count == 0, "acknowledged writes=%d", count)
	t.checkRequirement("P5: requests fail explicitly", finished.ErrorCount > 0, "not_applied_count=%d outcome_unknown_count=%d",
		finished.NotAppliedCount, finished.OutcomeUnknownCount)
}

func runRollingRestart(t *trial) {
	t.startLoad()
	for _, process := range t.listProcesses(devcluster.TargetAll) {
		terminateProcesses(t, process.Name)()
		t.waitForStatus(process.Name+" to be current", func(status *twinkvv1.Status) bool {
			isAbsent := func(node *twinkvv1.NodeStatus) bool { return node.Health != "up" }
			return status.LaggingShardCount == 0 && !slices.ContainsFunc(status.Nodes, isAbsent)
		})
	}
	t.checkMasked(t.finishLoad())
}

func runNodeLoss(t *trial) {
	t.startLoad()
	from := t.getLoadTime()
	var lost []string
	for _, site := range []string{primarySite, secondarySite} {
		lost = append(lost, t.chooseNode(site))
		wipeProcesses(t, lost[len(lost)-1])
		t.sleepFor(t.config.Settings.RepairAfter)
		t.recordFigure(site+"_repair_seconds", t.waitForRecovery().Seconds())
	}
	finished := t.finishLoad()
	t.checkMasked(finished)
	repairStart := from + t.config.Settings.RepairAfter
	t.recordFigure("p99_before_ms", finished.findWorstP99(0, from))
	t.recordFigure("p99_during_repair_ms", finished.findWorstP99(repairStart, repairStart+time.Duration(t.result.Figures[primarySite+"_repair_seconds"]*1e9)))
	t.checkRequirement("every shard has four replicas on other nodes", !slices.ContainsFunc(t.listShards(), func(shard *twinkvv1.ShardStatus) bool {
		return slices.ContainsFunc([]string{shard.Leader, shard.PrimaryVoter, shard.SecondaryVoter, shard.Learner},
			func(name string) bool { return name == "" || slices.Contains(lost, name) })
	}), "lost nodes=%q", lost)
}

// measureIdleCPU returns the cores that the servers of cluster use.
func (t *trial) measureIdleCPU(cluster *devcluster.Cluster) (cores float64) {
	t.sleepFor(settleTime)
	for _, sign := range []float64{-1, 1} {
		if sign > 0 {
			t.sleepFor(t.options.Duration)
		}
		processes, err := cluster.ListProcesses(devcluster.TargetAll)
		if err != nil {
			t.abort(err)
		}
		for _, process := range processes {
			cores += sign * process.CPUSeconds / t.options.Duration.Seconds()
		}
	}
	return cores
}

func runStartup(t *trial) {
	t.startCustomLoad(0, t.makeLoadOptions("every-shard", 0))
	finished := t.waitForLoad()
	t.checkTarget("first_write_on_every_shard_seconds", t.getSeconds(), 30)
	t.checkRequirement("every shard accepts a write", finished.WrittenShardCount == t.config.ShardCount, "written_shard_count=%d", finished.WrittenShardCount)
	t.waitForRecovery()
	t.monitor.stopPolling() // Neither cluster answers status requests while it is measured.
	cores, baselineCores := t.measureIdleCPU(t.cluster), 0.0
	t.runLongStep("measure a cluster with 200 shards", stepTimeout+t.options.Duration, func(ctx context.Context) error {
		options := t.options.Cluster
		options.ShardCount, options.Directory = 200, filepath.Join(options.Directory, "baseline")
		baseline, err := devcluster.Start(ctx, options)
		if err != nil {
			return err
		}
		baselineCores = t.measureIdleCPU(baseline)
		if err := baseline.Stop(); err != nil {
			return err
		}
		return baseline.DeleteFiles()
	})
	t.recordFigure("idle_cores", cores)
	t.recordFigure("idle_cores_200_shards", baselineCores)
	t.checkTarget("idle_cpu_ratio", cores/max(baselineCores, 0.001), 1.2)
}
