package participant

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// reapplyCommands validates commands first: a committed entry that does not decode would stop every replica.
func (p *Participant) reapplyCommands(
	state *failoverpb.NodeState, commands []*failoverpb.ShardCommand, response *failoverpb.Response, done func(error),
) {
	for _, next := range commands {
		if err := validateShardCommand(next, state); err != nil {
			done(fmt.Errorf("invalid transaction of shard=%d: %w", next.Shard, err))
			return
		}
	}
	p.host.ReapplyCommands(commands, func(result *failoverpb.ReapplyResult) {
		response.Reapplied = result
		done(nil)
	})
}

func validateShardCommand(next *failoverpb.ShardCommand, state *failoverpb.NodeState) error {
	if len(next.Data) == 0 {
		return validateRead(next.Read.MakeQuery())
	}
	if err := validateParts(next, state); err != nil {
		return err
	}
	var decoded command.Command
	if command.GetJobOperation(next.Data) == 0 || command.HasStamp(next.Data) {
		return validateReapplication(next.Data, state.Generation)
	} else if err := command.DecodeCommand(next.Data, &decoded); err != nil {
		return err
	}
	switch job := decoded.Job; {
	case job.Operation == command.JobBegin && job.Kind == command.JobReapplication:
		return validateReapplication(job.Descriptor, state.Generation)
	case job.Operation == command.JobStep, job.Operation == command.JobBegin && (job.Kind != command.JobDecision || next.Shard != uint32(command.DecisionShard)):
		return fmt.Errorf("job operation=%d and kind=%d, expected a command of a reapplication or of its decision", job.Operation, job.Kind)
	default: // The job rejects a malformed part.
		return nil
	}
}

// validateParts refuses what would stop the replicas of a shard that cannot decode it.
func validateParts(next *failoverpb.ShardCommand, state *failoverpb.NodeState) error {
	var decoded command.Command
	isListed := map[uint32]bool{}
	for index, part := range next.Parts {
		if shardCount := state.Membership.GetTopology().GetShardCount(); isListed[part.Shard] || part.Shard >= shardCount || index == 0 && part.Shard != next.Shard {
			return fmt.Errorf("part index=%d has shard=%d, expected distinct shards below %d that start with the home", index, part.Shard, shardCount)
		}
		if isListed[part.Shard] = true; !command.IsClientCommand(part.Data) || command.DecodeCommand(part.Data, &decoded) != nil {
			return fmt.Errorf("part index=%d has no valid command", index)
		}
		if err := validateReapplication(part.Header, state.Generation); err != nil {
			return err
		}
	}
	return nil
}

func validateRead(query command.Query) error {
	switch query.Kind {
	case command.QueryGet, command.QueryScan:
		return command.ValidateQuery(&query)
	case command.QueryWorkList:
		if query.Limit < 1 || query.Limit > command.MaxPageItemCount {
			return fmt.Errorf("limit=%d, expected 1 to %d", query.Limit, command.MaxPageItemCount)
		}
		return nil
	default:
		return fmt.Errorf("query kind=%d, expected a get, a scan or the work list; use the twinkv binary of the nodes", query.Kind)
	}
}

func validateReapplication(data []byte, currentGeneration uint32) error {
	switch decoded, err := command.DecodeReapplication(data); {
	case err != nil:
		return err
	case decoded.Legacy != nil || decoded.IsVersion5:
		return fmt.Errorf("%w: the command is from an earlier release; use the twinkv binary of the nodes", version.ErrUnsupported)
	case decoded.Generation == 0 || uint32(decoded.Generation) >= currentGeneration:
		return fmt.Errorf("generation=%d, expected at least 1 and below %d", decoded.Generation, currentGeneration)
	default:
		return nil
	}
}
