package devcluster

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// Duplicate is a second server process with the name of another, on ports and a directory of its own.
type Duplicate struct {
	directory string
	// ports stay reserved until Remove.
	ports portReservation
}

// StartDuplicate starts a Duplicate of name, on a copy of its data directory if isClone is set, or else on an empty one.
func (c *Cluster) StartDuplicate(ctx context.Context, name string, isClone bool) (*Duplicate, error) {
	process, err := c.FindServer(name)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(filepath.Dir(process.DataDirectory), "duplicate-")
	if err != nil {
		return nil, err
	}
	d := &Duplicate{directory: directory}
	if isClone {
		copyData := func(source string) error { return os.CopyFS(d.getPath(dataDirectoryName), os.DirFS(source)) }
		if err := c.applyWhilePaused(ctx, name, copyData); err != nil {
			return nil, err
		}
	}
	if err := d.writeConfig(c, name); err != nil {
		return nil, err
	}
	log, err := os.Create(d.GetLogPath())
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(c.GetBinaryPath(), process.makeServerArguments(d.getPath(clusterFileName))...)
	command.Env, command.Stderr = append(command.Environ(), "RUNTIME_DIRECTORY="+directory), log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
	return d, spawnProcess(command, d.getIdentityPath())
}

func (d *Duplicate) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d *Duplicate) getIdentityPath() string { return d.getPath("identity") }

// GetLogPath returns the file with the process's stderr.
func (d *Duplicate) GetLogPath() string { return d.getPath("log") }

// writeConfig writes the cluster file of original, with other ports and another directory for name.
func (d *Duplicate) writeConfig(original *Cluster, name string) error {
	cluster, err := original.LoadConfig()
	if err != nil {
		return err
	}
	self := cluster.FindNode(name)
	self.DataDirectory = d.getPath(dataDirectoryName)
	for _, address := range []*string{&self.Addresses.Peer, &self.Addresses.Stream, &self.Addresses.GRPC, &self.Addresses.HTTP} {
		if *address == "" {
			continue
		}
		if err := d.ports.assignAddresses(address); err != nil {
			return err
		}
	}
	content, err := cluster.Encode(d.directory)
	if err != nil {
		return err
	}
	return os.WriteFile(d.getPath(clusterFileName), content, 0o644)
}

// Remove kills the process and deletes its files. A repeated call does nothing.
func (d *Duplicate) Remove() error {
	defer d.ports.releasePorts()
	handle, err := openProcess(d.getIdentityPath())
	if handle != nil {
		defer handle.release()
		err = errors.Join(handle.sendSignal(unix.SIGKILL), handle.waitForExit(context.Background()))
	}
	return errors.Join(err, os.RemoveAll(d.directory))
}
