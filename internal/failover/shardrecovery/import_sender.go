package shardrecovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// importSender delivers images to the targets of plan, together with the forced configuration of each.
type importSender struct {
	coordinator     *failover.Coordinator
	view            *failover.ClusterView
	plan            *importPlan
	options         ImportOptions
	minEpoch        base.Epoch
	recoveryNumbers map[base.ShardID]uint32
	secondVoters    map[base.ShardID]base.ReplicaID
}

// placeShards has the controllers record the targets of logs, and reserve their recovery numbers.
func (s *importSender) placeShards(logs ...lineage.ReplicaLog) error {
	for _, batch := range lineage.SplitLogs(logs) {
		response, err := s.options.PlaceShards(s.plan.makePlacement(batch...))
		if err != nil {
			return err
		}
		for index, log := range batch {
			s.recoveryNumbers[log.Shard] = response.RecoveryEpochs[index]
		}
	}
	return nil
}

// createSecondVoters must follow placeShards.
func (s *importSender) createSecondVoters(logs ...lineage.ReplicaLog) {
	var needs []*secondVoterNeed
	for index := range logs {
		log := &logs[index]
		if term, err := lineage.ComputeImportTerm(log, s.view.Generation, s.recoveryNumbers[log.Shard]); err == nil { // The target reports the error.
			needs = append(needs, &secondVoterNeed{log, term, s.plan.targets[log.Shard].ID, s.plan.copies[log.Shard].excludedHosts, true})
		}
	}
	maps.Copy(s.secondVoters, createSecondVoters(s.coordinator, s.view, needs))
}

// prepareSalvage moves the import of a shard without a second voter to a node that has a replica, unless its target has one too.
// That replica can neither follow the salvaged image nor share its node with a log-only voter, but the import can replace it.
// The previous target then hosts the second voter.
func (s *importSender) prepareSalvage(shard base.ShardID) error {
	copies := s.plan.copies[shard]
	occupied := listOccupiedHosts(s.view, copies.runningNodes, s.plan.targets[shard].ID)
	if s.secondVoters[shard] != 0 || len(occupied) == 0 || slices.Contains(copies.runningNodes, s.plan.targets[shard].ID) {
		return nil
	}
	s.plan.targets[shard] = occupied[0]
	if err := s.placeShards(copies.best); err != nil {
		return fmt.Errorf("place the shard on node %s: %w", occupied[0].Name, err)
	}
	s.createSecondVoters(copies.best)
	return nil
}

// sendIntactChunk is sendChunk for an image that the running replicas can follow.
func (s *importSender) sendIntactChunk(shard base.ShardID, chunk *failoverpb.ImportChunk) error {
	chunk.Learner, chunk.SecondVoter = uint64(s.plan.copies[shard].learner), uint64(s.plan.copies[shard].spareMember)
	return s.sendChunk(shard, chunk)
}

func (s *importSender) sendChunk(shard base.ShardID, chunk *failoverpb.ImportChunk) error {
	target := s.plan.targets[shard]
	chunk.SecondVoter = cmp.Or(uint64(s.secondVoters[shard]), chunk.SecondVoter)
	chunk.HasOccupiedHost = chunk.SecondVoter == 0 && len(listOccupiedHosts(s.view, s.plan.copies[shard].runningNodes, target.ID)) > 0
	chunk.MinRecoveryNumber, chunk.MinEpoch = s.recoveryNumbers[shard], uint64(s.minEpoch)
	_, err := s.coordinator.RunStep(s.view, []failover.NodeResponse{target}, &failoverpb.Request{Step: &failoverpb.Request_Import{Import: chunk}})
	return err
}
