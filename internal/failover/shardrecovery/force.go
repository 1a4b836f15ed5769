package shardrecovery

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// forceChoices has the controllers record choices and reserve their recovery numbers, and then has the nodes execute them.
func forceChoices(c *failover.Coordinator, view *failover.ClusterView, choices []lineage.Choice, options RecoverOptions, report *twinkvv1.ShardRecoveryReport) (failure error) {
	ends := make([]lineage.ReplicaLog, len(choices))
	for index := range choices { // The chosen replica has the tail itself.
		log := &choices[index].Log
		ends[index] = lineage.ReplicaLog{Shard: log.Shard, ID: log.ID, Committed: log.ComputeLatest()}
		if lineage.PrecedesGeneration(log.GetLastID().Term, view.Generation) { // An export must know which entries are uncommitted.
			ends[index] = *log
		}
	}
	var minEpoch base.Epoch
	for _, logs := range lineage.SplitLogs(ends) {
		response, err := options.PlaceShards(&twinkvv1.PlaceShardsRequest{
			ForcedLogs: lineage.EncodeLogs(logs...), Reason: describeReason(c, report), Complete: report.Verdict == verdict.NoDataLoss,
		})
		if err != nil {
			return errors.Join(failure, fmt.Errorf("record the recovery in the controllers: %w", err))
		}
		announceResumedLogs(c, view, ends[:len(ends)-len(choices)+len(logs)])
		if minEpoch == 0 {
			if minEpoch, err = readForcedEpoch(c, view); err != nil {
				return err
			}
		}
		batch := slices.Clone(choices[:len(logs)])
		choices = choices[len(logs):]
		message := &failoverpb.Choices{MinRecoveryNumbers: response.RecoveryEpochs, MinEpoch: uint64(minEpoch)}
		for index := range batch {
			batch[index].Log, batch[index].MinRecoveryNumber = logs[index], response.RecoveryEpochs[index]
		}
		addSecondVoters(c, view, batch)
		for _, choice := range batch {
			message.Learners = append(message.Learners, uint64(choice.Learner))
			message.Complete = append(message.Complete, choice.IsComplete)
			message.SecondVoters = append(message.SecondVoters, uint64(choice.SecondVoter))
		}
		failoverpb.AddChoices(message, batch)
		_, err = c.RunStep(view, view.ListIntact(0, 1), &failoverpb.Request{Step: &failoverpb.Request_Force{Force: message}})
		failure = errors.Join(failure, err)
	}
	return failure
}

// readForcedEpoch returns the epoch in which shards continue. It must follow an answer of the controllers, so that the
// forwarding node knows the active state ID.
func readForcedEpoch(c *failover.Coordinator, view *failover.ClusterView) (base.Epoch, error) {
	nodes, err := c.RunStep(view, view.ListIntact(0, 1), &failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{}}})
	var highest base.Epoch
	for _, node := range nodes {
		stateID := base.StateID(max(node.State.ActiveStateId, node.State.ControllerStateId))
		highest = max(highest, base.Epoch(node.State.Epoch), stateID.GetFirstEpoch())
	}
	return highest.SkipUnknownRounds(), err
}
