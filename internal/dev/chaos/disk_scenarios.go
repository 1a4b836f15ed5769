package chaos

import (
	"os"
	"path/filepath"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/storage/datadir"
)

// flipSpacing is the mean number of bytes between two flipped bits.
const flipSpacing = 16 << 10

func makeDiskHang(site string) func(*trial) {
	return func(t *trial) {
		volume := t.moveToVolume(t.chooseNode(site))
		maskFault(func(t *trial) func() {
			t.runStep("freeze the volume", volume.FreezeWrites)
			return func() { t.runStep("thaw the volume", volume.ThawWrites) }
		})(t)
	}
}

// failVolume returns a repair that needs the processes on volume to have exited.
func (t *trial) failVolume(volume *devcluster.Volume) (repair func()) {
	t.runStep("shut the volume down without a flush", volume.FailWrites)
	return func() { t.runStep("mount the volume again", volume.RemountImage) }
}

// makeRebuild returns a script that damages one node of each site in turn, and requires its rebuild.
func makeRebuild(damage nodeFault) func(*trial) {
	return func(t *trial) {
		t.startLoad()
		for _, site := range []string{primarySite, secondarySite} {
			name := t.chooseNode(site)
			restart := damage(t, name)
			t.sleepFor(settleTime)
			restart()
			t.recordFigure(site+"_rebuild_seconds", t.waitForRecovery().Seconds())
			storeSerial := t.findNodeStatus(func(node *twinkvv1.NodeStatus) bool { return node.Name == name }).GetDiskEpoch()
			t.checkRequirement("I9: "+name+" is rebuilt", storeSerial > 1, "disk_epoch=%d", storeSerial)
		}
		t.checkMasked(t.finishLoad())
	}
}

// restoreOldDisk copies a node's data directory, lets the node acknowledge more writes, and restores the copy.
func restoreOldDisk(t *trial, targets ...string) func() {
	t.changeDisk("save", t.cluster.SaveDisk, targets[0])
	t.sleepFor(settleTime)
	t.waitForRecovery()
	restart := killProcesses(t, targets...)
	t.changeDisk("restore", t.cluster.RestoreDisk, targets[0])
	return restart
}

func flipBits(t *trial, targets ...string) func() {
	restart := killProcesses(t, targets...)
	t.corruptFiles(targets[0], devcluster.FileSelection{}, devcluster.FlipBitPairs(t.forkRandom(), flipSpacing))
	return restart
}

// runDiskError requires a node to stop when its volume fails, and to return later.
func runDiskError(t *trial) {
	name := t.chooseNode(primarySite)
	volume := t.moveToVolume(name)
	t.startLoad()
	repair := t.failVolume(volume)
	t.waitForExit(name)
	lastLine := t.cluster.ReadLogTail(name, 1)
	t.checkRequirement("the node stops and names the cause",
		strings.Contains(lastLine, "input/output error"), "%s", lastLine)
	t.sleepFor(t.options.Duration / 2)
	logSize := t.sumLogSizes()
	t.checkMemoryIsBounded(t.options.Duration / 2)
	t.recordFigure("wal_mib", t.sumLogSizes())
	t.recordFigure("wal_growth_mib", t.sumLogSizes()-logSize)
	repair()
	t.makeRestart([]string{name})()
	t.checkMasked(t.finishLoad())
}

// sumLogSizes returns the size of all write-ahead logs in MiB, without files that vanish meanwhile.
func (t *trial) sumLogSizes() (mebibytes float64) {
	for _, node := range t.config.Nodes {
		entries, _ := os.ReadDir(filepath.Join(node.DataDirectory, datadir.StoreDirectory, datadir.LogDirectory)) // A failed volume is unreadable.
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				mebibytes += float64(info.Size()) / (1 << 20)
			}
		}
	}
	return mebibytes
}

func runPowerLoss(t *trial) {
	volumes := map[string]*devcluster.Volume{}
	for _, site := range []string{primarySite, secondarySite} {
		volumes[site] = t.moveToVolume(listNames(t.listProcesses(site))...)
	}
	t.startLoad()
	for _, sites := range [][]string{{primarySite}, {primarySite, secondarySite}} {
		// The pause keeps the processes from reacting to the errors, as they could not without power.
		pauseProcesses(t, sites...)
		var remounts []func()
		for _, site := range sites {
			remounts = append(remounts, t.failVolume(volumes[site]))
		}
		restart := addReboot(killProcesses)(t, sites...)
		t.sleepFor(t.options.Duration)
		for _, remount := range remounts {
			remount()
		}
		restart()
		t.waitForRecovery()
		t.sleepFor(settleTime)
	}
	t.finishLoad()
	rebuilt := t.findNodeStatus(func(node *twinkvv1.NodeStatus) bool { return node.DiskEpoch > 1 })
	t.checkRequirement("no node mistakes a torn log for damage", rebuilt == nil, "%s", rebuilt.GetName())
}
