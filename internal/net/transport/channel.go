package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/poller"
)

const (
	// queueLifetime is how long frames wait for a connection: they are dropped after 1 to 2 lifetimes.
	queueLifetime = 500 * time.Millisecond
	// retireTimeout is how long a replaced connection may still deliver frames.
	retireTimeout = 2 * time.Second
	// collisionWindow is the time within which two connections count as dialed simultaneously.
	collisionWindow   = time.Second
	minRedialInterval = 10 * time.Millisecond
	maxRedialInterval = 200 * time.Millisecond
	// maxRecordSize is the plaintext of a full TLS record.
	maxRecordSize = 16 << 10
)

// connection is an established peer connection. It carries frames in both directions.
type connection struct {
	socket *poller.Socket
	// stream is socket, or TLS over it.
	stream net.Conn
	// isPreferred marks a connection that the node with the lower ID dialed.
	isPreferred   bool
	establishedAt time.Time
}

// channel is one lane of one peer.
type channel struct {
	transport *Transport
	peer      *peer
	lane      env.Lane
	// backoffReset is unbuffered, so it reaches only a dial that waits for its next attempt.
	backoffReset chan struct{}

	mutex   sync.Mutex // Guards the fields below.
	current *connection
	// isStalled stops writes to current and starts a dial. Whichever of the two answers first is kept.
	isStalled bool
	// needsCheck is set by a write, and cleared once the kernel reports it as acknowledged.
	needsCheck bool
	// oldQueue and queue hold encoded frames while there is no usable connection.
	oldQueue, queue []byte
	queueStartedAt  time.Time
	cancelDial      context.CancelFunc
	scratch         []byte
	// excessSize is the part of Transport.excessSize that current had at the last updateExcessSizeLocked.
	excessSize int
}

func (c *channel) isUsableLocked() bool { return c.current != nil && !c.isStalled }

// sendFrame reports whether frame was written or queued.
func (c *channel) sendFrame(frame []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isUsableLocked() {
		if !c.hasRoomLocked(frame) {
			return false
		}
		if c.writeLocked(c.encodeFrameLocked(frame)) {
			return true
		}
	}
	if len(c.oldQueue)+len(c.queue) >= maxBacklogSizes[c.lane] {
		return false
	}
	if len(c.queue) == 0 {
		c.queueStartedAt = time.Now()
	}
	c.queue = appendFrame(c.queue, frame)
	c.startDialLocked()
	return true
}

func (c *channel) encodeFrameLocked(frame []byte) (head, tail []byte) {
	if len(frame) > wire.MaxFrameSize {
		return appendFrame(nil, frame), nil
	}
	// The length shares a TLS record with the start of the frame. The rest needs no copy.
	headSize := min(len(frame), maxRecordSize-lengthSize)
	c.scratch = append(binary.LittleEndian.AppendUint32(c.scratch[:0], uint32(len(frame))), frame[:headSize]...)
	return c.scratch, frame[headSize:]
}

// writeLocked writes encoded frames, in two parts, to the current connection, and closes it if that fails.
func (c *channel) writeLocked(head, tail []byte) bool {
	c.needsCheck = true
	c.current.socket.Cork()
	_, err := c.current.stream.Write(head)
	if err == nil && len(tail) > 0 {
		_, err = c.current.stream.Write(tail)
	}
	if errors.Join(err, c.current.socket.Uncork()) == nil {
		return true
	}
	_ = c.current.socket.Close()
	c.current = nil
	return false
}

// resumeLocked makes the current connection usable and writes the queued frames to it.
func (c *channel) resumeLocked() {
	c.isStalled = false
	if len(c.oldQueue)+len(c.queue) > 0 {
		c.writeLocked(c.oldQueue, c.queue)
	}
	c.oldQueue, c.queue = nil, nil
}

// checkProgress expires queued frames and detects a connection that loses packets.
func (c *channel) checkProgress(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateExcessSizeLocked()
	if now.Sub(c.queueStartedAt) >= queueLifetime {
		c.oldQueue, c.queue, c.queueStartedAt = c.queue, nil, now
	}
	if c.current == nil {
		if len(c.oldQueue)+len(c.queue) == 0 {
			c.stopDialLocked()
		}
		return
	}
	if !c.needsCheck {
		return
	}
	state := readSocketState(c.current.socket)
	c.needsCheck = !state.isIdle
	if state.isStalled {
		c.isStalled = true
		c.startDialLocked()
	} else if c.isStalled {
		c.stopDialLocked()
		c.resumeLocked()
	}
}

