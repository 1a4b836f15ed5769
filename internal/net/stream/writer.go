package stream

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// defaultTransferTimeout bounds a handshake, the reception of one frame, and one write.
	defaultTransferTimeout = 10 * time.Second
	maxPooledBufferSize    = 2 << 20
	// smallBatchSize is the size below which the cost of a write is mostly that of its system call.
	smallBatchSize = 8 << 10
	// maxChunkSize bounds the copy of a batch that a PolledSocket holds.
	maxChunkSize = 64 << 10
)

// outputBuffers lends a buffer for one write, so an idle connection holds none and a busy one allocates none.
var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// frameWriter queues frames without blocking. Its goroutine sends all that are queued with one write.
// To queue a frame, call lockBuffer, append to buffer and call unlockAndSend.
type frameWriter struct {
	mutex  sync.Mutex
	buffer []byte
	// pooled is the element of outputBuffers that buffer came from.
	pooled *[]byte
	// queuedSize and writtenSize count bytes since the connection opened. queuedSize excludes buffer.
	queuedSize, writtenSize int64
	closed                  bool
	// shouldYield lets other runnable goroutines add their frames before the next write. Otherwise the writing goroutine
	// runs as soon as the one that woke it blocks, and sends a single frame.
	shouldYield bool
	// changed signals new frames, a finished write and closing.
	changed sync.Cond
	// memory is the source of the bytes reserved for buffer and for the running write.
	memory                              Memory
	bufferReservation, writeReservation int64

	// polled and flushInline, which is writeInline bound once, are set by enableInlineWrites.
	polled      PolledConnection
	flushInline func()
	// isFlushScheduled is set while the event loop has a call of flushInline to make.
	isFlushScheduled bool
}

func newFrameWriter(memory Memory) *frameWriter {
	writer := &frameWriter{memory: memory}
	writer.changed.L = &writer.mutex
	return writer
}

// enableInlineWrites lets the event loop write the small batches that are queued during its iterations, which saves
// waking the writer's goroutine.
func (w *frameWriter) enableInlineWrites(polled PolledConnection) {
	w.polled, w.flushInline = polled, w.writeInline
}

// writeInline leaves a large batch, or one for a client that is behind, to the writer's goroutine.
func (w *frameWriter) writeInline() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFlushScheduled = false
	switch {
	case len(w.buffer) == 0:
	case len(w.buffer) > smallBatchSize || w.queuedSize > w.writtenSize || w.polled.Socket.GetBacklogSize() > 0:
		w.changed.Broadcast()
	default:
		if _, err := w.polled.Write(w.buffer); err != nil {
			w.closed = true
			w.changed.Broadcast()
		}
		w.queuedSize += int64(len(w.buffer))
		w.writtenSize = w.queuedSize
		w.releaseMemory(&w.bufferReservation)
		*w.pooled = w.buffer
		outputBuffers.Put(w.pooled)
		w.buffer, w.pooled = nil, nil
	}
}

func (w *frameWriter) lockBuffer() {
	w.mutex.Lock()
	if w.pooled == nil {
		w.pooled = outputBuffers.Get().(*[]byte)
		w.buffer = (*w.pooled)[:0]
	}
}

func (w *frameWriter) unlockAndSend() {
	if w.closed {
		w.buffer = nil
	}
	isInline := w.flushInline != nil && !w.closed && len(w.buffer) <= smallBatchSize
	if isInline && !w.isFlushScheduled {
		isInline = w.polled.Socket.ScheduleFlush(w.flushInline)
		w.isFlushScheduled = isInline
	}
	w.mutex.Unlock()
	if !isInline {
		w.changed.Broadcast()
	}
}

// sendEmptyFrame queues a frame with no payload.
func (w *frameWriter) sendEmptyFrame(kind frameKind, tag uint64) {
	w.lockBuffer()
	w.buffer = appendHeader(w.buffer, kind, tag)
	w.unlockAndSend()
}

// getBacklog returns the number of unwritten bytes. The caller holds mutex.
func (w *frameWriter) getBacklog() int64 { return w.queuedSize + int64(len(w.buffer)) - w.writtenSize }

// waitForBacklog blocks until at most limit unreserved bytes are unwritten, and returns writtenSize. It calls
// beforeWait, without the mutex, if it has to block.
func (w *frameWriter) waitForBacklog(limit int64, beforeWait func()) int64 {
	isAboveLimit := func() bool { return !w.closed && w.getBacklog()-w.bufferReservation-w.writeReservation > limit }
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isAboveLimit() {
		w.mutex.Unlock()
		beforeWait()
		w.mutex.Lock()
	}
	for isAboveLimit() {
		w.changed.Wait()
	}
	return w.writtenSize
}

// reserveMemory reserves size bytes until buffer is written. The caller holds mutex.
func (w *frameWriter) reserveMemory(size int64) bool {
	if w.closed || !w.memory.TryAcquire(size) {
		return false
	}
	w.bufferReservation += size
	return true
}

func (w *frameWriter) releaseMemory(reservation *int64) {
	if *reservation > 0 {
		w.memory.Release(*reservation)
		*reservation = 0
	}
}

// close drops the queued frames and all later ones.
func (w *frameWriter) close() {
	w.mutex.Lock()
	w.closed = true
	w.releaseMemory(&w.bufferReservation)
	w.releaseMemory(&w.writeReservation)
	w.unlockAndSend()
}

// writeFrames runs until the writer is closed or a write fails, and then closes connection.
func (w *frameWriter) writeFrames(connection net.Conn, transferTimeout time.Duration) {
	defer connection.Close()
	defer w.close()
	var deadline time.Time
	for batch := w.takeBatch(); batch != nil; batch = w.takeBatch() {
		// Moving a deadline costs more than reading the clock, so it moves in steps.
		if time.Until(deadline) < transferTimeout*9/10 {
			deadline = time.Now().Add(transferTimeout)
			_ = connection.SetWriteDeadline(deadline)
		}
		if w.writeBatch(connection, *batch, deadline) != nil {
			return
		}
		if cap(*batch) <= maxPooledBufferSize {
			outputBuffers.Put(batch)
		}
	}
}

// writeBatch returns once the kernel has taken batch.
func (w *frameWriter) writeBatch(connection net.Conn, batch []byte, deadline time.Time) error {
	if w.polled.Socket == nil {
		_, err := connection.Write(batch)
		return err
	}
	for chunk := range slices.Chunk(batch, maxChunkSize) {
		if _, err := connection.Write(chunk); err != nil {
			return err
		}
		if err := w.polled.Socket.WaitForDrain(deadline); err != nil {
			return err
		}
	}
	return nil
}

// takeBatch accounts for the previous write and waits for the next batch, which is nil after close.
func (w *frameWriter) takeBatch() *[]byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writtenSize = w.queuedSize
	w.releaseMemory(&w.writeReservation)
	w.changed.Broadcast()
	for len(w.buffer) == 0 && !w.closed {
		w.changed.Wait()
	}
	if w.shouldYield && len(w.buffer) < smallBatchSize {
		w.mutex.Unlock()
		runtime.Gosched()
		w.mutex.Lock()
	}
	w.shouldYield = false
	if w.closed {
		return nil
	}
	batch := w.pooled
	*batch, w.buffer, w.pooled = w.buffer, nil, nil
	w.queuedSize += int64(len(*batch))
	w.writeReservation, w.bufferReservation = w.bufferReservation, 0
	return batch
}
