package transaction

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Part has the conditions and writes of a transaction that belong to one shard, in their original order.
type Part struct {
	Shard base.ShardID
	// Data is an encoded command.Command, which may have no writes. Only that of the home has the request ID.
	Data []byte
}

// Split divides a valid command. The first Part is the home's, and the others are in the order of their first key.
func Split(whole *command.Command, shardCount int) []Part {
	var s splitter
	for _, write := range whole.Writes {
		part := s.findPart(topology.ComputeShard(write.Key, shardCount))
		part.Writes = append(part.Writes, write)
	}
	for _, condition := range whole.Conditions {
		part := s.findPart(topology.ComputeShard(condition.Key, shardCount))
		part.Conditions = append(part.Conditions, condition)
	}
	s.commands[0].RequestID = whole.RequestID
	for index := range s.parts {
		part := &s.commands[index]
		s.parts[index].Data = command.AppendCommand(make([]byte, 0, command.ComputeEncodedSize(part)), part)
	}
	return s.parts
}

// splitter has parallel lists of the parts and their decoded commands.
type splitter struct {
	parts        []Part
	commands     []command.Command
	indexByShard map[base.ShardID]int
}

func (s *splitter) findPart(shard base.ShardID) *command.Command {
	index, isKnown := s.indexByShard[shard]
	if !isKnown {
		if s.indexByShard == nil {
			s.indexByShard = map[base.ShardID]int{}
		}
		index, s.indexByShard[shard] = len(s.parts), len(s.parts)
		s.parts, s.commands = append(s.parts, Part{Shard: shard}), append(s.commands, command.Command{})
	}
	return &s.commands[index]
}

// TranslateRejection takes the Result of a StatusRejected of p, and returns it with the index that the failure has in whole.
func (p *Part) TranslateRejection(result command.Result, whole *command.Command, shardCount int) command.Result {
	count, getKey := len(whole.Writes), func(index int) []byte { return whole.Writes[index].Key }
	if result.Status == command.StatusConditionFailed {
		count, getKey = len(whole.Conditions), func(index int) []byte { return whole.Conditions[index].Key }
	}
	for index, partIndex := 0, 0; index < count; index++ {
		if topology.ComputeShard(getKey(index), shardCount) != p.Shard {
			continue
		}
		if partIndex == result.FailedCondition {
			result.FailedCondition = index
			break
		}
		partIndex++
	}
	return result
}