// socketState is what the kernel knows about the sending half of a connection.
type socketState struct {
	// isStalled means that a retransmission timeout or a window probe has had no answer yet. A
	// receiver that is only slow or paused still acknowledges both.
	isStalled bool
	// isIdle means that everything written has been acknowledged.
	isIdle bool
}

func readSocketState(socket *poller.Socket) (state socketState) {
	// It fails only on a closed connection, whose reader has already noticed.
	if info, err := socket.GetTCPInfo(); err == nil {
		state.isIdle = info.Unacked == 0 && info.Notsent_bytes == 0
		state.isStalled = !state.isIdle && (info.Retransmits > 0 || info.Probes > 1)
	}
	return state
}

// adoptConnection makes candidate the current connection, unless it lost a simultaneous dial. Both
// sides apply the same rule, so they keep the same connection.
func (c *channel) adoptConnection(candidate *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, dialsPreferred := c.current, c.transport.options.Self.ID < c.peer.id
	switch {
	case previous == nil:
	case c.isStalled:
		// A reset discards the unacknowledged bytes, which would otherwise arrive seconds late.
		previous.socket.Reset()
	case previous.isPreferred && !candidate.isPreferred && candidate.establishedAt.Sub(previous.establishedAt) < collisionWindow:
		candidate.retire(!dialsPreferred)
		return
	default:
		previous.retire(!dialsPreferred || !candidate.isPreferred)
	}
	c.current = candidate
	// A preferred dial runs to the end of its attempt. The peer may have adopted it already, and retired candidate.
	if candidate.isPreferred || !dialsPreferred {
		c.stopDialLocked()
	}
	c.resumeLocked()
}

// retire ends the connection, and frames in flight in either direction are still delivered. endsSending is false if
// the peer may not have adopted the successor yet: it would dial again, and it ends this connection itself.
func (c *connection) retire(endsSending bool) {
	if endsSending {
		c.socket.CloseWriteAfterDrain()
	}
	_ = c.socket.SetDeadline(time.Now().Add(retireTimeout))
}

// releaseConnection is called when nothing more can be read from closed.
func (c *channel) releaseConnection(closed *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == closed {
		c.current, c.isStalled = nil, false
		// The dial shows at once whether the peer's process has ended. The age keeps failures from repeating without a pause.
		if c.lane == env.LaneControl && time.Since(closed.establishedAt) > collisionWindow {
			c.startDialLocked()
		}
	}
	_ = closed.stream.Close()
}

// disconnect closes the current connection and ends a dial in progress.
func (c *channel) disconnect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopDialLocked()
	if c.current != nil {
		_ = c.current.socket.Close()
		c.current, c.isStalled = nil, false
	}
}

func (c *channel) startDialLocked() {
	if c.cancelDial == nil {
		ctx, cancel := context.WithCancel(c.transport.ctx)
		c.cancelDial = cancel
		c.transport.startGoroutine(func() { c.dialUntilConnected(ctx) })
	}
}

func (c *channel) stopDialLocked() {
	if c.cancelDial != nil {
		c.cancelDial()
		c.cancelDial = nil
	}
}

// stopUnneededDial ends the dial of ctx if there is a usable connection, and reports whether that dial has ended.
func (c *channel) stopUnneededDial(ctx context.Context) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ctx.Err() == nil && c.isUsableLocked() {
		c.stopDialLocked()
	}
	return ctx.Err() != nil
}

func (c *channel) resetBackoff() {
	select {
	case c.backoffReset <- struct{}{}:
	default:
	}
}

func (c *channel) dialUntilConnected(ctx context.Context) {
	timeout := dial.FirstHandshakeTimeout
	for interval := minRedialInterval; !c.stopUnneededDial(ctx); interval = min(2*interval, maxRedialInterval) {
		established, err := c.transport.dialPeer(ctx, c.peer, c.lane, timeout)
		if err == nil {
			c.transport.serveConnection(c, established)
			return
		}
		if c.stopUnneededDial(ctx) {
			return
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout = dial.HandshakeTimeout
		}
		if onRefusal := c.transport.options.OnRefusal; onRefusal != nil && isProcessAbsent(err) {
			onRefusal(c.peer.id)
		}
		c.transport.logDialFailure(c.peer, err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}
