package liveness

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

const (
	// roundTripSampleCount is the time constant of the moving average of round trips.
	roundTripSampleCount = 8
)

// The bits of the flags byte of a Heartbeat. Like every Probe, those after slowFlag need version.V4.
const (
	slowFlag = 1 << iota
	slowProbeFlag
	onlyLatePeerFlag
	// loadFlag and backlogFlag need version.V6.
	loadFlag
	backlogFlag
)

// loadScale is the encoding of 1 in the fractions of a processorLoad.
const loadScale = 1000

// Heartbeat is the periodic message between storage nodes. The sender sets the exported fields except Witness,
// and Detector.PrepareHeartbeat sets the others.
type Heartbeat struct {
	// IsHealthy is set when the sender is serving and its disk makes progress.
	IsHealthy bool
	// IsAttached is set when the sender accepts the receiver's Raft messages.
	IsAttached bool
	// IsStopping is set while the sender hands its roles over before a planned stop.
	IsStopping bool
	// HasLoad is set if the heartbeat carries load, which needs version.V6.
	HasLoad bool
	// SyncLatency is the duration of the sender's log writes.
	SyncLatency time.Duration
	// Witness is what the sender remembers about the receiver's disk.
	Witness base.Witness

	// sentAt is a reading of the sender's clock.
	sentAt env.Instant
	// The echo fields return the receiver's latest heartbeat, and say how long the sender held it. An
	// echo proves that packets flow both ways, and that the sender has checked that heartbeat's witness.
	echoIncarnation base.IncarnationID
	echoSentAt      env.Instant
	echoDelay       time.Duration
	// isNeighbor asks the receiver for heartbeats, even if it knows of no shared shard yet.
	isNeighbor bool
	// timeoutExtension is that of the sender's SchedulingMonitor.
	timeoutExtension time.Duration
	// lateDelay is the delay of the receiver's worst late heartbeat since the sender's previous one, or zero.
	lateDelay time.Duration
	// isSlow is the sender's result of UpdateSlowness, and peakCount is that of its slownessMonitor.
	isSlow    bool
	peakCount int
	// load is that of the sender's throttlingMonitor.
	load processorLoad
	// hasSlowProbe is set if the sender's probes of the receiver have been slow since its previous heartbeat.
	hasSlowProbe bool
	// isOnlyLatePeer is set with hasSlowProbe if those of all other nodes in the receiver's site have been in time.
	isOnlyLatePeer bool
	// steadyPeers are the nodes that the sender is in contact with. A binary before version.V6 omits those of its own site.
	steadyPeers []base.NodeID
}

// AppendHeartbeat appends the encoding of h to buffer.
func AppendHeartbeat(buffer []byte, h *Heartbeat) []byte {
	buffer = codec.AppendUint64(codec.AppendUvarint(buffer, h.sentAt), h.echoIncarnation)
	buffer = wire.AppendWitness(codec.AppendUvarint(codec.AppendUvarint(buffer, h.echoSentAt), h.echoDelay), h.Witness)
	buffer = codec.AppendBool(codec.AppendBool(buffer, h.IsHealthy), h.IsStopping)
	buffer = codec.AppendBool(codec.AppendBool(buffer, h.isNeighbor), h.IsAttached)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, h.SyncLatency), h.timeoutExtension)
	var flags byte
	if h.isSlow {
		flags |= slowFlag
	}
	if h.hasSlowProbe {
		flags |= slowProbeFlag
	}
	if h.isOnlyLatePeer {
		flags |= onlyLatePeerFlag
	}
	if h.HasLoad {
		flags |= loadFlag
	}
	if h.load.hasBacklog {
		flags |= backlogFlag
	}
	buffer = codec.AppendUvarint(append(codec.AppendUvarint(buffer, h.lateDelay), flags), h.peakCount)
	if h.HasLoad {
		buffer = codec.AppendUvarint(buffer, uint64(h.load.tickDelayShare*loadScale))
		buffer = codec.AppendUvarint(buffer, uint64(h.load.processorUsage*loadScale))
		buffer = codec.AppendUvarint(buffer, uint64(h.load.stealShare*loadScale))
		buffer = codec.AppendUvarint(buffer, uint64(h.load.throughput))
	}
	buffer = codec.AppendUvarint(buffer, len(h.steadyPeers))
	for _, id := range h.steadyPeers {
		buffer = codec.AppendUvarint(buffer, id)
	}
	return buffer
}

