package driver

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/test/independent/record"
)

// expectRefusal runs twinkv with arguments, and records whether it failed with a message that matches reason.
func (d *driver) expectRefusal(kind, reason string, arguments ...string) {
	start := record.GetTime()
	_, err := d.RunCommand(d.ctx, arguments...)
	if d.ctx.Err() == nil {
		d.checkError(d.appendEvent(start, record.Event{
			Kind: kind, IsRefused: err != nil && regexp.MustCompile(reason).MatchString(err.Error()),
			Detail: fmt.Sprintf("arguments=%q, expected reason=%q, error=%v", arguments, reason, err),
		}))
	}
}

// stopLastHolders kills both primary replicas of a shard after they have acknowledged writes behind a cut link, heals
// the link, and starts them again after function.
func (d *driver) stopLastHolders(function func(nodes []process)) {
	layout := d.chooseLayout()
	event := d.makeShardEvent(record.EventNoMajority, layout.Leader, layout.PrimaryVoter)
	d.separateSites(func() {
		d.waitForAsyncAcknowledgments()
		d.runDev("kill", layout.Leader, layout.PrimaryVoter)
	})
	d.recordDuring(event, func() {
		function(slices.DeleteFunc(d.listProcesses("", roleStorage), func(p process) bool { return !slices.Contains(event.Nodes, p.Name) }))
	})
	d.runDev("start", layout.Leader, layout.PrimaryVoter)
}

// unmountNeededDisks starts the only holders of some writes on empty directories, and then mounts their disks.
func (d *driver) unmountNeededDisks() {
	d.stopLastHolders(func(nodes []process) {
		for _, node := range nodes {
			d.checkError(os.Rename(node.DataDirectory, node.DataDirectory+".unmounted"))
			d.runDev("start", node.Name)
		}
		d.sleepFor(2 * statusSettleTime)
		for _, node := range nodes {
			d.runDev("kill", node.Name)
			d.checkError(os.RemoveAll(node.DataDirectory))
			d.checkError(os.Rename(node.DataDirectory+".unmounted", node.DataDirectory))
		}
	})
}

func (d *driver) removeNeededNodes() {
	d.stopLastHolders(func(nodes []process) {
		d.sleepFor(statusSettleTime)
		for _, node := range nodes {
			d.expectRefusal(record.EventAccident, "--confirm-data-loss", "node", "remove", node.Name)
		}
	})
}

// fenceDuringRefill tries to fence the only site that has the data of some shards.
func (d *driver) fenceDuringRefill() {
	d.separateSites(func() {
		layout := d.chooseLayout()
		d.runDev("wipe", layout.SecondaryVoter, layout.Learner)
		d.runDev("start", layout.SecondaryVoter, layout.Learner)
		d.expectRefusal(record.EventAccident, "--confirm-data-loss|no majority of the secondary",
			"dr", "fence", "--confirm-primary-fenced", d.healthy.ClusterName, "--no-evidence")
	})
}

func (d *driver) getClusterFile() string { return filepath.Join(d.ClusterDirectory, "cluster.toml") }

// swapDisks starts two nodes on each other's volumes.
func (d *driver) swapDisks() {
	first, second := d.chooseProcess("", roleStorage), d.chooseProcess("", roleStorage)
	exchangeDirectories := func() {
		d.checkError(unix.Renameat2(unix.AT_FDCWD, first.DataDirectory, unix.AT_FDCWD, second.DataDirectory, unix.RENAME_EXCHANGE))
	}
	d.runDev("kill", first.Name, second.Name)
	exchangeDirectories()
	for _, node := range []process{first, second} {
		digest := d.hashDirectory(node.DataDirectory)
		d.expectRefusal(record.EventAccident, "belongs to another process", "node", "--config", d.getClusterFile(), "--name", node.Name)
		if d.hashDirectory(node.DataDirectory) != digest {
			d.fail(fmt.Errorf("node=%s changed the volume of another node", node.Name))
		}
	}
	exchangeDirectories()
	d.runDev("start", first.Name, second.Name)
}

// hashDirectory returns a digest of the names and the contents of all files below directory.
func (d *driver) hashDirectory(directory string) string {
	digest := sha256.New()
	d.checkError(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		fmt.Fprintln(digest, path, sha256.Sum256(content))
		return err
	}))
	return string(digest.Sum(nil))
}

// rebootOnOldDisk rolls back a primary node behind a cut link, and deletes the proof that a reboot erases.
func (d *driver) rebootOnOldDisk() {
	node := d.chooseProcess(d.healthy.PrimarySite, roleStorage)
	watermarkPath := filepath.Join(d.ClusterDirectory, "run", fmt.Sprintf("twinkv-%d-%016x.watermark", os.Geteuid(), xxhash.Sum64String(node.DataDirectory)))
	d.recordDuring(record.Event{Kind: record.EventUnresponsive, Nodes: []string{node.Name}}, func() { d.runDev("disk", "save", node.Name) })
	d.separateSites(func() {
		d.waitForAsyncAcknowledgments()
		d.runDev("disk", "restore", node.Name)
		d.checkError(os.Truncate(watermarkPath, 0)) // The file has a second name.
		d.runDev("start", node.Name)
		d.sleepFor(statusSettleTime)
	})
}

// startDuplicateProcess runs a second process with the name of a running node, on other ports and an empty disk.
func (d *driver) startDuplicateProcess() {
	node := d.chooseProcess("", roleStorage)
	content, err := os.ReadFile(d.getClusterFile())
	d.checkError(err)
	var cluster map[string]any
	d.checkError(toml.Unmarshal(content, &cluster))
	tables, _ := cluster["node"].([]any)
	for _, entry := range tables {
		if table := entry.(map[string]any); table["name"] == node.Name {
			table["data_directory"] = node.DataDirectory + ".duplicate"
			d.assignFreePorts(table, "peer_address", "stream_address", "grpc_address", "http_address")
		}
	}
	content, err = toml.Marshal(cluster)
	d.checkError(err)
	path := filepath.Join(d.ClusterDirectory, "duplicate.toml")
	d.checkError(os.WriteFile(path, content, 0o644))

	start := record.GetTime()
	ctx, cancel := context.WithTimeout(d.ctx, 2*statusSettleTime)
	defer cancel()
	command := exec.CommandContext(ctx, d.BinaryPath, "node", "--config", path, "--name", node.Name)
	command.Env = append(command.Environ(), "RUNTIME_DIRECTORY="+filepath.Join(d.ClusterDirectory, "run"))
	log, err := command.CombinedOutput()
	d.checkError(d.appendEvent(start, record.Event{
		Kind: record.EventAccident, IsRefused: bytes.Contains(log, []byte("is a duplicate")),
		Detail: fmt.Sprintf("a duplicate of node=%s ended with error=%v, log=%.1000s", node.Name, err, log),
	}))
	d.checkError(os.RemoveAll(node.DataDirectory + ".duplicate"))
}

// assignFreePorts sets fields of table to distinct loopback addresses.
func (d *driver) assignFreePorts(table map[string]any, fields ...string) {
	for _, field := range fields {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			d.fail(err)
			return
		}
		defer listener.Close()
		table[field] = listener.Addr().String()
	}
}
