package recoveryplanner

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// PlaceShards prepares an operator's import. It adds each target to its shard's layout, after which no late node is
// granted that shard.
func (p *Planner) PlaceShards(request *twinkvv1.PlaceShardsRequest) (*controlpb.Change, string, error) {
	current := p.State.Topology
	if len(request.LateNodes) > 0 {
		return p.readmitNodes(request)
	}
	if len(request.ForcedLogs) > 0 {
		return p.recordForcedShards(request)
	}
	if len(request.Shards) != len(request.Nodes) {
		return nil, "", status.Errorf(codes.InvalidArgument, "shard count=%d differs from node count=%d",
			len(request.Shards), len(request.Nodes))
	}
	for node := range p.Sessions.IterateStorageNodes {
		for _, shard := range findGrant(p.State.Stored.Promotion, node.GetStore()).GetShards() {
			if slices.Contains(request.Shards, shard) {
				return nil, "", status.Errorf(codes.FailedPrecondition,
					"%s is importing shard=%d; wait, or stop it and name it as dead", node.Name, shard)
			}
		}
	}
	var moves []placement.Move
	for index, shard := range request.Shards {
		node := current.FindNode(base.NodeID(request.Nodes[index]))
		if int(shard) >= len(current.Layouts) || node == nil || node.Role != topology.RoleStorage ||
			node.Site != current.PrimarySite || node.State == topology.NodeRemoved {
			return nil, "", status.Errorf(codes.InvalidArgument,
				"shard=%d and node ID=%d: expected a shard and a storage node of the primary site",
				shard, request.Nodes[index])
		}
		moves = p.appendPlacement(moves, base.ShardID(shard), node)
	}
	logs, err := lineage.DecodeLogs(request.Logs, len(current.Layouts))
	if err == nil && len(logs) != len(request.Shards) {
		err = fmt.Errorf("log count=%d differs from shard count=%d", len(logs), len(request.Shards))
	}
	if err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	change := &controlpb.Change{Promotion: p.State.ClonePromotionState()}
	for index := range logs {
		target := current.FindNode(base.NodeID(request.Nodes[index]))
		if err := p.recordImport(change.Promotion, &logs[index], target.GetStore()); err != nil {
			return nil, "", status.Error(codes.FailedPrecondition, err.Error())
		}
	}
	verdict.RecordResumedLogs(change.Promotion.Record, logs)
	if len(moves) > 0 {
		change.Layouts = controlpb.EncodeMoves(moves)
	}
	if len(request.LostRecords) > 0 && len(request.Shards) > 0 {
		_, detail, err := audit.PlanSalvageEvent(&controlpb.RecordSalvageRequest{Shard: request.Shards[0], Records: request.LostRecords})
		return change, detail, err
	}
	return change, fmt.Sprintf(controlpb.ImportPrefix+"%d shards from stopped stores", len(request.Shards)), nil
}

// appendPlacement adds node to the layout of shard, unless that names it. Clients find a shard through its layout, and a
// repair needs one running node in it.
func (p *Planner) appendPlacement(moves []placement.Move, shard base.ShardID, node *topology.Node) []placement.Move {
	current := p.State.Topology
	layout, slot := current.Layouts[shard], topology.SlotLeader
	if slices.Contains(layout[:], node.ID) {
		return moves
	}
	if leader := current.FindNode(layout[topology.SlotLeader]); leader != nil && leader.Site != current.PrimarySite {
		layout = placement.ExchangeSites(layout) // A switchover has not reached the shard yet.
	}
	if node.Site != current.PrimarySite {
		slot = topology.SlotSecondaryVoter
	}
	layout[slot] = node.ID
	return append(moves, placement.Move{Shard: shard, Layout: layout})
}

// recordImport notes in next that target is to import log.
func (p *Planner) recordImport(next *controlpb.PromotionState, log *lineage.ReplicaLog, target base.StoreID) error {
	index, isPending := slices.BinarySearch(next.UnimportedShards, uint32(log.Shard))
	if !isPending && len(next.ImportStores) > 0 {
		next.ImportStores[log.Shard] = 0 // The shard may have served on target and left it, so this is no rerun.
		if len(next.PreviousRecoveryNumbers) == 0 {
			next.PreviousRecoveryNumbers = make([]uint32, len(next.ImportStores))
		}
		next.PreviousRecoveryNumbers[log.Shard] = next.ImportRecoveryNumbers[log.Shard]
	}
	if err := p.reserveRecoveryNumber(next, log, target); err != nil {
		return err
	}
	if !isPending {
		next.UnimportedShards = slices.Insert(next.UnimportedShards, index, uint32(log.Shard))
	}
	return nil
}

// endServedImports removes the shards that have a leader from PromotionState.UnimportedShards.
func (p *Planner) endServedImports() *controlpb.Change {
	unimported := p.State.Stored.Promotion.GetUnimportedShards()
	if len(unimported) == 0 {
		return nil
	}
	servedByShard := p.Sessions.CollectServedShards()
	isServed := func(shard uint32) bool { return servedByShard[shard] }
	if !slices.ContainsFunc(unimported, isServed) {
		return nil
	}
	next := p.State.ClonePromotionState()
	next.UnimportedShards = slices.DeleteFunc(next.UnimportedShards, isServed)
	return &controlpb.Change{Promotion: next}
}

// countUngrantedImports counts the placed shards that only `dr import` can continue, because no node has their grant.
func (p *Planner) countUngrantedImports() int {
	state := p.State.Stored.Promotion
	count := len(state.GetUnimportedShards())
	for node := range p.Sessions.IterateStorageNodes {
		for _, shard := range findGrant(state, node.GetStore()).GetShards() {
			if _, found := slices.BinarySearch(state.UnimportedShards, shard); found {
				count--
			}
		}
	}
	return count
}