// ReadHeartbeat decodes the output of AppendHeartbeat.
func ReadHeartbeat(reader *codec.Reader) Heartbeat {
	h := Heartbeat{
		sentAt:           env.Instant(reader.ReadUvarint()),
		echoIncarnation:  base.IncarnationID(reader.ReadUint64()),
		echoSentAt:       env.Instant(reader.ReadUvarint()),
		echoDelay:        time.Duration(reader.ReadUvarint()),
		Witness:          wire.ReadWitness(reader),
		IsHealthy:        reader.ReadBool(),
		IsStopping:       reader.ReadBool(),
		isNeighbor:       reader.ReadBool(),
		IsAttached:       reader.ReadBool(),
		SyncLatency:      time.Duration(reader.ReadUvarint()),
		timeoutExtension: time.Duration(reader.ReadUvarint()),
		lateDelay:        time.Duration(reader.ReadUvarint()),
	}
	flags := reader.ReadUint8()
	h.isSlow, h.hasSlowProbe, h.isOnlyLatePeer = flags&slowFlag != 0, flags&slowProbeFlag != 0, flags&onlyLatePeerFlag != 0
	h.HasLoad, h.load.hasBacklog = flags&loadFlag != 0, flags&backlogFlag != 0
	h.peakCount = int(reader.ReadUvarint())
	if h.HasLoad {
		h.load.tickDelayShare = float64(reader.ReadUvarint()) / loadScale
		h.load.processorUsage = float64(reader.ReadUvarint()) / loadScale
		h.load.stealShare = float64(reader.ReadUvarint()) / loadScale
		h.load.throughput = float64(reader.ReadUvarint())
	}
	for range reader.ReadCount() {
		h.steadyPeers = append(h.steadyPeers, base.NodeID(reader.ReadUvarint()))
	}
	return h
}

// NeedsHeartbeats reports whether either node considers the other a neighbor.
func (p *Peer) NeedsHeartbeats(now env.Instant) bool {
	return p.IsNeighbor || p.interest.IsLive(now, timing.InterestTimeout)
}

// PrepareHeartbeat completes h, which the caller must send to the peer at now.
func (d *Detector) PrepareHeartbeat(now env.Instant, to *Peer, h *Heartbeat) {
	h.sentAt, h.Witness, h.isNeighbor, h.timeoutExtension = now, to.Witness, to.IsNeighbor, d.extension
	h.echoIncarnation, h.echoSentAt, h.echoDelay = to.heardIncarnation, to.heardSentAt, now.Sub(to.heardAt)
	h.lateDelay, h.isSlow, h.peakCount = to.lateDelay, d.declaresSlowness(), d.slowness.getAnnouncedPeak(now)
	if h.HasLoad {
		h.load = d.throttling.getAnnouncedLoad()
	}
	for _, p := range d.peers {
		if p.health.Has(membership.Steady) {
			h.steadyPeers = append(h.steadyPeers, p.ID)
		}
	}
	h.IsHealthy = h.IsHealthy && !to.HasMTUFault()
	h.hasSlowProbe = to.slowProbe.GetInstant() > to.sentAt
	h.isOnlyLatePeer = h.hasSlowProbe && d.isOnlyLatePeer(now, to)
	to.sentAt, to.lateDelay = now, 0
}

// HeartbeatResult tells the receiver of a heartbeat what to do.
type HeartbeatResult struct {
	// HasEcho is set if the heartbeat echoes one of this process. Only then are its contents valid, and the caller
	// must call UpdateHealth.
	HasEcho bool
	// HasRestarted is set for the first echo of an incarnation. The peer leads nothing, and has lost the messages
	// in flight.
	HasRestarted bool
	// NeedsReply is set if an immediate heartbeat would advance the handshake.
	NeedsReply bool
}

