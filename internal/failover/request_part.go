package failover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

const (
	// maxWholeRequestSize is below a node's limit for one message, and admits the largest command with its framing.
	maxWholeRequestSize = command.MaxRequestSize + 128<<10
	// maxAssembledSize bounds a request in parts. A node stores a plan in one batch of its log.
	maxAssembledSize = 48 << 20
)

// callInParts is Caller.CallNodes for a step of any size. A node that fails gets no further part.
func (c *Coordinator) callInParts(nodes []topology.Node, request *failoverpb.Request) []Reply {
	if proto.Size(request) <= maxWholeRequestSize {
		return c.Caller.CallNodes(nodes, request, timing.PromotionStepTimeout)
	}
	data, replies, offset := controlpb.Marshal(request), make([]Reply, len(nodes)), 0
	checksum := xxhash.Sum64(data)
	for chunk := range slices.Chunk(data, command.MaxRequestSize) {
		var targets []topology.Node
		var indexes []int
		for index, node := range nodes {
			if replies[index].Err == nil {
				targets, indexes = append(targets, node), append(indexes, index)
			}
		}
		part := &failoverpb.RequestPart{Checksum: checksum, Size: uint64(len(data)), Offset: uint64(offset), Data: chunk}
		offset += len(chunk)
		for index, reply := range c.Caller.CallNodes(targets, &failoverpb.Request{Step: &failoverpb.Request_Part{Part: part}}, timing.PromotionStepTimeout) {
			if reply.Err == nil && !reply.Response.PartReceived {
				reply = Reply{Err: fmt.Errorf("request size=%d exceeds the limit of its binary; upgrade the node", len(data))}
			}
			replies[indexes[index]] = reply
		}
	}
	return replies
}

// receivePart stages part, and executes the request that it completes. The first part of a request discards any other.
func (p *Participant) receivePart(part *failoverpb.RequestPart, response *failoverpb.Response, done func(error)) {
	response.PartReceived = true
	if part.Offset == 0 {
		p.staged = &failoverpb.RequestPart{Checksum: part.Checksum}
	}
	switch {
	case part.Size > maxAssembledSize:
		done(fmt.Errorf("request size=%d exceeds %d", part.Size, maxAssembledSize))
	case p.staged.GetChecksum() != part.Checksum || uint64(len(p.staged.GetData())) != part.Offset:
		done(fmt.Errorf("the part at offset=%d continues no request: the node has restarted, or another command is running", part.Offset))
	case part.Offset+uint64(len(part.Data)) < part.Size:
		p.staged.Data = append(p.staged.Data, part.Data...)
		done(nil)
	default:
		data, request := slices.Concat(p.staged.Data, part.Data), &failoverpb.Request{}
		p.staged = nil
		if err := proto.Unmarshal(data, request); err != nil || request.Step == nil || request.GetPart() != nil {
			done(errors.Join(errors.New("the parts form no request with a known step"), err))
			return
		}
		p.executeStep(request, response, done)
	}
}
