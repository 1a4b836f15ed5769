package node

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A secondary node that restarts without the primary site is admitted by no controller, and takes no part in Raft. It
// still serves the snapshots that it holds. They never change, so even a rolled-back disk gives a correct answer or none.

// shardMapKey names the record with the topology by which clients then find the replicas.
const shardMapKey = "shard-map"

type snapshotOnlyState struct {
	// savedTopology was passed to the log at savedTopologyAt.
	savedTopology   *topology.Topology
	savedTopologyAt env.Instant
	// hasLoadedShardMap is set after the one call of publishSavedShardMap.
	hasLoadedShardMap bool
}

// saveShardMap persists the topology of a secondary node, at most once per timing.SnapshotInterval.
func (n *Node) saveShardMap() {
	current := n.topology
	if current == n.savedTopology || current.PrimarySite == n.options.Self.Site ||
		n.savedTopology != nil && n.now.Sub(n.savedTopologyAt) < timing.SnapshotInterval {
		return
	}
	n.savedTopology, n.savedTopologyAt = current, n.now
	n.log.SaveRecord(shardMapKey, controlpb.Marshal(&controlpb.MembershipRecord{
		ClusterId: uint64(current.ClusterID), Generation: uint32(current.Generation), Topology: controlpb.EncodeTopology(current),
	}), nil)
}

// updateSnapshotOnly starts or stops the snapshot reads of a node that is not serving.
func (n *Node) updateSnapshotOnly() {
	if n.isServing {
		n.saveShardMap()
	}
	isAllowed := !n.isServing && !n.savedIdentity.Fenced && !n.isRetired && n.removedIn == 0 && n.verification.rollback == nil
	if isAllowed && !n.hasLoadedShardMap && n.topology == nil &&
		n.now.Sub(n.openedAt) >= timing.ControllerAbsentAfter && !n.agent.HasControllerContact() {
		n.hasLoadedShardMap = true
		if err := n.publishSavedShardMap(); err != nil {
			n.logger.Warn("cannot decode the stored shard map", "error", err)
		}
	}
	current := n.GetTopology()
	n.partition.GetSnapshotServer().SetSnapshotOnly(isAllowed && n.hasLoadedShardMap && current != nil && current.PrimarySite != n.options.Self.Site)
}

// publishSavedShardMap passes the saved topology to clients, if the node is still in the secondary site of that generation.
func (n *Node) publishSavedShardMap() error {
	var record controlpb.MembershipRecord
	decodeError := proto.Unmarshal(n.log.LoadRecord(shardMapKey), &record)
	saved, _, applyError := record.Topology.ApplyTo(&topology.Topology{
		ClusterID: base.ClusterID(record.ClusterId), Generation: base.Generation(record.Generation),
	})
	if err := errors.Join(decodeError, applyError); err != nil {
		return err
	}
	membership := n.agent.GetTopology()
	if len(saved.Layouts) > 0 && saved.Generation == n.identity.Generation && membership.PrimarySite != n.options.Self.Site {
		n.logger.Warn("no controller answers, so the node serves only snapshots", "generation", saved.Generation)
		n.setSettings(n.agent.GetSettings())
		n.published.topology.Store(saved)
	}
	return nil
}
