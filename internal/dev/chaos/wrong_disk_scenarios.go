package chaos

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// addReboot returns stop, after which no node has a watermark.
func addReboot(stop nodeFault) nodeFault {
	return func(t *trial, targets ...string) func() {
		restart := stop(t, targets...)
		t.runStep("erase the watermarks", func(context.Context) error { return t.cluster.EraseWatermarks() })
		return restart
	}
}

func (t *trial) getDataDirectory(name string) string { return t.config.FindNode(name).DataDirectory }

func (t *trial) checkNoDiskReplaced() {
	replaced := t.findNodeStatus(func(node *twinkvv1.NodeStatus) bool { return node.DiskEpoch > 1 })
	t.checkRequirement("I11: no intact disk is replaced", replaced == nil, "%s", replaced.GetName())
}

// unmountDisks restarts the targets on empty directories. Its result restarts them on their disks.
func unmountDisks(t *trial, targets ...string) func() {
	restartAfter := func(verb string, change func(context.Context, string) error) {
		restart := killProcesses(t, targets...)
		for _, name := range targets {
			t.changeDisk(verb, change, name)
		}
		restart()
	}
	restartAfter("unmount", t.cluster.UnmountDisk)
	return func() { restartAfter("mount", t.cluster.MountDisk) }
}

func runUnmountedDisks(t *trial) {
	t.startLoad()
	for _, role := range []devcluster.Role{devcluster.RoleStorage, devcluster.RoleController} {
		names := t.listNodes(primarySite, role)
		if role == devcluster.RoleController {
			names = slices.DeleteFunc(names, func(name string) bool { return name == t.findControllerLeader() })
		}
		mount := unmountDisks(t, names...)
		t.sleepFor(settleTime)
		mount()
		t.waitForRecovery()
	}
	t.finishLoad()
	t.checkNoDiskReplaced()
}

// deleteOpenDisk deletes the directory of a running node, which must then stop by itself.
func deleteOpenDisk(t *trial, targets ...string) func() {
	t.changeDisk("delete", t.cluster.DeleteOpenDisk, targets[0])
	t.waitForExit(targets[0])
	return t.makeRestart(targets)
}

// swapDisks stops two nodes and a controller, and tries to start each on the disk of another.
func swapDisks(t *trial) func() {
	if t.ctx.Err() != nil {
		return func() {}
	}
	names := []string{t.chooseNode(primarySite), t.chooseNode(secondarySite), t.listNodes(primarySite, devcluster.RoleController)[0]}
	restart := killProcesses(t, names...)
	for index, name := range names {
		owner := names[(index+1)%len(names)]
		t.runStep("start "+name+" on the disk of "+owner, func(ctx context.Context) error {
			directory := t.getDataDirectory(name)
			if err := t.cluster.ExchangeDisks(ctx, name, owner); err != nil {
				return err
			}
			filesBefore := describeFiles(directory)
			refusal := fmt.Sprint(t.cluster.StartProcesses(ctx, name))
			t.checkRequirement(name+" refuses the disk of "+owner, strings.Contains(refusal, "belongs to another process"), "%s",
				t.cluster.ReadLogTail(name, 1))
			t.checkRequirement(name+" changes no file of "+owner, describeFiles(directory) == filesBefore, "")
			return t.cluster.ExchangeDisks(ctx, name, owner)
		})
	}
	return restart
}

// describeFiles lists the name, size and modification time of each file below directory.
func describeFiles(directory string) string {
	var text strings.Builder
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			fmt.Fprintln(&text, path, info.Size(), info.ModTime())
		}
		return err
	})
	return fmt.Sprint(text.String(), err)
}

func runDuplicates(t *trial) {
	t.startLoad()
	if t.ctx.Err() != nil {
		return
	}
	for _, isClone := range []bool{true, false} {
		t.checkDuplicatesAreRefused(isClone, t.options.Duration, t.chooseNode(primarySite), t.chooseNode(secondarySite), t.findControllerLeader())
	}
	t.checkMasked(t.finishLoad())
	t.checkNoDiskReplaced()
}

// checkDuplicatesAreRefused runs a duplicate of each name for duration, and then until it has logged its refusal.
func (t *trial) checkDuplicatesAreRefused(isClone bool, duration time.Duration, names ...string) {
	duplicates := make([]*devcluster.Duplicate, len(names))
	for index, name := range names {
		t.runStep("start a duplicate of "+name, func(ctx context.Context) (err error) {
			if duplicates[index], err = t.cluster.StartDuplicate(ctx, name, isClone); err == nil {
				t.cleanups = append(t.cleanups, duplicates[index].Remove)
			}
			return err
		})
	}
	t.sleepFor(duration)
	for index, name := range names {
		t.runStep("stop the duplicate of "+name, func(ctx context.Context) error {
			err := devcluster.WaitForLogText(ctx, duplicates[index].GetLogPath(), "is a duplicate")
			t.checkRequirement("the duplicate of "+name+" logs why it is refused", err == nil, "%s", describeError(err))
			return duplicates[index].Remove()
		})
	}
}

// runDuplicate is a nodeFault that has ended when it returns.
func runDuplicate(t *trial, targets ...string) func() {
	t.checkDuplicatesAreRefused(t.random.IntN(2) == 0, settleTime, targets...)
	return func() {}
}

func runRebootInOutage(t *trial) {
	t.startLoad()
	heal := cutLink(t)
	t.waitForMode(base.ModeAsync)
	restart := addReboot(killProcesses)(t, t.listNodes(primarySite, devcluster.RoleStorage)...)
	t.sleepFor(settleTime)
	restart()
	t.runCommandStep("dr", "confirm-no-promotion", devcluster.ClusterName)
	t.recordFigure("seconds_to_serve", t.waitForStatus("every shard to serve", func(status *twinkvv1.Status) bool {
		return !status.Stale && status.ServingShardCount == status.ShardCount
	}).Seconds())
	heal()
	t.finishLoad()
}
