package node

import (
	"cmp"
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/storage/space"
)

// heartbeatState is what the node has told its peers.
type heartbeatState struct {
	// heartbeatAt is when heartbeats last went to all peers.
	heartbeatAt env.Instant
	// expiryAt is when a heartbeat or the silence of a peer next needs a tick, possibly before the regular one.
	expiryAt env.Instant
	// isStallAnnounced is the last result of isFailed, and isNetworkStalled is set if the network was stalled at the last tick.
	isStallAnnounced, isNetworkStalled bool
	// isSlow is set if the node was slow at the last tick.
	isSlow bool
	steal  stealMeter
	// crossSiteHeartbeatSize is the size of all heartbeats and probes that went to the other site.
	crossSiteHeartbeatSize uint64
	// remoteStateID is the highest state ID in a heartbeat from the other site. It is evidence for a promotion.
	remoteStateID base.StateID
}

// lacksJobSpaceFlag shares a byte with the space.Level, from version.V6 on. The refused jobs then follow that byte.
const lacksJobSpaceFlag = 0x80

// heartbeat is the payload of a wire.KindHeartbeat frame.
type heartbeat struct {
	liveness.Heartbeat
	storage diskhealth.Report
	// topologyVersion and retiringStores are zero, and not encoded, while the sender has no topology.
	topologyVersion uint64
	retiringStores  []base.StoreID
}

func (h *heartbeat) encode() []byte {
	buffer := liveness.AppendHeartbeat(make([]byte, 0, 96), &h.Heartbeat)
	if level := byte(h.storage.SpaceLevel); h.storage.LacksJobSpace {
		buffer = codec.AppendUvarint(append(buffer, level|lacksJobSpaceFlag), len(h.storage.RefusedJobs))
		for _, id := range h.storage.RefusedJobs {
			buffer = codec.AppendUint64(buffer, id)
		}
	} else {
		buffer = append(buffer, level)
	}
	buffer = codec.AppendUvarint(buffer, len(h.storage.DamagedShards))
	for _, shard := range h.storage.DamagedShards {
		buffer = codec.AppendUvarint(buffer, shard)
	}
	if h.topologyVersion != 0 {
		buffer = codec.AppendUvarint(buffer, h.topologyVersion)
		for _, store := range h.retiringStores {
			buffer = codec.AppendUvarint(buffer, store)
		}
	}
	return buffer
}

func decodeHeartbeat(payload []byte) (heartbeat, error) {
	reader := codec.MakeReader(payload)
	h := heartbeat{Heartbeat: liveness.ReadHeartbeat(&reader)}
	level := reader.ReadUint8()
	h.storage.SpaceLevel, h.storage.LacksJobSpace = space.Level(level&^lacksJobSpaceFlag), level&lacksJobSpaceFlag != 0
	if h.storage.LacksJobSpace {
		for range reader.ReadBounded(diskhealth.MaxRefusedJobCount) {
			h.storage.RefusedJobs = append(h.storage.RefusedJobs, command.JobID(reader.ReadUint64()))
		}
	}
	for range reader.ReadCount() {
		h.storage.DamagedShards = append(h.storage.DamagedShards, base.ShardID(reader.ReadUvarint()))
	}
	if reader.GetRemaining() > 0 {
		h.topologyVersion = reader.ReadUvarint()
	}
	for h.topologyVersion != 0 && reader.GetRemaining() > 0 && reader.GetError() == nil {
		h.retiringStores = append(h.retiringStores, base.StoreID(reader.ReadBounded(math.MaxUint32)))
	}
	return h, reader.Finish()
}

// getNextTick returns when runTick is due.
func (n *Node) getNextTick() env.Instant {
	return min(n.lastTick.Add(timing.TickInterval), cmp.Or(n.expiryAt, env.Never))
}

// detectFailures checks the peers and this node's disk, and sends the heartbeats that are due. delay is how late
// the tick runs.
func (n *Node) detectFailures(delay time.Duration) {
	detector := &n.peers.detector
	// Time in which this process did not run counts against neither its peers nor its disk.
	pause := detector.ObserveTick(n.now, delay)
	detector.DiscountPause(pause)
	n.log.DiscountPause(pause)
	n.partition.DiscountPause(pause)
	n.partition.SetTimeoutExtension(detector.GetDiskTimeoutExtension())
	n.peers.updatePeers(n.now)
	load := n.partition.DescribeLoad()
	n.steal.runTick(n.now, n.environment)
	load.TickDelay, load.ProcessorTime, load.StealShare = delay, n.environment.GetProcessorTime(), n.steal.getShare()
	detector.ObserveLoad(n.now, load)
	if isSlow := detector.UpdateSlowness(n.now); isSlow != n.isSlow {
		n.isSlow = isSlow
		n.logger.Warn("changed the latency state", detector.DescribeSlowness()...)
		n.partition.SetSlow(isSlow)
		n.sendHeartbeats() // A successor that has not heard of the slowness would return the leaderships.
	}

	n.isNetworkStalled = detector.IsNetworkStalled(n.now)
	if n.updateFailure() || n.now.Sub(n.heartbeatAt) >= timing.HeartbeatInterval {
		n.sendHeartbeats()
	}
	n.expiryAt = min(detector.GetNextExpiry(n.now), n.heartbeatAt.Add(timing.HeartbeatInterval))
}

