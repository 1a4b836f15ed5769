package markergate

import (
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// Outside sync mode no commit waits for the other site, so writes above the link's capacity pile up in the connections.
// After its marker, a shard's writes would wait behind that backlog, which belongs to all shards of the node.

const (
	// MaxSmallBacklogSize is the node's backlog that never defers a marker.
	MaxSmallBacklogSize = 512 << 10
	// MaxBacklogDelay, plus the round trip, is how long a member may lack a committed entry before it is overdue.
	MaxBacklogDelay = timing.CongestedAfter / 3
)

// LinkBacklog follows the size of the committed entries that a node's leaders pipeline to the other site.
type LinkBacklog struct {
	// resetAt is the last tick at which that was at most MaxSmallBacklogSize, or a member was overdue.
	resetAt       env.Instant
	defersMarkers bool
}

// ObserveTick accepts a large backlog once no member has been overdue for long enough: it is then in flight on a wide link.
func (b *LinkBacklog) ObserveTick(now env.Instant, size, overdueCount int) {
	if size <= MaxSmallBacklogSize || overdueCount > 0 {
		b.resetAt = now
	}
	b.defersMarkers = size > MaxSmallBacklogSize && now.Sub(b.resetAt) < 2*MaxBacklogDelay
}

// DefersMarkers reports whether the backlog of the last tick forbids new markers.
func (b *LinkBacklog) DefersMarkers() bool { return b.defersMarkers }
