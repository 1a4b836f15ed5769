package participant

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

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
	return max(p.host.GetNewestSnapshot().Epoch, base.StateID(max(state.ActiveStateId, state.ControllerStateId)).GetFirstEpoch()).SkipUnknownRounds(), nil
}

func (p *Participant) forceShards(state *failoverpb.NodeState, message *failoverpb.Choices, done func(error)) {
	if err := failoverpb.CheckServing(state); err != nil {
		done(err)
		return
	}
	choices, err := failoverpb.DecodeChoices(message, int(state.Membership.GetTopology().GetShardCount()))
	if err != nil {
		done(err)
		return
	}
	minEpoch := base.Epoch(message.GetMinEpoch())
	for _, choice := range choices {
		if choice == nil || choice.Log.ID.GetStore() != base.StoreID(state.Store) {
			continue
		}
		if minEpoch, err = p.resolveForcedEpoch(state, minEpoch); err != nil {
			done(err)
			return
		}
		choice.MinEpoch = minEpoch
	}
	p.host.ForceShards(choices, done)
}

// provideSecondVoters answers with the logs of the replicas that the host provides.
func (p *Participant) provideSecondVoters(
	state *failoverpb.NodeState, step *failoverpb.SecondVoters, response *failoverpb.Response, done func(error),
) {
	if err := failoverpb.CheckServing(state); err != nil {
		done(err)
		return
	}
	voters, err := decodeSecondVoters(step, int(state.Membership.GetTopology().GetShardCount()))
	if err != nil {
		done(err)
		return
	}
	p.host.ProvideSecondVoters(voters, func(logs []lineage.ReplicaLog) {
		response.Logs = lineage.EncodeLogs(logs...)
		done(nil)
	})
}

func decodeSecondVoters(step *failoverpb.SecondVoters, shardCount int) ([]lineage.SecondVoter, error) {
	logs, err := lineage.DecodeLogs(step.GetLogs(), shardCount)
	if err != nil {
		return nil, err
	}
	if len(logs) != len(step.GetRecoveryNumbers()) {
		return nil, fmt.Errorf("log count=%d differs from recovery number count=%d", len(logs), len(step.GetRecoveryNumbers()))
	}
	voters := make([]lineage.SecondVoter, len(logs))
	for index, log := range logs {
		log.Committed.IsLogOnly = true
		voters[index] = lineage.SecondVoter{
			Shard: log.Shard, MinSerial: log.ID.GetSerial(), Start: log.Committed, Term: base.MakeRecoveryTerm(step.RecoveryNumbers[index]),
		}
	}
	return voters, nil
}
