package chaos

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/storage/datadir"
)

// flipSpacing is the mean number of bytes between two flipped bits.
const flipSpacing = 16 << 10

func makeDiskHang(site string) func(*trial) {
	return func(t *trial) { maskFault(t.moveToVolume(t.chooseNode(site)).freezeWrites)(t) }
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
			epoch := t.findNodeStatus(func(node *twinkvv1.NodeStatus) bool { return node.Name == name }).GetDiskEpoch()
			t.checkRequirement("I9: "+name+" is rebuilt", epoch > 1, "disk_epoch=%d", epoch)
		}
		t.checkMasked(t.finishLoad())
	}
}

// restoreOldDisk copies a node's data directory, lets the node acknowledge more writes, and restores the copy.
func restoreOldDisk(t *trial, targets ...string) func() {
	directory := t.config.FindNode(targets[0]).DataDirectory
	copyPath := directory + ".old"
	t.cleanups = append(t.cleanups, func() error { return os.RemoveAll(copyPath) })
	resume := pauseProcesses(t, targets...)
	t.runStep("copy "+directory, func(context.Context) error { return os.CopyFS(copyPath, os.DirFS(directory)) })
	resume()
	t.sleepFor(settleTime)
	t.waitForRecovery()
	restart := wipeProcesses(t, targets...)
	t.runStep("restore the copy", func(context.Context) error { return os.Rename(copyPath, directory) })
	return restart
}

func flipBits(t *trial, targets ...string) func() {
	restart := killProcesses(t, targets...)
	t.runStep("flip bits in its files", func(context.Context) error {
		return filepath.WalkDir(t.config.FindNode(targets[0]).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			for offset := t.random.IntN(2 * flipSpacing); offset < len(content); offset += 1 + t.random.IntN(2*flipSpacing) {
				content[offset] ^= 3 << t.random.IntN(7) // The log would correct a single bit.
			}
			return os.WriteFile(path, content, 0o644)
		})
	})
	return restart
}

// runDiskError requires a node to stop when its volume fails, and to return later.
func runDiskError(t *trial) {
	name := t.chooseNode(primarySite)
	disk := t.moveToVolume(name)
	t.startLoad()
	repair := disk.failWrites(t)
	t.recordFigure("seconds_to_stop", t.runStep("wait for "+name+" to stop", func(ctx context.Context) error {
		for ctx.Err() == nil && t.listProcesses(name)[0].State != devcluster.StateStopped {
			time.Sleep(statusInterval)
		}
		return ctx.Err()
	}).Seconds())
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
	volumes := map[string]*volume{}
	for _, site := range []string{primarySite, secondarySite} {
		volumes[site] = t.moveToVolume(listNames(t.listProcesses(site))...)
	}
	t.startLoad()
	for _, sites := range [][]string{{primarySite}, {primarySite, secondarySite}} {
		// The pause keeps the processes from reacting to the errors, as they could not without power.
		pauseProcesses(t, sites...)
		var remounts []func()
		for _, site := range sites {
			remounts = append(remounts, volumes[site].failWrites(t))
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
