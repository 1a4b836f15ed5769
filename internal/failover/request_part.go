package failover

import (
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

// maxWholeRequestSize is below a node's limit for one message, and admits the largest command with its framing.
const maxWholeRequestSize = command.MaxRequestSize + 128<<10

// callInParts is Caller.CallNodes for a step of any size. A node that fails gets no further part.
func (c *Coordinator) callInParts(nodes []topology.Node, request *failoverpb.Request) []failoverpb.Reply {
	if proto.Size(request) <= maxWholeRequestSize {
		return c.Caller.CallNodes(nodes, request, timing.PromotionStepTimeout)
	}
	data, replies, offset := controlpb.Marshal(request), make([]failoverpb.Reply, len(nodes)), 0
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
				reply = failoverpb.Reply{Err: fmt.Errorf("request size=%d exceeds the limit of its binary; upgrade the node", len(data))}
			}
			replies[indexes[index]] = reply
		}
	}
	return replies
}
