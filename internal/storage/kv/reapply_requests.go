package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// reappliedAnnotation has no rule. It distinguishes a reapplied record in a later slot from one that a restore below
// version.V4 has imported.
const reappliedAnnotation = "\x00"

func hasReappliedAnnotation(value []byte) bool {
	record, _ := decodeRequestRecord(value) // decodeSlot has validated it.
	return record.annotation == reappliedAnnotation
}

// reappliedRequests says where a Reapplication stores its request IDs and rewinds.
type reappliedRequests struct {
	// slots is parallel to Requests. Replicas below version.V4 always use slot zero.
	slots           []uint32
	rewinds         []command.Rewind
	firstRewindSlot uint32
}

// planRequests does all reads of storeRequests, because a command that fails must not have written.
func (r reapplier) planRequests(position base.Version) (plan reappliedRequests, err error) {
	plan.slots = make([]uint32, len(r.Requests))
	if !r.HasVersion4 {
		return plan, nil
	}
	plannedCounts := map[string]uint32{}
	for index, request := range r.Requests {
		_, freeSlot, err := r.batch.listSlots(r.handle, request.RequestID)
		if err != nil {
			return plan, err
		}
		plan.slots[index] = freeSlot + plannedCounts[string(request.RequestID)]
		plannedCounts[string(request.RequestID)]++
	}
	plan.rewinds, plan.firstRewindSlot, err = r.listRevertRewinds(position)
	return plan, err
}

func (r reapplier) storeRequests(plan reappliedRequests) {
	r.storeRewinds(plan.rewinds, plan.firstRewindSlot)
	for index, request := range r.Requests {
		record := requestRecord{fingerprint: request.Fingerprint, result: request.Result, epoch: r.batch.epoch}
		if plan.slots[index] > 0 {
			record.annotation = reappliedAnnotation
		}
		slotID := makeSlotID(request.RequestID, plan.slots[index])
		r.batch.recordRequest(r.handle, slotID, xxhash.Sum64(slotID), record)
		r.batch.recordRewindRequest(r.handle, &request)
	}
}
