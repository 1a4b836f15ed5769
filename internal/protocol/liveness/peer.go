package liveness

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// Peer is the Detector's state for another storage node.
type Peer struct {
	ID   base.NodeID
	Site base.SiteID
	// CurrentStore is the peer's store according to the controller.
	CurrentStore base.StoreID
	// IsNeighbor is set when the peer shares a shard with this node.
	IsNeighbor bool
	// Witness is the highest durable position seen from an incarnation of the peer that passed the rollback check.
	Witness base.Witness
	// AcknowledgedAt is when a peer of the other site last acknowledged entries as a voter. Those share a connection with the probes.
	AcknowledgedAt env.Instant

	// heardIncarnation and heardSentAt identify the peer's latest heartbeat, which arrived at heardAt.
	heardIncarnation base.IncarnationID
	heardSentAt      env.Instant
	heardAt          env.Instant
	// interest is the latest heartbeat in which the peer called this node a neighbor.
	interest Contact
	// confirmation is the latest heartbeat with an echo. echoedAt is when this node sent the echoed heartbeat.
	confirmation Contact
	echoedAt     env.Instant
	// unshiftedEchoedAt is echoedAt without the effect of DiscountPause.
	unshiftedEchoedAt env.Instant
	// hasRefused is set if the peer's host has refused a connection since then.
	hasRefused bool
	// sentAt is when this node last sent the peer a heartbeat.
	sentAt env.Instant

	// isHealthy is set if the peer serves, its disk makes progress, and both nodes are attached to each other.
	isHealthy bool
	// These fields copy the latest Heartbeat with an echo.
	isStopping       bool
	declaresSlowness bool
	peakCount        int
	hasLoad          bool
	load             processorLoad
	syncLatency      time.Duration
	timeoutExtension time.Duration
	steadyPeers      []base.NodeID
	// roundTrip is a moving average over the echoes.
	roundTrip time.Duration
	dataPath  dataPath
	mtuCheck  mtuCheck
	// slowProbe is when the delay of dataPath last was an outlier, and slowProbeReport when the peer last said that of its own.
	slowProbe, slowProbeReport Contact
	// exclusiveReport is the last slowProbeReport with Heartbeat.isOnlyLatePeer.
	exclusiveReport Contact
	// lateProbe is when that delay last exceeded timing.LateProbeAfter, and dataPathFault the last slowProbe that degraded the peer.
	lateProbe, dataPathFault Contact
	// unprobedSize is the size of all Raft messages to the peer at the last tick without isProbed.
	unprobedSize uint64
	// firstLateProbe is the latest lateProbe that followed none within timing.SlownessWindow.
	firstLateProbe Contact
	// lateDelay is the value for the next Heartbeat to the peer.
	lateDelay time.Duration
	// fastDetectionAt is the instant from which timing.FastSuspectTimeout may apply. A peer that has just started, or
	// has survived such a silence, is likely to pause again.
	fastDetectionAt env.Instant

	// health and isSlow are the results of the last Detector.UpdateHealth.
	health membership.Health
	isSlow bool
	// outlierSince starts the current period in which the latency is an outlier, and is zero outside one.
	outlierSince env.Instant
	// reachableSince starts the current period of reachability, and is zero outside one.
	reachableSince env.Instant
	// reachableAt and degradedAt are when the peer last was in that state.
	reachableAt env.Instant
	degradedAt  env.Instant
}

// GetHealth returns the result of the last Detector.UpdateHealth.
func (p *Peer) GetHealth() membership.Health { return p.health }

// GetRoundTrip returns the smoothed round-trip time of heartbeats.
func (p *Peer) GetRoundTrip() time.Duration { return p.roundTrip }

// GetDeliveredInstant returns when the latest answered probe was sent, or zero if none since the peer became reachable.
func (p *Peer) GetDeliveredInstant() env.Instant { return p.dataPath.deliveredAt }

// GetSyncLatency returns the duration of a log write that the peer last reported.
func (p *Peer) GetSyncLatency() time.Duration { return p.syncLatency }

// GetSteadyPeers returns the nodes that the peer is in contact with. The slice is immutable.
func (p *Peer) GetSteadyPeers() []base.NodeID { return p.steadyPeers }

// GetEchoedInstant returns when this process sent the latest heartbeat that the peer has echoed, or zero.
func (p *Peer) GetEchoedInstant() env.Instant { return p.echoedAt }

// GetUnshiftedEchoedInstant is GetEchoedInstant without the discount for the pauses of this process.
func (p *Peer) GetUnshiftedEchoedInstant() env.Instant { return p.unshiftedEchoedAt }

// GetEarliestSuspicion returns the instant after which other nodes, whose ticks have another phase, may suspect
// the peer if it stays silent.
func (p *Peer) GetEarliestSuspicion() env.Instant {
	return p.confirmation.GetInstant().Add(timing.FastSuspectTimeout - timing.TickInterval)
}

// MarkUnhealthy makes the peer unreachable until its next heartbeat with an echo.
func (p *Peer) MarkUnhealthy() { p.isHealthy = false }

// IsCheckedSender reports whether header is from the incarnation that passed the rollback check.
func (p *Peer) IsCheckedSender(header *wire.Header) bool {
	return header.From == p.Witness.Store && header.Incarnation == p.Witness.Incarnation
}

// AdvanceWitness notes the durable sequence in header, for which IsCheckedSender must hold.
func (p *Peer) AdvanceWitness(header *wire.Header) {
	p.Witness.Sequence = max(p.Witness.Sequence, header.Sequence)
}

func (p *Peer) getLatency() time.Duration { return p.roundTrip + p.syncLatency }
