package participant

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// checkForcedEpoch refuses the step of a command that sends no epoch for the forced entries.
func checkForcedEpoch(minEpoch uint64) error {
	if minEpoch == 0 || base.Epoch(minEpoch) >= base.MaxEpoch {
		return fmt.Errorf("minimum epoch=%d, expected 1 to %d; use the twinkv binary of the nodes", minEpoch, base.MaxEpoch-1)
	}
	return nil
}

func (p *Participant) forceShards(state *failoverpb.NodeState, message *failoverpb.Choices, done func(error)) {
	if err := errors.Join(failoverpb.CheckServing(state), checkForcedEpoch(message.GetMinEpoch())); err != nil {
		done(err)
		return
	}
	choices, err := failoverpb.DecodeChoices(message, int(state.Membership.GetTopology().GetShardCount()))
	if err != nil {
		done(err)
		return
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
			HasRunningSource: step.HasRunningSources,
		}
	}
	return voters, nil
}
