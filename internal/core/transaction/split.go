package transaction

import (
	"slices"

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
	parts, lists, next := linkOperations(whole, shardCount, make([]operationList, 0, maxLinearSearchCount), make([]int32, 0, maxLinearSearchCount))
	const maxPartHeaderSize = 6 // The format, an empty request ID and two counts.
	data := make([]byte, 0, command.ComputeEncodedSize(whole)+maxPartHeaderSize*len(parts))
	conditions, writes, requestID := make([]command.Condition, 0, 2), make([]command.Write, 0, 2), whole.RequestID
	for index := range parts {
		for operation := int(lists[index].first); operation >= 0; operation = int(next[operation]) {
			if operation < len(whole.Writes) {
				writes = append(writes, whole.Writes[operation])
			} else {
				conditions = append(conditions, whole.Conditions[operation-len(whole.Writes)])
			}
		}
		data = command.AppendCommand(data[len(data):], &command.Command{RequestID: requestID, Conditions: conditions, Writes: writes})
		parts[index].Data, conditions, writes, requestID = slices.Clip(data), conditions[:0], writes[:0], nil
	}
	return parts
}

// operationList is a linked list of the operations of one Part. The conditions of a command are numbered after its writes.
type operationList struct{ first, last int32 }

// linkOperations returns the parts without Data. It appends the list of each part to lists, and the successor of each operation,
// or -1, to next.
func linkOperations(whole *command.Command, shardCount int, lists []operationList, next []int32) ([]Part, []operationList, []int32) {
	parts, operationCount := make([]Part, 0, 2), len(whole.Writes)+len(whole.Conditions)
	var indexByShard map[base.ShardID]int
	if operationCount > maxLinearSearchCount {
		indexByShard = map[base.ShardID]int{}
	}
	for operation := range operationCount {
		var shard base.ShardID
		if operation < len(whole.Writes) {
			shard = topology.ComputeShard(whole.Writes[operation].Key, shardCount)
		} else {
			shard = topology.ComputeShard(whole.Conditions[operation-len(whole.Writes)].Key, shardCount)
		}
		index, isKnown := indexByShard[shard]
		if indexByShard == nil {
			index = slices.IndexFunc(parts, func(part Part) bool { return part.Shard == shard })
			isKnown = index >= 0
		} else if !isKnown {
			indexByShard[shard] = len(parts)
		}
		if next = append(next, -1); isKnown {
			next[lists[index].last], lists[index].last = int32(operation), int32(operation)
		} else {
			parts, lists = append(parts, Part{Shard: shard}), append(lists, operationList{int32(operation), int32(operation)})
		}
	}
	return parts, lists, next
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
