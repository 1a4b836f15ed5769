package failoverpb

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// AddChoices appends choices to message, and returns it. Those with a TermOffset must precede all others.
func AddChoices(message *Choices, choices []lineage.Choice) *Choices {
	for _, choice := range choices {
		message.Logs = append(message.Logs, lineage.EncodeLogs(choice.Log)...)
		message.Partners = append(message.Partners, uint64(choice.Partner))
		if choice.TermOffset != 0 {
			message.TermOffsets = append(message.TermOffsets, choice.TermOffset)
		}
		if choice.Undo.Target != 0 {
			message.Undos = append(message.Undos, &Undo{
				Shard: uint32(choice.Log.Shard), Epoch: uint64(choice.Undo.Target), Held: choice.Undo.IsHeld,
				FirstVersion: uint64(choice.FirstRemoved),
			})
		}
	}
	return message
}

// DecodeChoices returns the choices by shard, with nil for a shard that has none.
func DecodeChoices(message *Choices, shardCount int) ([]*lineage.Choice, error) {
	logs, err := lineage.DecodeLogs(message.GetLogs(), shardCount)
	if err != nil {
		return nil, err
	}
	if len(logs) != len(message.GetPartners()) {
		return nil, fmt.Errorf("log count=%d differs from partner count=%d", len(logs), len(message.GetPartners()))
	}
	if base.Epoch(message.GetMinEpoch()) >= base.MaxEpoch {
		return nil, fmt.Errorf("invalid minimum epoch=%d", message.MinEpoch)
	}
	choices := make([]*lineage.Choice, shardCount)
	for i, log := range logs {
		choices[log.Shard] = &lineage.Choice{Log: log, Partner: base.ReplicaID(message.Partners[i]), MinEpoch: base.Epoch(message.MinEpoch)}
		if i < len(message.TermOffsets) {
			choices[log.Shard].TermOffset = message.TermOffsets[i]
		}
		if i < len(message.Learners) {
			choices[log.Shard].Learner = base.ReplicaID(message.Learners[i])
		}
		if i < len(message.SecondVoters) {
			choices[log.Shard].SecondVoter = base.ReplicaID(message.SecondVoters[i])
		}
		choices[log.Shard].IsComplete = i < len(message.Complete) && message.Complete[i]
		if i < len(message.MinRecoveryNumbers) {
			choices[log.Shard].MinRecoveryNumber = message.MinRecoveryNumbers[i]
		}
	}
	for _, undo := range message.GetUndos() {
		if int(undo.Shard) >= shardCount || choices[undo.Shard] == nil || base.Epoch(undo.Epoch) >= base.MaxEpoch {
			return nil, fmt.Errorf("invalid undo of shard=%d to epoch=%d", undo.Shard, undo.Epoch)
		}
		choices[undo.Shard].Undo = command.Undo{Target: base.Epoch(undo.Epoch), IsHeld: undo.Held}
		choices[undo.Shard].FirstRemoved = base.Version(undo.FirstVersion)
	}
	return choices, nil
}
