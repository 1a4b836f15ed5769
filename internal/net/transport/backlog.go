package transport

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
)

// maxBacklogSizes bounds the unsent bytes of each lane of a peer. One frame may exceed the bound.
var maxBacklogSizes = [env.LaneCount]int{env.LaneControl: 8 << 20, env.LaneForeground: 32 << 20, env.LaneBulk: 32 << 20}

// maxExcessSize bounds the bytes by which all connections together exceed maxBacklogSizes with frames for which mayExceedBound holds.
// After a link outage, a leader sends all its waiting writes at once. Each dropped frame would delay its shards by two more
// passes through that backlog, until they count as blocked.
const maxExcessSize = 256 << 20

// hasRoomLocked reports whether the current connection may take frame.
func (c *channel) hasRoomLocked(frame []byte) bool {
	c.updateExcessSizeLocked()
	return c.excessSize == 0 || c.mayExceedBound(frame) && c.transport.excessSize.Load() < maxExcessSize
}

// mayExceedBound reports whether frame has Raft messages that cross the link in sync mode. Their writes wait for them, so the
// limits on accepted writes bound their queue. In other modes, the loss of a frame makes its receiver pull at a paced rate instead.
func (c *channel) mayExceedBound(frame []byte) bool {
	node := c.peer.node.Load()
	header, _, err := wire.DecodeFrame(frame)
	return c.lane == env.LaneForeground && node != nil && node.Site != c.transport.options.Self.Site &&
		err == nil && header.StateID.GetMode() == base.ModeSync
}

// updateExcessSizeLocked must run periodically, so that a drained or closed connection releases its part of maxExcessSize.
func (c *channel) updateExcessSizeLocked() {
	size := 0
	if c.current != nil {
		size = max(c.current.socket.GetBacklogSize()-maxBacklogSizes[c.lane], 0)
	}
	if size != c.excessSize {
		c.transport.excessSize.Add(int64(size - c.excessSize))
		c.excessSize = size
	}
}
