package link

import (
	"bytes"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	never = time.Duration(math.MaxInt64)
	// maxInFlightSize is the window of one flow. Beyond it, the sender feels backpressure.
	maxInFlightSize = 8 << 20
	// maxRetainedBufferSize bounds the capacity that an idle flow keeps.
	maxRetainedBufferSize = 1 << 20
	// readAhead lets a flow queue its next turn before the last has left, so that a late timer does not idle the link.
	readAhead = 500 * time.Microsecond
)

// segment is a run of buffered bytes with one delivery time. Size zero is the end of the stream.
type segment struct {
	size  int
	dueAt time.Duration
}

// flow is one direction of one connection. Only its event loop touches it.
type flow struct {
	id       uint64
	from, to endpoint
	lane     env.Lane
	wire     *wire
	// source is the descriptor that the flow reads. It writes to reverse.source.
	source  int
	reverse *flow

	isCut bool
	delay time.Duration
	// hasLoss means that a cut has discarded bytes or the end of the stream.
	hasLoss bool

	buffer   bytes.Buffer
	segments []segment
	// dueSize is the number of buffered bytes whose delivery time has passed.
	dueSize    int
	nextReadAt time.Duration

	isReadable bool
	// hasHangup keeps isReadable set after a short read, because no further event will report the end.
	hasHangup      bool
	hasReadEnd     bool
	isWriteBlocked bool
	// isFinished means that nothing more will be written.
	isFinished bool

	deadline  time.Duration
	heapIndex int
}

func (f *flow) canRead() bool {
	return f.isReadable && !f.hasReadEnd && !f.isFinished &&
		(f.isCut || !f.isWriteBlocked && f.buffer.Len() < maxInFlightSize)
}

// computeDeadline returns when the flow has work that no socket event will announce.
func (f *flow) computeDeadline() time.Duration {
	deadline := never
	if len(f.segments) > 0 && !f.isWriteBlocked {
		deadline = f.segments[0].dueAt
	}
	if f.canRead() {
		deadline = min(deadline, f.nextReadAt)
	}
	return deadline
}

// readSegment takes one turn's worth of bytes from the sender and schedules their delivery.
func (f *flow) readSegment(now time.Duration, link *conditions, scratch []byte) {
	if !f.isCut {
		scratch = scratch[:computeTurnSize(link.bytesPerSecond)]
	}
	size, errno := callSocket(unix.SYS_RECVFROM, f.source, scratch)
	if errno == unix.EAGAIN {
		f.isReadable = false
		return
	}
	f.hasReadEnd = size == 0
	f.isReadable = size == len(scratch) || f.hasHangup
	if f.isCut {
		f.hasLoss = true
		return
	}
	sentAt := f.wire.transmit(now, f.lane, size, link.bytesPerSecond)
	f.nextReadAt = sentAt - readAhead
	f.buffer.Write(scratch[:size])
	f.segments = append(f.segments, segment{size: size, dueAt: sentAt + f.delay + computeGrayDelay(f.id, sentAt, link.grayStall)})
}

// writeDueBytes delivers the bytes whose time has come, in order, with one system call.
func (f *flow) writeDueBytes(now time.Duration) {
	dueCount := 0
	for ; dueCount < len(f.segments) && f.segments[dueCount].dueAt <= now; dueCount++ {
		f.dueSize += f.segments[dueCount].size
	}
	f.segments = f.segments[:copy(f.segments, f.segments[dueCount:])]
	if f.dueSize > 0 {
		size, errno := callSocket(unix.SYS_SENDTO, f.reverse.source, f.buffer.Bytes()[:f.dueSize])
		if errno != 0 && errno != unix.EAGAIN {
			f.isFinished, f.segments, f.buffer = true, nil, bytes.Buffer{}
			return
		}
		f.buffer.Next(size)
		f.dueSize -= size
		f.isWriteBlocked = f.dueSize > 0
	}
	if f.buffer.Len() == 0 && f.buffer.Cap() > maxRetainedBufferSize {
		f.buffer = bytes.Buffer{}
	}
	if f.hasReadEnd && !f.hasLoss && f.dueSize == 0 && len(f.segments) == 0 {
		// This fails only if the receiver is gone too, which the reverse flow notices.
		_ = unix.Shutdown(f.reverse.source, unix.SHUT_WR)
		f.isFinished = true
	}
}

// isConnectionOver reports whether closing both sockets tells neither process anything new.
func (f *flow) isConnectionOver() bool {
	if f.hasLoss || f.reverse.hasLoss {
		return f.hasReadEnd && f.reverse.hasReadEnd
	}
	return f.isFinished && f.reverse.isFinished
}

// callSocket performs recvfrom or sendto on a non-blocking socket. The size is zero on error.
func callSocket(trap uintptr, fd int, data []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), 0
}

// flowHeap orders flows by deadline. It implements heap.Interface.
type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap) Push(item any) {
	f := item.(*flow)
	f.heapIndex = len(*h)
	*h = append(*h, f)
}

func (h *flowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
