package participant

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/plantransfer"
)

// maxAssembledSize bounds a request in parts. The largest is one with a plan.
const maxAssembledSize = plantransfer.MaxPlanSize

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
