package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// These suffixes name the siblings of a data directory.
const (
	savedSuffix     = ".saved"
	unmountedSuffix = ".unmounted"
)

// applyWhileStopped kills the targets, and calls change with the data directory of each.
func (c *Cluster) applyWhileStopped(ctx context.Context, targets []string, change func(directory string) error) error {
	return c.runLocked(func() error {
		if err := c.killLocked(ctx, targets); err != nil {
			return err
		}
		processes, err := c.selectProcesses(targets)
		for _, process := range processes {
			err = errors.Join(err, change(process.DataDirectory))
		}
		return err
	})
}

// applyWhilePaused calls action with the data directory of name, while that process changes no file.
func (c *Cluster) applyWhilePaused(ctx context.Context, name string, action func(directory string) error) error {
	process, err := c.FindServer(name)
	if err != nil {
		return err
	}
	if process.State != StateRunning {
		return action(process.DataDirectory)
	}
	if err := c.PauseProcesses(ctx, name); err != nil {
		return err
	}
	return errors.Join(action(process.DataDirectory), c.ResumeProcesses(ctx, name))
}

// WipeProcesses kills the targets and deletes their data directories.
func (c *Cluster) WipeProcesses(ctx context.Context, targets ...string) error {
	return c.applyWhileStopped(ctx, targets, os.RemoveAll)
}

// DeleteOpenDisk deletes the data directory of name, and lets that process run on.
func (c *Cluster) DeleteOpenDisk(ctx context.Context, name string) error {
	return c.applyWhilePaused(ctx, name, os.RemoveAll)
}

// SaveDisk copies the data directory of name for RestoreDisk, and replaces an earlier copy.
func (c *Cluster) SaveDisk(ctx context.Context, name string) error {
	return c.applyWhilePaused(ctx, name, func(directory string) error {
		return errors.Join(os.RemoveAll(directory+savedSuffix), os.CopyFS(directory+savedSuffix, os.DirFS(directory)))
	})
}

// RestoreDisk kills name, and moves the copy of SaveDisk over its data directory.
func (c *Cluster) RestoreDisk(ctx context.Context, name string) error {
	return c.replaceDisk(ctx, name, savedSuffix)
}

// UnmountDisk kills name and hides its data directory, as if its volume were not mounted.
func (c *Cluster) UnmountDisk(ctx context.Context, name string) error {
	return c.applyWhileStopped(ctx, []string{name}, func(directory string) error {
		return os.Rename(directory, directory+unmountedSuffix)
	})
}

// MountDisk kills name and reverts UnmountDisk.
func (c *Cluster) MountDisk(ctx context.Context, name string) error {
	return c.replaceDisk(ctx, name, unmountedSuffix)
}

// replaceDisk changes nothing unless the sibling with suffix exists.
func (c *Cluster) replaceDisk(ctx context.Context, name, suffix string) error {
	process, err := c.FindServer(name)
	if err != nil {
		return err
	}
	if _, err := os.Stat(process.DataDirectory + suffix); err != nil {
		return fmt.Errorf("%s has no copy of its data directory: %w", name, err)
	}
	return c.applyWhileStopped(ctx, []string{name}, func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+suffix, directory))
	})
}

// ExchangeDisks kills two processes, and gives each the data directory of the other.
func (c *Cluster) ExchangeDisks(ctx context.Context, firstName, secondName string) error {
	first, firstErr := c.FindServer(firstName)
	second, secondErr := c.FindServer(secondName)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	if err := c.KillProcesses(ctx, firstName, secondName); err != nil {
		return err
	}
	return os.NewSyscallError("renameat2",
		unix.Renameat2(unix.AT_FDCWD, first.DataDirectory, unix.AT_FDCWD, second.DataDirectory, unix.RENAME_EXCHANGE))
}
