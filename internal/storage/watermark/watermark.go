// Package watermark keeps the last durable sequence of a node's log in memory that outlives the process.
//
// A disk cannot know that it was rolled back. A restarted process that finds a Record can: the Record is not
// on that disk, and it is updated after each sync and before anything that depends on the sync. A reboot
// erases the Record, and the node then needs the evidence of its peers.
package watermark

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/base"
)

// FileSuffix ends the name of a watermark's file.
const FileSuffix = ".watermark"

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	recordSize = int(unsafe.Sizeof(Record{}))
)

// Record describes the last process that ran on one data directory. The zero value describes none.
// Its fields are atomic so that their stores keep their order when the process is killed.
type Record struct {
	// bootHash identifies the boot that wrote the other fields. A file of an earlier boot may be stale.
	bootHash atomic.Uint64
	// diskID is zero while the following fields are invalid.
	diskID      atomic.Uint64
	incarnation atomic.Uint64
	sequence    atomic.Uint64
	// isVerified is set once the disk is known to hold all that any earlier process promised.
	isVerified atomic.Bool
	// runningUnixNs is the last argument of MarkRunning, or zero. A restart keeps it.
	runningUnixNs atomic.Int64
	// locationID is the result of ContinueLocation for the disk, or zero.
	locationID atomic.Uint64
}

// Map returns the Record in the file at path, which it creates if necessary. The mapping lasts until the
// process exits, because a write that is blocked on a stalled disk may still update it.
func Map(path string) (*Record, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, fmt.Errorf("stat %s: %w", path, err)
	}
	if int(status.Uid) != os.Geteuid() { // Every user can create files in /dev/shm.
		return nil, fmt.Errorf("%s belongs to uid=%d, expected %d", path, status.Uid, os.Geteuid())
	}
	// A store into a hole of a full file system would raise SIGBUS.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(recordSize)); err != nil {
		return nil, fmt.Errorf("allocate %s: %w", path, err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, recordSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	record := (*Record)(unsafe.Pointer(unsafe.SliceData(memory)))
	if bootHash := xxhash.Sum64(bootID); record.bootHash.Load() != bootHash {
		record.diskID.Store(0)
		record.runningUnixNs.Store(0)
		record.bootHash.Store(bootHash)
	}
	return record, nil
}

// GetWitness returns the last durable position of the disk with diskID, and whether that disk was verified.
// Both results are zero if the Record describes another disk or none.
func (r *Record) GetWitness(diskID uint64) (witness base.Witness, isVerified bool) {
	if r.diskID.Load() != diskID {
		return base.Witness{}, false
	}
	witness.Incarnation, witness.Sequence = base.IncarnationID(r.incarnation.Load()), base.LogSequence(r.sequence.Load())
	return witness, r.isVerified.Load()
}

// ContinueLocation returns the location ID of the last process on the disk with diskID, or else locationID. All directories that
// share a Record are one location, because it exposes each of them as soon as another one has run. It precedes BeginIncarnation.
func (r *Record) ContinueLocation(diskID, locationID uint64) uint64 {
	if r.diskID.Load() != diskID || r.locationID.Load() == 0 {
		r.locationID.Store(locationID)
	}
	return r.locationID.Load()
}

// BeginIncarnation describes a new process, whose first batch is durable.
func (r *Record) BeginIncarnation(diskID uint64, witness base.Witness, isVerified bool) {
	r.diskID.Store(0)
	r.incarnation.Store(uint64(witness.Incarnation))
	r.sequence.Store(uint64(witness.Sequence))
	r.isVerified.Store(isVerified)
	r.diskID.Store(diskID)
}

// SetSequence records a durable batch. It makes no system call.
func (r *Record) SetSequence(sequence base.LogSequence) { r.sequence.Store(uint64(sequence)) }

// MarkVerified records that the running process has verified its disk.
func (r *Record) MarkVerified() { r.isVerified.Store(true) }

// MarkRunning records that no copy can have replaced the node on this host before wallTime.
func (r *Record) MarkRunning(wallTime time.Time) { r.runningUnixNs.Store(wallTime.UnixNano()) }

// GetRunningUnixNs returns the last argument of MarkRunning in this boot, or zero.
func (r *Record) GetRunningUnixNs() int64 { return r.runningUnixNs.Load() }
