package recoveryplanner

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// recordForcedShards reserves a recovery number for each log that `dr recover` is about to force.
func (p *Planner) recordForcedShards(request *twinkvv1.PlaceShardsRequest) (*controlpb.Change, string, error) {
	logs, err := lineage.DecodeLogs(request.ForcedLogs, len(p.State.Topology.Layouts))
	if err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	change := &controlpb.Change{Promotion: p.State.ClonePromotionState()}
	isRunning := func(id base.NodeID) bool {
		return id != 0 && p.Sessions.IsUp(p.Sessions.Get(id)) && !p.State.FindRecord(id).Retired
	}
	var moves []placement.Move
	for _, log := range logs {
		if err := p.reserveRecoveryNumber(change.Promotion, &log, log.ID.GetStore()); err != nil {
			return nil, "", status.Error(codes.FailedPrecondition, err.Error())
		}
		node := p.State.Topology.FindNode(log.ID.GetNode())
		if node == nil || node.Role != topology.RoleStorage {
			return nil, "", status.Errorf(codes.InvalidArgument, "replica=%s of shard=%d is on no storage node", log.ID, log.Shard)
		}
		if !slices.ContainsFunc(p.State.Topology.Layouts[log.Shard][:], isRunning) {
			moves = p.appendPlacement(moves, log.Shard, node)
		}
	}
	verdict.RecordResumedLogs(change.Promotion.Record, logs)
	if len(moves) > 0 {
		change.Layouts = controlpb.EncodeMoves(moves)
	}
	return change, fmt.Sprintf(controlpb.ForcePrefix+"%d shards: %.*s", len(logs), controlpb.MaxReasonLength, request.Reason), nil
}

// reserveRecoveryNumber notes in next that target is to continue a shard from log.
//
// An earlier recovery on another store may have served and then lost all of its replicas. Only this record remembers
// its recovery number, whose versions must not be used again. A rerun on the same store uses up no number.
func (p *Planner) reserveRecoveryNumber(next *controlpb.PromotionState, log *lineage.ReplicaLog, target base.StoreID) error {
	if shardCount := len(p.State.Topology.Layouts); len(next.ImportRecoveryNumbers) == 0 {
		next.ImportStores, next.ImportRecoveryNumbers = make([]uint32, shardCount), make([]uint32, shardCount)
	}
	minRecoveryNumber := next.ImportRecoveryNumbers[log.Shard]
	if next.ImportStores[log.Shard] != uint32(target) {
		minRecoveryNumber++
	}
	term, err := lineage.ComputeImportTerm(log, p.State.Topology.Generation, minRecoveryNumber)
	if err == nil {
		next.ImportStores[log.Shard], next.ImportRecoveryNumbers[log.Shard] = uint32(target), term.GetRecoveryNumber()
	}
	return err
}

// ListReservedNumbers returns the committed recovery number of each shard that request has placed or recorded.
func (p *Planner) ListReservedNumbers(request *twinkvv1.PlaceShardsRequest) (recoveryNumbers []uint32) {
	data := request.ForcedLogs
	if len(data) == 0 {
		data = request.Logs
	}
	logs, _ := lineage.DecodeLogs(data, len(p.State.Topology.Layouts)) // PlaceShards has decoded them.
	for _, log := range logs {
		recoveryNumbers = append(recoveryNumbers, p.State.Stored.Promotion.ImportRecoveryNumbers[log.Shard])
	}
	return recoveryNumbers
}
