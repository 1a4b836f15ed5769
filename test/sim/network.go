package sim

import (
	"encoding/binary"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
)

const (
	maxProcessCount = 32
	// MaxRetransmissionTime bounds how long a frame that cannot be delivered is tried again.
	MaxRetransmissionTime  = 2 * time.Second
	retransmissionInterval = 200 * time.Millisecond
)

// Frame is a message between two processes.
type Frame struct {
	From, To *Process
	Lane     env.Lane
	Header   wire.Header
	Payload  []byte

	Data []byte
	// store is the sender's record, if it is an admitted storage node.
	store     *storeRecord
	expiresAt time.Duration
}

// IsLivenessCheck reports whether f is a heartbeat or a probe. A Filter that passes those causes no failover.
func (f *Frame) IsLivenessCheck() bool {
	return f.Header.Kind == wire.KindHeartbeat || f.Header.Kind == wire.KindProbe
}

// Network connects the processes. The frames of a lane arrive in order, except around a reconnection. A
// frame that meets a blocked route or a stopped process is either lost or retransmitted for a while.
type Network struct {
	// LossRate is the probability that a frame ends its connection: it is lost, and later frames may
	// overtake earlier ones.
	LossRate float64
	// LinkJitter is the maximum random delay that is added between the sites.
	LinkJitter time.Duration
	// LinkBytesPerSecond limits each direction between the sites. Zero means no limit.
	LinkBytesPerSecond int
	// GetExtraDelay, if set, returns a delay for each frame. Later frames of its lane wait for it.
	GetExtraDelay func(*Frame) time.Duration
	// Filter, if set, sees each frame as it is sent, and drops it by returning false.
	Filter func(*Frame) bool

	cluster   *Cluster
	routes    [maxProcessCount][maxProcessCount]route
	busyUntil [base.SiteCount]time.Duration
}

// route is one direction between two processes.
type route struct {
	blockCount  int
	LastArrival [env.LaneCount]time.Duration
	// sentAt and deliveredAt are the last times that a frame entered the route, and reached its machine.
	sentAt, deliveredAt time.Duration
	// stalled holds the frames that wait for a retransmission.
	stalled [env.LaneCount][]*Frame
}

func (n *Network) GetRoute(from, to *Process) *route {
	return &n.routes[from.Spec.ID-1][to.Spec.ID-1]
}

// BlockOneWay stops the frames from senders to receivers. The result undoes it, and may be called repeatedly.
func (n *Network) BlockOneWay(senders, receivers []*Process) (heal func()) {
	change := func(delta int) {
		for _, from := range senders {
			for _, to := range receivers {
				if from != to {
					n.GetRoute(from, to).blockCount += delta
				}
			}
		}
	}
	n.cluster.Logf("block %v -> %v", senders, receivers)
	change(1)
	isHealed := false
	return func() {
		if !isHealed {
			n.cluster.Logf("unblock %v -> %v", senders, receivers)
			isHealed = true
			change(-1)
		}
	}
}

// Block stops the frames between two sets of processes in both directions.
func (n *Network) Block(left, right []*Process) (heal func()) {
	healForward, healBackward := n.BlockOneWay(left, right), n.BlockOneWay(right, left)
	return func() { healForward(); healBackward() }
}

// CutLink blocks the two sites from each other.
func (n *Network) CutLink() (heal func()) { return n.Block(n.cluster.GetSite(0), n.cluster.GetSite(1)) }

func (n *Network) sendFrame(from, to *Process, lane env.Lane, data []byte) {
	c := n.cluster
	header, payload, err := wire.DecodeFrame(data)
	if err != nil || len(data) > wire.MaxFrameSize && header.Kind != wire.KindControl || len(data) > wire.MaxControlFrameSize {
		c.Failf("%s sent an invalid frame of %d bytes: %v", from, len(data), err)
	}
	frame := &Frame{From: from, To: to, Lane: lane, Header: header, Payload: payload, Data: data}
	c.recordDigest(data)
	c.checkFrame(frame)
	route := n.GetRoute(from, to)
	route.sentAt = c.now
	if n.Filter != nil && !n.Filter(frame) {
		return
	}
	if n.LossRate > 0 && c.DrawChance(n.LossRate) {
		route.LastArrival[lane] = 0
		return
	}
	arrival := max(c.now+n.drawDelay(frame), route.LastArrival[lane])
	route.LastArrival[lane] = arrival
	c.Schedule(arrival-c.now, func() { n.receiveFrame(route, frame) })
}

