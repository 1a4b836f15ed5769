package failover

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// maxLogBatchSize is the size of the encoded logs after which a request to a node or to the controller takes no more.
const maxLogBatchSize = 256 << 10

// splitLogs returns consecutive batches of logs, each of which fits in one request.
func splitLogs(logs []ReplicaLog) (batches [][]ReplicaLog) {
	for first, size, index := 0, 0, 0; index < len(logs); index++ {
		if size += len(EncodeLogs(logs[index])); size >= maxLogBatchSize || index+1 == len(logs) {
			batches, first, size = append(batches, logs[first:index+1]), index+1, 0
		}
	}
	return batches
}

// forceChoices has the controllers record choices and reserve their recovery numbers, and then has the nodes execute them.
func (c *Coordinator) forceChoices(view *clusterView, choices []Choice, options RecoverOptions, reason string) (failure error) {
	ends := make([]ReplicaLog, len(choices))
	for index := range choices { // The chosen replica has the tail itself.
		log := &choices[index].Log
		ends[index] = ReplicaLog{Shard: log.Shard, ID: log.ID, Committed: log.computeLatest()}
		if PrecedesGeneration(log.GetLastID().Term, view.Generation) { // An export must know which entries are uncommitted.
			ends[index] = *log
		}
	}
	var minEpoch base.Epoch
	for _, logs := range splitLogs(ends) {
		response, err := options.PlaceShards(&twinkvv1.PlaceShardsRequest{ForcedLogs: EncodeLogs(logs...), Reason: reason})
		if err != nil {
			return errors.Join(failure, fmt.Errorf("record the recovery in the controllers: %w", err))
		}
		c.announceResumedLogs(view, ends[:len(ends)-len(choices)+len(logs)])
		if minEpoch == 0 {
			if minEpoch, err = c.readForcedEpoch(view); err != nil {
				return err
			}
		}
		batch := slices.Clone(choices[:len(logs)])
		choices = choices[len(logs):]
		message := &failoverpb.Choices{MinRecoveryNumbers: response.RecoveryEpochs, MinEpoch: uint64(minEpoch)}
		for index := range batch {
			batch[index].Log, batch[index].MinRecoveryNumber = logs[index], response.RecoveryEpochs[index]
		}
		c.addSecondVoters(view, batch)
		for _, choice := range batch {
			message.Learners = append(message.Learners, uint64(choice.Learner))
			message.SecondVoters = append(message.SecondVoters, uint64(choice.SecondVoter))
		}
		addChoices(message, batch)
		_, err = c.runStep(view, view.listIntact(0, 1), &failoverpb.Request{Step: &failoverpb.Request_Force{Force: message}})
		failure = errors.Join(failure, err)
	}
	return failure
}

// readForcedEpoch returns the epoch in which shards continue. It must follow an answer of the controllers, so that the
// forwarding node knows the active state ID.
func (c *Coordinator) readForcedEpoch(view *clusterView) (base.Epoch, error) {
	nodes, err := c.runStep(view, view.listIntact(0, 1), &failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{}}})
	var highest base.Epoch
	for _, node := range nodes {
		highest = max(highest, base.Epoch(node.State.Epoch), computeFirstEpoch(node.State))
	}
	return highest.SkipUnknownRounds(), err
}

// computeFirstEpoch returns the first epoch of the highest state ID that a node knows.
func computeFirstEpoch(state *failoverpb.NodeState) base.Epoch {
	return base.StateID(max(state.ActiveStateId, state.ControllerStateId)).GetFirstEpoch()
}

// resolveForcedEpoch returns requested unless it is zero, as in a command of cluster version 3. The node then replaces
// readForcedEpoch, for which it needs the active state ID.
func (p *Participant) resolveForcedEpoch(state *failoverpb.NodeState, requested base.Epoch) (base.Epoch, error) {
	if requested != 0 {
		return requested, nil
	}
	if !p.host.HasControllerContact() {
		return 0, errors.New("the command is of an earlier release, and the node reaches no controller leader; run it again with the node's binary")
	}
	// The node's own epoch would skip again for each shard of an import.
	return max(p.host.GetNewestSnapshot().Epoch, computeFirstEpoch(state)).SkipUnknownRounds(), nil
}
