package powerloss

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	deviceFileName = "device"
	deviceSize     = 2 << 30
	// sectorSize is the unit that the device writes atomically.
	sectorSize = 512
	// earlyWriteRate is the share of sectors that become durable before any flush, which tears and reorders writes.
	earlyWriteRate = 0.1
)

// cachedFile is a FUSE file that behaves like a disk with a volatile write cache. Its cache is the memory of the
// serving process, so SIGKILL is a power loss.
type cachedFile struct {
	fs.Inode
	mutex sync.Mutex
	// image holds the durable sectors, and cache the others by their offsets.
	image *os.File
	cache map[int64][sectorSize]byte
}

var _ interface {
	fs.NodeGetattrer
	fs.NodeOpener
	fs.NodeReader
	fs.NodeWriter
	fs.NodeFsyncer
} = (*cachedFile)(nil)

// serveDevice mounts a directory with one cachedFile, prints a line, and serves until its stdin ends.
func serveDevice(imagePath, mountPath string) error {
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	root, file := &fs.Inode{}, &cachedFile{image: image, cache: map[int64][sectorSize]byte{}}
	_, err = fs.Mount(mountPath, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(deviceFileName, root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	_, printError := fmt.Fprintln(os.Stdout)
	_, err = io.Copy(io.Discard, os.Stdin)
	return errors.Join(printError, err)
}

func (*cachedFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, deviceSize
	return fs.OK
}

// Open bypasses the page cache, so the kernel keeps no copy of a sector.
func (*cachedFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (f *cachedFile) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	errno := f.visitSectors(buffer, offset, func(sector []byte, position int64) (err error) {
		if cached, found := f.cache[position]; found {
			copy(sector, cached[:])
		} else {
			_, err = f.image.ReadAt(sector, position)
		}
		return err
	})
	return fuse.ReadResultData(buffer), errno
}

func (f *cachedFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(data)), f.visitSectors(data, offset, func(sector []byte, position int64) (err error) {
		f.cache[position] = [sectorSize]byte(sector)
		if rand.Float64() < earlyWriteRate {
			_, err = f.image.WriteAt(sector, position)
		}
		return err
	})
}

func (f *cachedFile) visitSectors(data []byte, offset int64, visit func(sector []byte, position int64) error) syscall.Errno {
	if offset%sectorSize != 0 || len(data)%sectorSize != 0 {
		return syscall.EINVAL
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for start := 0; start < len(data); start += sectorSize {
		if err := visit(data[start:start+sectorSize], offset+int64(start)); err != nil {
			return fs.ToErrno(err)
		}
	}
	return fs.OK
}

// Fsync receives the loop device's flushes. The order of a map is random, so an interrupted one persists any subset.
func (f *cachedFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for position, sector := range f.cache {
		if _, err := f.image.WriteAt(sector[:], position); err != nil {
			return fs.ToErrno(err)
		}
	}
	f.cache = map[int64][sectorSize]byte{}
	return fs.OK
}
