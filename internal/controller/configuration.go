package controller

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/drift"
)

// relocationInterval keeps two processes with one identity from flooding the audit log with their addresses.
const relocationInterval = time.Second

// getClusterVersion returns the version of the frames and log batches that this controller writes.
func (c *Controller) getClusterVersion() version.Version {
	if c.state == nil {
		return c.drift.GetSupportedVersions().Min
	}
	return c.state.topology.ClusterVersion
}

// checkFrame reports whether the payload of a frame may be decoded.
func (c *Controller) checkFrame(header *wire.Header) bool {
	current := &topology.Topology{}
	if c.isEstablished() {
		current = c.state.topology
	}
	isDecodable, err := c.drift.CheckFrame(c.now, header, current.ClusterID, current.Generation)
	if err != nil {
		c.environment.Stop(err)
	}
	return isDecodable
}

// checkTopology compares the cluster file and the binary with a new topology. It waits until a newly joined group is
// durable: a restart with corrected site IDs must not find an earlier group, which may have the other order.
func (c *Controller) checkTopology() {
	if c.state == nil || c.state.topology == c.checkedTopology || c.storage.needsCheckpoint || c.storage.writeStartedAt != 0 {
		return
	}
	c.checkedTopology = c.state.topology
	if err := c.drift.CheckMembership(c.state.topology); err != nil {
		c.environment.Stop(err)
		return
	}
	c.drift.CompareFile(c.state.topology)
}

// findConfiguration returns what the admitted process of node has reported lately, or nil.
func (l *leader) findConfiguration(node *topology.Node) *controlpb.ProcessConfiguration {
	if node.ID == l.options.Self.ID {
		return controlpb.EncodeConfiguration(l.drift, l.state.topology)
	}
	if node.Role == topology.RoleController {
		if other := l.findPeer(node.ID); l.isCurrentController(other) {
			return other.last.Configuration
		}
	} else if s := l.getSession(node.ID); s.isAdmitted && l.isFresh(s) {
		return s.report.Configuration
	}
	return nil
}

// isCurrentController reports whether other takes part in the group with the disk that was last admitted.
func (l *leader) isCurrentController(other *peer) bool {
	return l.isParticipating(other) && other.last.DiskId == l.state.findRecord(other.node.ID).GetDiskId()
}

// decideRelocations records the addresses of the processes that have started at new ones.
func (l *leader) decideRelocations() *controlpb.Change {
	if l.now < l.nextRelocationAt {
		return nil
	}
	change := &controlpb.Change{}
	for _, node := range l.state.topology.Nodes {
		spec := l.findConfiguration(&node).GetRelocation()
		if spec == nil {
			continue
		}
		listed := controlpb.DecodeNode(&controlpb.Node{Spec: spec})
		if listed.ID != node.ID || !drift.IsRelocated(&listed, l.state.topology) {
			continue
		}
		l.addEvent(change, controlpb.EventNode, "%s started at new addresses, with peer address %s", node.Name, spec.PeerAddress)
		node.Addresses = listed.Addresses
		record := proto.CloneOf(l.state.findRecord(node.ID))
		record.Node.Spec = controlpb.EncodeSpec(&node)
		change.Nodes = append(change.Nodes, record)
	}
	if len(change.Nodes) == 0 {
		return nil
	}
	l.nextRelocationAt = l.now.Add(relocationInterval)
	return change
}

// decideClusterVersion raises the cluster version to the highest that every process supports. A process that does
// not answer may have any binary, so it prevents that until it returns or is removed.
func (l *leader) decideClusterVersion() *controlpb.Change {
	current, next := uint32(l.state.topology.ClusterVersion), uint32(math.MaxUint8)
	for _, node := range l.state.topology.Nodes {
		if node.State != topology.NodeRemoved {
			next = min(next, l.findConfiguration(&node).GetMaxClusterVersion())
		}
		if next <= current {
			return nil
		}
	}
	return l.addEvent(&controlpb.Change{ClusterVersion: next}, controlpb.EventNode, "raised the cluster version from %d to %d", current, next)
}

// describeConfiguration adds the versions, the leases and the readiness for a promotion to result, which has its nodes.
func (l *leader) describeConfiguration(result *twinkvv1.Status) {
	result.ClusterVersion = uint32(l.state.topology.ClusterVersion)
	result.LongestLeaseMs = l.state.mode.ComputeLongestLease(l.state.settings.AsyncAfter).Milliseconds()
	result.PromotionReady = l.findPromotionObstacle() == ""
	for index, described := range result.Nodes {
		reported := l.findConfiguration(&l.state.topology.Nodes[index])
		described.MinClusterVersion, described.MaxClusterVersion = reported.GetMinClusterVersion(), reported.GetMaxClusterVersion()
	}
}
