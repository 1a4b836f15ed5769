package daemon

import (
	"context"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/periodic"
)

// A write touches replicas, shard records and hash tables all over the heap, so a busy node spends an eighth of its time on
// page walks. Transparent huge pages for the whole heap would make page faults wait for the kernel's compaction, and fill
// unused ranges. MADV_COLLAPSE of the ranges that are resident anyway does neither (journal/design/node-cpu.md).

const (
	hugePageSize = 2 << 20
	// A pass follows each collapseCheckInterval with minCollapseAllocationSize of allocations, about 15,000 entries a second.
	collapseCheckInterval     = time.Second
	minCollapseAllocationSize = 16 << 20
	// A range is collapsed if at most 1/maxAbsentDivisor of its pages is not resident, which bounds the added memory.
	maxAbsentDivisor = 8
	// A pass sleeps collapsePauseFactor times as long as it works, in pauses of at least periodic.Resolution.
	collapsePauseFactor = 4
	// The heap grows in an outage, when the node has the least processor time to spare.
	outagePauseFactor = 100
	maxOutagePause    = 2 * time.Second
	// The runtime may return a part of a huge page and use it again between two passes, so one pass in fullPassInterval
	// covers the collapsed ranges too.
	fullPassInterval = 30
)

// heapCollapser has the state of the passes over the heap.
type heapCollapser struct {
	// isInSync reports whether the node is in sync mode.
	isInSync func() bool
	// collapsed has the ranges for which MADV_COLLAPSE has succeeded. Each call interrupts all processors of the machine,
	// even for a range that is a huge page already.
	collapsed map[uintptr]bool
}

// runHeapCollapses returns when ctx ends. GODEBUG=disablethp=1 makes the kernel refuse each range, as one before 6.1 does.
func runHeapCollapses(ctx context.Context, isInSync func() bool) {
	collapser, passCount := heapCollapser{isInSync, map[uintptr]bool{}}, 0
	for start := readHeapCounters(); periodic.WaitForInterval(ctx, collapseCheckInterval) == nil; start = readHeapCounters() {
		if readHeapCounters().allocatedSize-start.allocatedSize < minCollapseAllocationSize {
			continue
		}
		if passCount++; passCount%fullPassInterval == 0 {
			clear(collapser.collapsed)
		}
		collapser.collapseResidentRanges(ctx)
	}
}

func (c *heapCollapser) collapseResidentRanges(ctx context.Context) {
	resumedAt := time.Now()
	for _, start := range listAnonymousRanges() {
		if !isMostlyResident(start) {
			delete(c.collapsed, start)
		} else if !c.collapsed[start] {
			// A failure leaves the range unchanged, and the next pass repeats the call.
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, start, hugePageSize, unix.MADV_COLLAPSE)
			c.collapsed[start] = errno == 0
		}
		if pause := c.computePause(time.Since(resumedAt)); pause >= periodic.Resolution {
			if periodic.WaitForInterval(ctx, pause) != nil {
				return
			}
			resumedAt = time.Now()
		}
	}
}

func (c *heapCollapser) computePause(workDuration time.Duration) time.Duration {
	if c.isInSync() {
		return collapsePauseFactor * workDuration
	}
	return min(outagePauseFactor*workDuration, maxOutagePause)
}

// listAnonymousRanges returns the address of each aligned range of hugePageSize in the writable, anonymous mappings of the
// process. Without /proc it returns none.
func listAnonymousRanges() (starts []uintptr) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Inode != 0 || !mapping.Perms.Write {
			continue
		}
		for start := (mapping.StartAddr + hugePageSize - 1) &^ (hugePageSize - 1); start+hugePageSize <= mapping.EndAddr; start += hugePageSize {
			starts = append(starts, start)
		}
	}
	return starts
}

func isMostlyResident(start uintptr) bool {
	var states [hugePageSize / 4096]byte
	pageCount, absentCount := hugePageSize/unix.Getpagesize(), 0
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugePageSize, uintptr(unsafe.Pointer(&states))); errno != 0 {
		return false // The range was unmapped meanwhile.
	}
	for _, state := range states[:pageCount] {
		absentCount += int(^state & 1)
	}
	return absentCount <= pageCount/maxAbsentDivisor
}
