package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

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
	restartAfter := func(description string, move func(directory string) error) {
		restart := killProcesses(t, targets...)
		for _, name := range targets {
			t.runStep(description+" the disk of "+name, func(context.Context) error { return move(t.getDataDirectory(name)) })
		}
		restart()
	}
	restartAfter("unmount", func(directory string) error { return os.Rename(directory, directory+".unmounted") })
	return func() {
		restartAfter("mount", func(directory string) error {
			return errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory))
		})
	}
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
	name := targets[0]
	resume := pauseProcesses(t, name) // Otherwise it creates files during the deletion.
	t.runStep("delete the directory of "+name, func(context.Context) error { return os.RemoveAll(t.getDataDirectory(name)) })
	resume()
	t.recordFigure("seconds_to_stop", t.runStep("wait for "+name+" to stop", func(ctx context.Context) error {
		for ctx.Err() == nil && t.listProcesses(name)[0].State != devcluster.StateStopped {
			time.Sleep(10 * time.Millisecond)
		}
		return ctx.Err()
	}).Seconds())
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
			exchange := func() error {
				return unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, t.getDataDirectory(owner), unix.RENAME_EXCHANGE)
			}
			if err := exchange(); err != nil {
				return err
			}
			filesBefore := describeFiles(directory)
			refusal := fmt.Sprint(t.cluster.StartProcesses(ctx, name))
			t.checkRequirement(name+" refuses the disk of "+owner, strings.Contains(refusal, "belongs to another process"), "%s",
				t.cluster.ReadLogTail(name, 1))
			t.checkRequirement(name+" changes no file of "+owner, describeFiles(directory) == filesBefore, "")
			return exchange()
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

// writeDuplicateConfig writes a cluster file in which the process name has other ports and directory.
func (t *trial) writeDuplicateConfig(name, directory string) (path string, err error) {
	cluster, err := t.cluster.LoadConfig()
	if err != nil {
		return "", err
	}
	self := cluster.FindNode(name)
	self.DataDirectory = filepath.Join(directory, "data")
	for _, address := range []*string{&self.Addresses.Peer, &self.Addresses.Stream, &self.Addresses.GRPC, &self.Addresses.HTTP} {
		if *address == "" {
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		defer listener.Close()
		*address = listener.Addr().String()
	}
	content, err := cluster.Encode(directory)
	if err != nil {
		return "", err
	}
	path = filepath.Join(directory, "cluster.toml")
	return path, os.WriteFile(path, content, 0o644)
}

// startDuplicate starts a second process called name. Its result kills that process and returns its log.
func (t *trial) startDuplicate(name string, isClone bool) (stop func() string) {
	stop = func() string { return "" }
	t.runStep("start a duplicate of "+name, func(ctx context.Context) error {
		directory, err := os.MkdirTemp(filepath.Dir(t.getDataDirectory(name)), "duplicate-")
		if err != nil {
			return err
		}
		t.cleanups = append(t.cleanups, func() error { stop(); return os.RemoveAll(directory) })
		configPath, err := t.writeDuplicateConfig(name, directory)
		if err == nil && isClone {
			err = errors.Join(t.cluster.PauseProcesses(ctx, name),
				os.CopyFS(filepath.Join(directory, "data"), os.DirFS(t.getDataDirectory(name))), t.cluster.ResumeProcesses(ctx, name))
		}
		if err != nil {
			return err
		}
		subcommand := "node"
		if t.listProcesses(name)[0].Role == devcluster.RoleController {
			subcommand = "controller"
		}
		var log strings.Builder
		command := exec.CommandContext(t.ctx, t.cluster.GetBinaryPath(), subcommand, "--config", configPath, "--name", name)
		command.Env, command.Stderr = append(command.Environ(), "RUNTIME_DIRECTORY="+directory), &log
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
		if err := command.Start(); err != nil {
			return err
		}
		stop = sync.OnceValue(func() string {
			_ = command.Process.Kill() // It may have exited.
			_ = command.Wait()         // The error is the signal.
			return log.String()
		})
		return nil
	})
	return stop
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

func (t *trial) checkDuplicatesAreRefused(isClone bool, duration time.Duration, names ...string) {
	var stops []func() string
	for _, name := range names {
		stops = append(stops, t.startDuplicate(name, isClone))
	}
	t.sleepFor(duration)
	for index, stop := range stops {
		t.checkRequirement("the duplicate of "+names[index]+" logs why it is refused", strings.Contains(stop(), "is a duplicate"), "")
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
	t.recordFigure("seconds_to_serve", t.waitForStatus("every shard to serve", func(status *twinkvv1.Status) bool {
		return !status.Stale && status.ServingShardCount == status.ShardCount
	}).Seconds())
	heal()
	t.finishLoad()
}
