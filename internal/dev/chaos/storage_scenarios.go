package chaos

import (
	"context"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/internal/storage/datadir"
)

// shrinkCache makes a few megabytes of writes reach tables and blob files.
func shrinkCache(options *devcluster.Options) { options.CacheSize = 8 << 20 }

func countAlarms(status *twinkvv1.Status, kind string) (count int) {
	for _, raised := range status.Alarms {
		if raised.Kind == kind {
			count++
		}
	}
	return count
}

// runSiteBitFlips flips one bit in each kind of file of every primary node, so both partners of a shard are damaged.
func runSiteBitFlips(t *trial) {
	t.waitForRecovery()
	options := t.makeLoadOptions("unique-records", 2000)
	options.Duration = 4 * time.Second
	t.startCustomLoad(t.options.ConnectionCount, options)
	t.waitForLoad()
	names := t.listNodes(primarySite, devcluster.RoleStorage)
	restart := killProcesses(t, names...)
	for index, name := range names {
		for _, pattern := range []string{"wal/*.wal", "wal/wal.manifest", "state/engine.manifest", "state/*.keys"} {
			selection := devcluster.FileSelection{Pattern: datadir.StoreDirectory + "/" + pattern, IsLargestOnly: true}
			t.corruptFiles(name, selection, devcluster.FlipBitAt(5+10*(index%2)))
		}
	}
	restart()
	t.startLoad()
	t.runStep("read all replicas", func(ctx context.Context) error {
		_, err := t.cluster.RunCommand(ctx, "verify")
		t.logEvent("verify ended with: %v", err)
		return nil
	})
	t.recordFigure("repair_seconds", t.waitForStatus("the repairs", func(status *twinkvv1.Status) bool {
		return t.countLogLines("found a damaged file") >= len(names) && countAlarms(status, "replica-damaged") == 0 &&
			t.countLogLines("repaired a replica") == t.countLogLines("found a damaged replica")
	}).Seconds())
	t.recordFigure("repair_count", float64(t.countLogLines("repaired a replica")))
	t.checkNoFailure(t.finishLoad())
	t.checkNoDiskReplaced()
}

// runDiskFull restarts a primary node on a volume without a free block.
func runDiskFull(t *trial) {
	name := t.chooseNode(primarySite)
	volume := t.moveToVolume(name)
	t.startLoad()
	restart := killProcesses(t, name)
	t.runStep("fill the volume", volume.FillSpace)
	t.checkNoFailure(t.stopLoad())
	restart()
	t.waitForStatus("the alarm", func(status *twinkvv1.Status) bool { return countAlarms(status, "disk-full") == 1 })
	if len(t.listNodes(primarySite, devcluster.RoleStorage)) == 2 {
		t.checkOnlyPutsAreRefused()
	} else {
		t.waitForStatus("the withdrawal", func(status *twinkvv1.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.Health == controlpb.HealthDiskFull })
		})
		t.waitForStatus("every shard to serve", func(status *twinkvv1.Status) bool { return status.ServingShardCount == status.ShardCount })
		t.startCustomLoad(t.options.ConnectionCount, workload.Options{Spec: t.options.Spec, Rate: t.options.Rate})
		t.sleepFor(t.options.Duration)
		t.checkMasked(t.stopLoad())
	}
	t.runStep("free the volume's space", volume.FreeSpace)
	t.waitForStatus("the end of the alarm", func(status *twinkvv1.Status) bool { return countAlarms(status, "disk-full") == 0 })
	t.startLoad()
	t.checkMasked(t.finishLoad())
}

// checkOnlyPutsAreRefused runs deletes, puts and gets while a node that cannot be replaced has a full disk.
func (t *trial) checkOnlyPutsAreRefused() {
	t.waitForRecovery()
	options := t.makeLoadOptions("heavy-deletes", t.options.Rate)
	options.Spec.Operations = append(options.Spec.Operations, workload.Operation{Kind: workload.KindGet, Keys: workload.KeysPayments, Weight: 20})
	options.Duration = t.options.Duration
	t.startCustomLoad(t.options.ConnectionCount, options)
	full := t.waitForLoad()
	refusalCount := full.Errors[client.CodeDiskFull].Count
	t.checkRequirement("puts are refused as disk_full", refusalCount > 0 && refusalCount == full.ErrorCount, "%v", full.Errors)
	successCounts, failureCounts := map[history.Kind]int{}, map[history.Kind]int{}
	for record := range full.recorded.IterateRecords() {
		if record.Outcome == history.OutcomeOK {
			successCounts[record.Kind]++
		} else {
			failureCounts[record.Kind]++
		}
	}
	t.checkRequirement("gets and deletes continue",
		successCounts[history.KindGet] > 0 && successCounts[history.KindDelete] > 0 && failureCounts[history.KindDelete] == 0,
		"succeeded=%v, failed=%v", successCounts, failureCounts)
}