func (n *Network) drawDelay(frame *Frame) time.Duration {
	c := n.cluster
	delay := c.DrawDuration(20*time.Microsecond, 200*time.Microsecond)
	if n.LossRate > 0 && c.DrawChance(n.LossRate) {
		delay += c.DrawDuration(0, 3*retransmissionInterval)
	}
	if n.GetExtraDelay != nil {
		delay += n.GetExtraDelay(frame)
	}
	site := frame.From.Spec.Site
	if site == frame.To.Spec.Site {
		return delay
	}
	if n.LinkBytesPerSecond > 0 {
		backlog := min(max(n.busyUntil[site]-c.now, 0), MaxRetransmissionTime)
		backlog += time.Second * time.Duration(len(frame.Data)) / time.Duration(n.LinkBytesPerSecond)
		n.busyUntil[site], delay = c.now+backlog, delay+backlog
	}
	return delay + 700*time.Microsecond + c.DrawDuration(0, n.LinkJitter)
}

func (n *Network) receiveFrame(route *route, frame *Frame) {
	c, stalled := n.cluster, &route.stalled[frame.Lane]
	if len(*stalled) == 0 && n.tryDelivery(route, frame) {
		return
	}
	if len(*stalled) == 0 {
		n.refuseConnection(route, frame)
		if c.DrawChance(0.5) {
			return
		}
		n.scheduleRetransmission(route, stalled)
	}
	frame.expiresAt = c.now + c.DrawDuration(0, MaxRetransmissionTime)
	*stalled = append(*stalled, frame)
}

// refuseConnection tells the sender of frame that the receiver's host runs without its process.
func (n *Network) refuseConnection(route *route, frame *Frame) {
	isBlocked := route.blockCount+n.GetRoute(frame.To, frame.From).blockCount > 0
	if sender := frame.From.GetNode(); sender != nil && !isBlocked && !frame.To.isPowerOff {
		frame.From.Call(func() { sender.ReceiveRefusal(frame.To.Spec.ID) })
	}
}

func (n *Network) scheduleRetransmission(route *route, stalled *[]*Frame) {
	c := n.cluster
	c.Schedule(c.DrawDuration(0, retransmissionInterval), func() {
		for len(*stalled) > 0 && ((*stalled)[0].expiresAt < c.now || n.tryDelivery(route, (*stalled)[0])) {
			*stalled = (*stalled)[1:]
		}
		if len(*stalled) > 0 {
			n.scheduleRetransmission(route, stalled)
		}
	})
}

func (n *Network) tryDelivery(route *route, frame *Frame) bool {
	r := frame.To.Run
	if route.blockCount > 0 || r == nil {
		return false
	}
	r.deliverInput(func() {
		if frame.Header.Kind == wire.KindShardMessages {
			frame.store.promises[r] = max(frame.store.promises[r], frame.Header.Sequence)
		}
		if n.cluster.observeLeader != nil && frame.From.Spec.Site != frame.To.Spec.Site {
			n.cluster.observeLeader(frame.To)
		}
		route.deliveredAt = n.cluster.now
		r.machine.ReceiveFrame(frame.Lane, frame.Data)
	})
	return true
}

func (c *Cluster) recordDigest(data []byte) {
	var now [8]byte
	binary.LittleEndian.PutUint64(now[:], uint64(c.now))
	_, _ = c.digest.Write(now[:]) // A Digest never fails.
	_, _ = c.digest.Write(data)
}
