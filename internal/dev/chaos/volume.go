package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The ioctls of linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze   = 0xc0045877 // FIFREEZE
	ioctlThaw     = 0xc0045878 // FITHAW
	ioctlShutdown = 0x8004587d // EXT4_IOC_SHUTDOWN
	// shutdownWithoutFlush (EXT4_GOING_FLAGS_NOLOGFLUSH) writes neither cached data nor the journal.
	shutdownWithoutFlush = 2
)

// volumeSizePerNode is the size of a sparse image, not the space that it takes.
const volumeSizePerNode = 4 << 30

// volume is a loop-mounted ext4 file system that holds the data directories of some nodes.
type volume struct {
	trial     *trial
	imagePath string
	path      string
	isMounted bool
	isFrozen  bool
}

// moveToVolume restarts the named processes with their data directories on a new volume.
func (t *trial) moveToVolume(names ...string) *volume {
	path := filepath.Join(t.cluster.GetDirectory(), "volume-"+names[0])
	v := &volume{trial: t, path: path, imagePath: path + ".img"}
	restart := killProcesses(t, names...)
	t.runStep("move their data to a volume", func(ctx context.Context) error {
		t.cleanups = append(t.cleanups, v.removeVolume)
		size := fmt.Sprint(len(names)*volumeSizePerNode>>20, "M")
		if err := errors.Join(os.Mkdir(v.path, 0o755), runTool(ctx, "mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", v.imagePath, size)); err != nil {
			return err
		}
		if err := v.mountImage(ctx); err != nil {
			return err
		}
		for _, process := range t.listProcesses(names...) {
			destination := filepath.Join(v.path, process.Name)
			if err := os.CopyFS(destination, os.DirFS(process.DataDirectory)); err != nil {
				return err
			}
			if err := errors.Join(os.RemoveAll(process.DataDirectory), os.Symlink(destination, process.DataDirectory)); err != nil {
				return err
			}
		}
		return v.useDescriptor(unix.Syncfs)
	})
	restart()
	return v
}

func (v *volume) mountImage(ctx context.Context) error {
	err := runTool(ctx, "mount", "-o", "loop,noinit_itable", v.imagePath, v.path)
	v.isMounted = err == nil
	return err
}

func (v *volume) unmountImage() error {
	if !v.isMounted {
		return nil
	}
	v.isMounted = false
	return os.NewSyscallError("umount", unix.Unmount(v.path, 0))
}

// useDescriptor calls action with the volume's root. It never acts on the file system below the mount point.
func (v *volume) useDescriptor(action func(fd int) error) error {
	if !v.isMounted {
		return fmt.Errorf("%s is not mounted", v.path)
	}
	root, err := os.Open(v.path)
	if err != nil {
		return err
	}
	defer root.Close()
	var rootStat, parentStat unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &rootStat), unix.Stat(filepath.Dir(v.path), &parentStat)); err != nil {
		return err
	}
	if rootStat.Dev == parentStat.Dev {
		return fmt.Errorf("%s is not a mount point", v.path)
	}
	return action(int(root.Fd()))
}

func (v *volume) sendIoctl(request uint, argument int) error {
	return v.useDescriptor(func(fd int) error { return os.NewSyscallError("ioctl", unix.IoctlSetPointerInt(fd, request, argument)) })
}

func (v *volume) thawWrites() error {
	if !v.isFrozen {
		return nil
	}
	v.isFrozen = false
	return v.sendIoctl(ioctlThaw, 0)
}

// removeVolume thaws first, because a process that waits for a frozen file system cannot be killed.
func (v *volume) removeVolume() error {
	return errors.Join(v.thawWrites(), v.trial.cluster.Stop(), v.unmountImage(), os.Remove(v.path), os.Remove(v.imagePath))
}

// freezeWrites is a fault that blocks every write to the volume.
func (v *volume) freezeWrites(t *trial) func() {
	t.runStep("freeze the volume", func(context.Context) error {
		err := v.sendIoctl(ioctlFreeze, 0)
		v.isFrozen = err == nil
		return err
	})
	return func() { t.runStep("thaw the volume", func(context.Context) error { return v.thawWrites() }) }
}

// failWrites is a fault that discards the unsynced data, and fails every later write and sync with EIO.
// It can end only after the processes on the volume have exited.
func (v *volume) failWrites(t *trial) func() {
	t.runStep("shut the volume down without a flush", func(context.Context) error { return v.sendIoctl(ioctlShutdown, shutdownWithoutFlush) })
	return func() {
		t.runStep("mount the volume again", func(ctx context.Context) error {
			if err := v.unmountImage(); err != nil {
				return err
			}
			return v.mountImage(ctx)
		})
	}
}

// fillSpace is a fault that allocates all free blocks of the volume.
func (v *volume) fillSpace(t *trial) func() {
	path := filepath.Join(v.path, "filler")
	t.runStep("fill the volume", func(context.Context) error {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := unix.Fallocate(int(file.Fd()), 0, 0, volumeSizePerNode); !errors.Is(err, unix.ENOSPC) {
			return errors.Join(errors.New("fallocate did not fail with ENOSPC"), err)
		}
		return nil
	})
	return func() { t.runStep("free the volume's space", func(context.Context) error { return os.Remove(path) }) }
}
