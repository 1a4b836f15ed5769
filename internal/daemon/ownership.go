package daemon

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/periodic"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// storeCheckInterval bounds the time for which a process works on a store that was deleted or replaced.
const storeCheckInterval = 100 * time.Millisecond

func (p *Process) getOwner() datadir.Owner {
	return datadir.Owner{ClusterName: p.Cluster.Name, IsController: p.Self.Role == topology.RoleController, NodeID: uint16(p.Self.ID)}
}

// mapWatermark returns the watermark of the process. It is found by the addresses or by the data directory, so it also
// covers the writes of a predecessor that ran on a copy of that directory. A service manager sets RUNTIME_DIRECTORY.
func (p *Process) mapWatermark() (*watermark.Record, error) {
	dataDirectory, err := filepath.Abs(p.Self.DataDirectory)
	if err != nil {
		return nil, err
	}
	makeName := func(key string) string { return fmt.Sprintf("twinkv-%d-%016x", os.Geteuid(), xxhash.Sum64String(key)) }
	identity := fmt.Sprintln(p.Cluster.Name, p.Self.ID, p.Self.Addresses.Peer, p.Self.Addresses.GRPC)
	record, err := watermark.MapShared(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm"), makeName(identity), makeName(dataDirectory))
	if err != nil {
		return nil, fmt.Errorf("open the watermark in RUNTIME_DIRECTORY: %w", err)
	}
	return record, nil
}

// computeLocationID returns a nonzero hash of the host and of the directory at storePath, which a reboot keeps and a copy changes.
// A needless change only counts as a move, so it omits each property that the system does not provide.
func (p *Process) computeLocationID(storePath string) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, storePath, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return 0, fmt.Errorf("statx %s: %w", storePath, err)
	}
	hostName, _ := os.Hostname()
	machineID, _ := os.ReadFile("/etc/machine-id")
	productUUID, _ := os.ReadFile("/sys/class/dmi/id/product_uuid")
	host := fmt.Sprintf("%q %q %q %q", hostName, machineID, productUUID, p.Self.Addresses.Peer)
	return xxhash.Sum64String(fmt.Sprintln(host, status.Ino, status.Btime.Sec, status.Btime.Nsec)) | 1, nil
}

// claimStore marks a store that its machine has opened, and stops machineLoop once the store is no longer at
// storePath. Writes to the open files of a deleted directory succeed, but no restart would find them.
func (p *Process) claimStore(machineLoop *loop.Loop, storePath string) error {
	logPath := filepath.Join(storePath, datadir.LogDirectory)
	opened, err := os.Stat(logPath)
	if err != nil {
		return err
	}
	go func() {
		for periodic.WaitForInterval(machineLoop.GetContext(), storeCheckInterval) == nil {
			if err := checkLogDirectory(logPath, opened); err != nil {
				machineLoop.Stop(err)
			}
		}
	}()
	return p.getOwner().MarkStore(storePath)
}

// checkLogDirectory needs no file descriptor. The lock keeps the directory open, so its inode is not reused.
func checkLogDirectory(logPath string, opened os.FileInfo) error {
	current, err := os.Stat(logPath)
	if err == nil {
		_, err = os.Stat(filepath.Join(logPath, datadir.LogManifest))
	}
	if err != nil {
		return fmt.Errorf("the data directory was deleted or has failed under the running process: %w", err)
	}
	if !os.SameFile(current, opened) {
		return fmt.Errorf("%s was replaced under the running process", logPath)
	}
	return nil
}