// isFailed reports whether this node asks its peers to treat it as failed.
func (n *Node) isFailed() bool {
	return n.partition.IsDiskStalled() || n.isNetworkStalled || n.isWithdrawn()
}

// updateFailure passes isFailed to the partition, and reports whether it has changed. The caller must then send heartbeats.
func (n *Node) updateFailure() bool {
	isFailed := n.isFailed()
	if isFailed == n.isStallAnnounced {
		return false
	}
	n.isStallAnnounced = isFailed
	n.logger.Warn("changed the disk or network state", "stalled", isFailed, "network_stalled", n.isNetworkStalled, "withdrawn", n.isWithdrawn())
	n.partition.SetStallAnnounced(isFailed)
	return true
}

func (n *Node) sendHeartbeats() {
	n.heartbeatAt = n.now
	if n.identity.ClusterID == 0 || n.savedIdentity.Fenced || n.verification.rollback != nil {
		return
	}
	for _, p := range n.peers.sorted {
		if p.NeedsHeartbeats(n.now) {
			n.sendHeartbeat(p)
		}
	}
	n.sendDueProbes()
}

func (n *Node) sendHeartbeat(to *peer) {
	h := heartbeat{storage: n.partition.GetStorageHealth(), Heartbeat: liveness.Heartbeat{
		IsHealthy:   n.isServing && !n.isFailed(),
		IsAttached:  to.attachment.state == stateAttached,
		IsStopping:  n.isStopping,
		SyncLatency: max(n.log.GetSyncLatency(), n.log.GetWriteDuration(n.now)),
	}}
	if n.topology != nil {
		h.topologyVersion, h.retiringStores = n.topology.Version, n.partition.ListRetiringStores(to.topologyVersion)
	}
	isVersion6 := n.topology != nil && n.topology.ClusterVersion >= version.V6
	h.HasLoad, h.storage.LacksJobSpace = isVersion6, h.storage.LacksJobSpace && isVersion6
	n.peers.detector.PrepareHeartbeat(n.now, &to.Peer, &h.Heartbeat)
	n.sendLivenessFrame(to, env.LaneControl, wire.KindHeartbeat, h.encode())
}

func (n *Node) sendLivenessFrame(to *peer, lane env.Lane, kind wire.Kind, payload []byte) {
	header := n.makeHeader(kind)
	frame := wire.EncodeFrame(&header, payload)
	if to.Site != n.options.Self.Site {
		n.crossSiteHeartbeatSize += uint64(len(frame))
	}
	n.environment.SendFrame(to.ID, lane, frame)
}

func (n *Node) receiveHeartbeat(header *wire.Header, payload []byte) error {
	h, err := decodeHeartbeat(payload)
	if err != nil {
		return err
	}
	if !n.checkWitness(header.From, h.Witness) {
		return nil
	}
	p := n.peers.getPeer(header.From.GetNode())
	n.exchangeRetirement(p, header.From, &h)
	if p.Site != n.options.Self.Site {
		n.remoteStateID = max(n.remoteStateID, header.StateID)
	}
	isAttached := p.attachment.state == stateAttached
	result := n.peers.detector.ReceiveHeartbeat(n.now, &p.Peer, header, &h.Heartbeat, isAttached)
	if result.HasRestarted {
		n.partition.ForgetPeer(p.ID)
	}
	if result.HasEcho {
		if h.IsHealthy {
			n.startAttaching(p)
		}
		p.storage, p.topologyVersion, p.retiringStores = h.storage, h.topologyVersion, h.retiringStores
		n.peers.updateHealth(n.now, p)
	}
	if result.NeedsReply {
		n.sendHeartbeat(p)
	}
	return nil
}

// ReceiveRefusal implements env.RefusalReceiver. The peer's next heartbeat undoes it.
func (n *Node) ReceiveRefusal(from base.NodeID) {
	n.readClock()
	if p := n.peers.findPeer(from); p != nil {
		health := p.GetHealth()
		n.peers.detector.ObserveRefusal(n.now, &p.Peer)
		if n.peers.updateHealth(n.now, p); p.GetHealth() != health {
			n.expiryAt = n.now // Elections start in a tick.
		}
	}
}
