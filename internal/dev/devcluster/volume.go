package devcluster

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

// Volume is a loop-mounted ext4 file system that holds the data directories of some processes. It needs root.
type Volume struct {
	cluster   *Cluster
	imagePath string
	path      string
	isMounted bool
	isFrozen  bool
}

// MoveToVolume kills the named processes, and moves their data directories to a new Volume.
func (c *Cluster) MoveToVolume(ctx context.Context, names ...string) (*Volume, error) {
	path := filepath.Join(c.directory, "volume-"+names[0])
	v := &Volume{cluster: c, path: path, imagePath: path + ".img"}
	if err := v.createImage(ctx, names); err != nil {
		return nil, errors.Join(err, v.Remove())
	}
	return v, nil
}

func (v *Volume) createImage(ctx context.Context, names []string) error {
	size := fmt.Sprint(len(names)*volumeSizePerNode>>20, "M")
	err := runTool(ctx, "mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", v.imagePath, size)
	if err = errors.Join(err, os.Mkdir(v.path, 0o755)); err != nil {
		return err
	}
	if err := v.mountImage(ctx); err != nil {
		return err
	}
	err = v.cluster.applyWhileStopped(ctx, names, func(directory string) error {
		destination := filepath.Join(v.path, filepath.Base(directory))
		if err := os.CopyFS(destination, os.DirFS(directory)); err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(directory), os.Symlink(destination, directory))
	})
	return errors.Join(err, v.useDescriptor(unix.Syncfs))
}

func (v *Volume) mountImage(ctx context.Context) error {
	err := runTool(ctx, "mount", "-o", "loop,noinit_itable", v.imagePath, v.path)
	v.isMounted = err == nil
	return err
}

func (v *Volume) unmountImage() error {
	if !v.isMounted {
		return nil
	}
	v.isMounted = false
	return os.NewSyscallError("umount", unix.Unmount(v.path, 0))
}

// useDescriptor calls action with the volume's root. It never acts on the file system below the mount point.
func (v *Volume) useDescriptor(action func(fd int) error) error {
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

func (v *Volume) sendIoctl(request uint, argument int) error {
	return v.useDescriptor(func(fd int) error { return os.NewSyscallError("ioctl", unix.IoctlSetPointerInt(fd, request, argument)) })
}

// Remove stops the cluster and deletes the volume. It thaws first, because a process that waits for a frozen file
// system cannot be killed.
func (v *Volume) Remove() error {
	return errors.Join(v.ThawWrites(context.Background()), v.cluster.Stop(), v.unmountImage(), os.Remove(v.path), os.Remove(v.imagePath))
}

// FreezeWrites blocks every write to the volume.
func (v *Volume) FreezeWrites(context.Context) error {
	err := v.sendIoctl(ioctlFreeze, 0)
	v.isFrozen = err == nil
	return err
}

// ThawWrites reverts FreezeWrites.
func (v *Volume) ThawWrites(context.Context) error {
	if !v.isFrozen {
		return nil
	}
	v.isFrozen = false
	return v.sendIoctl(ioctlThaw, 0)
}

// FailWrites discards the unsynced data, and fails every later write and sync with EIO.
func (v *Volume) FailWrites(context.Context) error {
	return v.sendIoctl(ioctlShutdown, shutdownWithoutFlush)
}

// RemountImage reverts FailWrites. The processes on the volume must have exited.
func (v *Volume) RemountImage(ctx context.Context) error {
	if err := v.unmountImage(); err != nil {
		return err
	}
	return v.mountImage(ctx)
}

func (v *Volume) getFillerPath() string { return filepath.Join(v.path, "filler") }

// FillSpace allocates all free blocks of a volume with one data directory.
func (v *Volume) FillSpace(context.Context) error {
	file, err := os.Create(v.getFillerPath())
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, volumeSizePerNode); !errors.Is(err, unix.ENOSPC) {
		return errors.Join(errors.New("fallocate did not fail with ENOSPC"), err)
	}
	return nil
}

// FreeSpace reverts FillSpace.
func (v *Volume) FreeSpace(context.Context) error { return os.Remove(v.getFillerPath()) }
