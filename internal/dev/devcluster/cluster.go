// Package devcluster runs a two-site cluster of real processes on one Linux machine.
//
// All state is in the cluster's directory, so any process can Open it and inject faults. Traffic
// between the sites passes through the link emulator, which is a process of its own. Unless the
// cluster is detached, no process outlives the one that started it. Signals go through pidfds, so
// they never reach another process that has reused a PID.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/puvela/twinkv/internal/config"
)

// stopTimeout bounds the wait for killed processes.
const stopTimeout = time.Minute

// ErrExists means that Start found a cluster in its directory.
var ErrExists = errors.New("the directory already holds a cluster")

// Cluster is safe for concurrent use.
type Cluster struct {
	directory string
	manifest  manifest
}

// Start creates a cluster and returns once every shard accepts writes. ctx bounds only the startup.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	var ports portReservation
	defer ports.releasePorts()
	plan, cluster, err := planCluster(&options, &ports)
	if err != nil {
		return nil, err
	}
	if err := validateConfig(cluster); err != nil {
		return nil, err
	}
	c := &Cluster{manifest: plan}
	if options.Directory == "" {
		c.manifest.IsTemporary = true
		if options.Directory, err = os.MkdirTemp("", "twinkv-dev-"); err != nil {
			return nil, err
		}
	}
	if c.directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.directory, 0o755); err != nil {
		return nil, err
	}
	if err := c.runLocked(func() error { return c.createFiles(cluster) }); err != nil {
		return nil, err
	}
	if err := c.Launch(ctx, options.Detach); err != nil {
		return nil, err
	}
	return c, nil
}

func validateConfig(cluster *config.Cluster) error {
	content, err := cluster.Encode(".")
	if err == nil {
		_, err = config.Parse(clusterFileName, content)
	}
	return err
}

// createFiles overwrites nothing, because DeleteFiles later removes these names.
func (c *Cluster) createFiles(cluster *config.Cluster) error {
	if _, err := os.Stat(filepath.Join(c.directory, manifestFileName)); err == nil {
		return fmt.Errorf("%w: %s", ErrExists, c.directory)
	}
	for _, name := range ownedNames {
		if _, err := os.Lstat(filepath.Join(c.directory, name)); err == nil {
			return fmt.Errorf("%s already exists and does not belong to a local cluster", filepath.Join(c.directory, name))
		}
	}
	for _, name := range []string{dataDirectoryName, logDirectoryName, runDirectoryName} {
		if err := os.Mkdir(filepath.Join(c.directory, name), 0o755); err != nil {
			return err
		}
	}
	return errors.Join(c.writeConfig(cluster), writeJSON(filepath.Join(c.directory, manifestFileName), c.manifest))
}

// ownedNames lists what a cluster creates in its directory.
var ownedNames = []string{dataDirectoryName, logDirectoryName, runDirectoryName, certificateDirectoryName, clientFileName, clusterFileName, manifestFileName}

// Open attaches to the cluster in directory, whether or not it is running. Processes that this
// Cluster starts run binaryPath, or the executable that created the cluster if that is empty.
func Open(directory, binaryPath string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory}
	if err := readJSON(filepath.Join(directory, manifestFileName), &c.manifest); err != nil {
		return nil, fmt.Errorf("%s holds no local cluster: %w", directory, err)
	}
	if binaryPath != "" {
		c.manifest.BinaryPath = binaryPath
	}
	return c, nil
}

// Launch starts every process of a stopped cluster and returns once every shard accepts writes. If
// that fails, it stops them again.
func (c *Cluster) Launch(ctx context.Context, detach bool) error {
	err := c.runLocked(func() error {
		processes, err := c.ListProcesses()
		if err != nil {
			return err
		}
		for _, process := range processes {
			if process.PID != 0 {
				return fmt.Errorf("the cluster in %s is already running: %s has pid=%d", c.directory, process.Name, process.PID)
			}
		}
		if detach {
			return ignoreErrors(os.Remove(c.getOwnerPath()), os.ErrNotExist)
		}
		return recordProcess(os.Getpid(), c.getOwnerPath())
	})
	if err != nil {
		return err
	}
	if err = c.StartProcesses(ctx, LinkName); err == nil {
		err = c.StartProcesses(ctx, TargetAll)
	}
	if err == nil {
		err = c.waitUntilServing(ctx, true)
	}
	if err != nil {
		return errors.Join(err, c.Stop())
	}
	return nil
}

// Stop kills every process and waits until they are gone. It deletes only a temporary directory.
func (c *Cluster) Stop() error {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	err := c.runLocked(func() error {
		if err := c.killLocked(ctx, []string{TargetAll, LinkName}); err != nil {
			return err
		}
		if c.manifest.IsTemporary {
			return os.RemoveAll(c.directory)
		}
		return os.Remove(c.getOwnerPath())
	})
	// The directory or the owner's file is absent if the cluster is detached or already stopped.
	return ignoreErrors(err, os.ErrNotExist)
}

// DeleteFiles removes what a stopped cluster has created, and leaves other files in its directory.
func (c *Cluster) DeleteFiles() error {
	for _, name := range ownedNames {
		if err := os.RemoveAll(filepath.Join(c.directory, name)); err != nil {
			return err
		}
	}
	_ = os.Remove(c.directory) // This fails if other files remain.
	return nil
}

// DeleteData deletes the data directories of a stopped cluster with their copies, and keeps the logs.
func (c *Cluster) DeleteData() error {
	return os.RemoveAll(filepath.Join(c.directory, dataDirectoryName))
}

// WaitUntilStopped returns when ctx ends, or when any process stops a cluster that is not detached.
func (c *Cluster) WaitUntilStopped(ctx context.Context) {
	_ = pollUntil(ctx, 200*time.Millisecond, func() (bool, error) {
		_, err := os.Stat(c.getOwnerPath())
		return errors.Is(err, os.ErrNotExist), nil
	})
}

// pollUntil calls check every interval until it reports done or fails, or ctx ends.
func pollUntil(ctx context.Context, interval time.Duration, check func() (done bool, err error)) error {
	for {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
}
