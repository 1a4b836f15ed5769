package partition

import (
	"bytes"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// reapplyResponder collects the responses to the commands of one call of ReapplyCommands.
type reapplyResponder struct {
	commands     []*failoverpb.ShardCommand
	result       *failoverpb.ReapplyResult
	pendingCount int
	done         func(*failoverpb.ReapplyResult)
}

// ReapplyCommands implements that method of participant.Host. A log commits a prefix of the commands that it receives in
// one term, so a shard processes the commands in order. A lock can refuse one and none of its successors.
func (p *Partition) ReapplyCommands(commands []*failoverpb.ShardCommand, done func(*failoverpb.ReapplyResult)) {
	result := &failoverpb.ReapplyResult{Results: make([]*failoverpb.CommandResult, len(commands))}
	for r := range p.iterateReplicas {
		if r.leadership != nil {
			result.LedShards = append(result.LedShards, uint32(r.shard))
		}
	}
	responder := &reapplyResponder{commands: commands, result: result, pendingCount: len(commands) + 1, done: done}
	refusals := map[uint32]*failoverpb.CommandResult{}
	for index, next := range commands {
		if refusal := refusals[next.Shard]; refusal != nil {
			responder.Respond(uint64(index), p.makeResponse(command.Code(refusal.Code)))
			continue
		}
		request := command.Request{Shard: base.ShardID(next.Shard), Command: next.Data, Tag: uint64(index), Responder: responder}
		if len(next.Data) == 0 {
			request.Command, request.Query = nil, next.Read.MakeQuery()
		}
		for _, part := range next.Parts {
			request.ReappliedParts = append(request.ReappliedParts, command.ReappliedPart{Shard: base.ShardID(part.Shard), Data: part.Data, Header: part.Header})
		}
		request.IsMultiTag = len(next.Parts) > 0
		p.SubmitRequests(request)
		refusals[next.Shard] = result.Results[index] // Only a refusal is answered at once.
	}
	responder.finishStep()
}

// Respond implements command.Responder.
func (r *reapplyResponder) Respond(index uint64, response *command.Response) {
	result := &failoverpb.CommandResult{
		Code: uint32(response.Code), Status: uint32(response.Result.Status), Replayed: response.Result.Replayed,
		FailedCondition: uint32(response.Result.FailedCondition), Version: uint64(response.Result.Version),
		HasMore: response.Page.HasMore, Counters: []byte(response.Result.Counters),
	}
	for _, item := range response.Page.Items {
		value := bytes.Clone(item.Value[:min(len(item.Value), int(r.commands[index].Read.GetMaxValueSize()))]) // The rest is freed.
		result.Keys = append(result.Keys, &failoverpb.ListedKey{Key: bytes.Clone(item.Key), Version: uint64(item.Version), Value: value})
	}
	r.result.Results[index] = result
	r.finishStep()
}

func (r *reapplyResponder) finishStep() {
	r.pendingCount--
	if r.pendingCount == 0 {
		r.done(r.result)
	}
}
