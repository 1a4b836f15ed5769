package plantransfer

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// PartSize bounds the data of one request, which is sent again until it is answered.
	PartSize = 1 << 20
	// MaxPlanSize bounds a packed plan. A node stores it in one batch of its log, and a controller in one checkpoint.
	MaxPlanSize = 48 << 20

	senderTimeout = timing.AdminOperationTimeout
)

// MakePart returns the part of plan at requestedOffset, or an offer if that is nil.
func MakePart(plan []byte, requestedOffset *uint64) *controlpb.PlanPart {
	part := &controlpb.PlanPart{PlanSize: uint64(len(plan))}
	if requestedOffset != nil && *requestedOffset < part.PlanSize {
		part.Offset = *requestedOffset
		part.Data = plan[part.Offset:min(part.Offset+PartSize, part.PlanSize)]
	}
	return part
}

// Receiver assembles a plan in memory. The zero value has no sender.
type Receiver struct {
	sender   base.NodeID
	heardAt  env.Instant
	planSize uint64
	data     []byte
}

// ReceivePart returns the offset to request from sender, or nil.
func (r *Receiver) ReceivePart(now env.Instant, sender base.NodeID, part *controlpb.PlanPart) (requestedOffset *uint64) {
	switch {
	case part.GetPlanSize() == 0 || part.PlanSize > MaxPlanSize || r.isComplete():
		return nil
	case r.sender == 0 || now.Sub(r.heardAt) > senderTimeout:
		*r = Receiver{sender: sender, planSize: part.PlanSize}
	case sender != r.sender:
		return nil
	}
	r.heardAt = now
	if part.Offset == uint64(len(r.data)) && part.Offset+uint64(len(part.Data)) <= r.planSize {
		r.data = append(r.data, part.Data...)
	}
	if r.isComplete() {
		return nil
	}
	return new(uint64(len(r.data)))
}

func (r *Receiver) isComplete() bool { return r.planSize > 0 && uint64(len(r.data)) == r.planSize }

// TakePlan returns the plan and resets r, or returns nil if parts are missing.
func (r *Receiver) TakePlan() (plan []byte) {
	if r.isComplete() {
		plan, *r = r.data, Receiver{}
	}
	return plan
}