// ReceiveHeartbeat processes a heartbeat of p whose Witness agrees with this node's disk. isAttached says whether
// this node accepts the Raft messages of p.
func (d *Detector) ReceiveHeartbeat(
	now env.Instant, p *Peer, header *wire.Header, h *Heartbeat, isAttached bool,
) (result HeartbeatResult) {
	isNewIncarnation := header.Incarnation != p.heardIncarnation
	isReplacedStore := header.From.GetStoreSerial() < max(p.CurrentStore.GetStoreSerial(), p.Witness.Store.GetStoreSerial())
	isReordered := !isNewIncarnation && h.sentAt < p.heardSentAt
	if isReplacedStore || isReordered {
		return result
	}
	p.heardIncarnation, p.heardSentAt, p.heardAt = header.Incarnation, h.sentAt, now
	if h.isNeighbor {
		p.interest.RecordMessage(now)
	}
	wasReachable, wasHealthy := p.health.Has(membership.Reachable), p.isHealthy
	echoesThisProcess := h.echoIncarnation == d.incarnation
	if echoesThisProcess {
		result = p.acceptEcho(now, header, h, isAttached)
	}
	if result.HasEcho && p.health.Has(membership.Reachable) {
		d.observeRoundTrip(now, p, h)
	}
	isHandshaking := isNewIncarnation || !wasReachable && (p.isHealthy || !echoesThisProcess)
	result.NeedsReply = isHandshaking && (p.isHealthy && !wasHealthy || now.Sub(p.sentAt) >= timing.MinHeartbeatInterval)
	return result
}

// acceptEcho processes a heartbeat whose sender has compared its disk with this node's witness.
func (p *Peer) acceptEcho(now env.Instant, header *wire.Header, h *Heartbeat, isAttached bool) HeartbeatResult {
	result := HeartbeatResult{HasEcho: true}
	switch {
	case p.IsCheckedSender(header):
		p.AdvanceWitness(header)
		if gap := now.Sub(p.confirmation.GetInstant()); gap > timing.FastSuspectTimeout && gap < timing.MaxDetectionTime {
			p.fastDetectionAt = now.Add(timing.FastDetectionBackoff)
		}
	case h.echoSentAt <= p.echoedAt:
		return HeartbeatResult{} // Possibly a delayed heartbeat of an earlier incarnation.
	default:
		result.HasRestarted = true
		p.Witness = header.GetWitness()
		p.health, p.reachableSince, p.roundTrip = 0, 0, 0
		p.fastDetectionAt = now.Add(timing.AbsentAfter)
	}
	p.confirmation.RecordMessage(now)
	p.hasRefused = false
	p.echoedAt, p.unshiftedEchoedAt = max(p.echoedAt, h.echoSentAt), max(p.unshiftedEchoedAt, h.echoSentAt)
	p.isHealthy = h.IsHealthy && h.IsAttached && isAttached
	p.isStopping, p.syncLatency = h.IsStopping, h.SyncLatency
	p.timeoutExtension, p.steadyPeers = h.timeoutExtension, h.steadyPeers
	p.declaresSlowness, p.peakCount = h.isSlow, h.peakCount
	p.hasLoad, p.load = h.HasLoad, h.load
	if h.hasSlowProbe {
		p.slowProbeReport.RecordMessage(now)
	}
	if h.isOnlyLatePeer {
		p.exclusiveReport.RecordMessage(now)
	}
	return result
}

// observeRoundTrip measures the exchange that h completes.
func (d *Detector) observeRoundTrip(now env.Instant, p *Peer, h *Heartbeat) {
	sample := max(now.Sub(h.echoSentAt)-h.echoDelay, 0)
	// The bound keeps the two or three samples of one pause, at either end, from making the peer slow.
	p.roundTrip += min(sample-p.roundTrip, p.roundTrip+2*SlowMargin) / roundTripSampleCount
	// A peer in this site may be the only one, but no link explains its delay.
	isLate := d.isOutlier(p, sample) || p.Site == d.site && sample > SlowMargin
	if isLate || d.isOutlier(p, sample+h.SyncLatency) {
		p.lateDelay = max(p.lateDelay, sample+h.SyncLatency)
	}
	// A peer that is known to be slow explains its exchanges.
	if !p.health.Has(membership.Degraded) && (h.lateDelay > 0 || isLate) {
		d.slowness.recordLateExchange(now, p.ID, max(h.lateDelay, sample))
	}
}
