package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// reappliedAnnotation has no rule. It distinguishes a reapplied record in a later slot from one that a restore below
// version.V4 has imported. From version.V6 on, its command.RequestRecord.PastEpochs do that.
const reappliedAnnotation = "\x00"

func hasReappliedAnnotation(value []byte) bool {
	record, _ := decodeRequestRecord(value) // decodeSlot has validated it.
	return record.annotation == reappliedAnnotation
}

func encodeReappliedAnnotation(pastEpochs command.PastEpochs, entryVersion base.Version) string {
	return string((&command.RequestRecord{PastEpochs: pastEpochs, ReappliedVersion: entryVersion}).EncodeAnnotation())
}

// reappliedRequests says where a Reapplication stores its request IDs and rewinds.
type reappliedRequests struct {
	// slots is parallel to Requests. Replicas below version.V4 always use slot zero.
	slots           []uint32
	rewinds         []command.RequestRecord
	firstRewindSlot uint32
	// entryVersion is reapply.Installation.Version.
	entryVersion base.Version
}

// omitStoredRequests returns a copy of part without the repetitions of a request of its transaction. Each line of an export
// may have the same one, and a lookup reads all its slots.
func (s *reapplyShard) omitStoredRequests(part *command.Reapplication) (*command.Reapplication, error) {
	type execution struct {
		requestID  string
		version    base.Version
		pastEpochs command.PastEpochs
	}
	remaining, isListed := *part, map[execution]bool{}
	remaining.Requests = nil
	for _, request := range part.Requests {
		existing, _, err := s.batch.listSlots(s.handle, request.RequestID)
		if err != nil {
			return nil, err
		}
		isStored := slices.ContainsFunc(existing, func(other command.RequestRecord) bool {
			return other.Epoch == s.batch.epoch && other.Result == request.Result && other.PastEpochs == request.PastEpochs && !other.IsImported
		})
		if next := (execution{string(request.RequestID), request.Result.Version, request.PastEpochs}); !isStored && !isListed[next] {
			isListed[next], remaining.Requests = true, append(remaining.Requests, request)
		}
	}
	return &remaining, nil
}

// planRequests sets the slots. It precedes all writes, because a command that fails must not have written.
func (s *reapplyShard) planRequests(requests []command.RequestRecord) (plan reappliedRequests, err error) {
	plan.slots = make([]uint32, len(requests))
	plannedCounts := map[string]uint32{}
	for index, request := range requests {
		_, freeSlot, err := s.batch.listSlots(s.handle, request.RequestID)
		if err != nil {
			return plan, err
		}
		plan.slots[index] = freeSlot + plannedCounts[string(request.RequestID)]
		plannedCounts[string(request.RequestID)]++
	}
	return plan, nil
}

func (s *reapplyShard) storeRequests(requests []command.RequestRecord, plan reappliedRequests) {
	s.storeRewinds(plan.rewinds, plan.firstRewindSlot)
	for index, request := range requests {
		record := requestRecord{fingerprint: request.Fingerprint, result: request.Result, epoch: s.batch.epoch}
		if request.PastEpochs != "" {
			record.annotation = encodeReappliedAnnotation(request.PastEpochs, plan.entryVersion)
		} else if plan.slots[index] > 0 {
			record.annotation = reappliedAnnotation
		}
		slotID := makeSlotID(request.RequestID, plan.slots[index])
		s.batch.recordRequest(s.handle, slotID, xxhash.Sum64(slotID), record)
		s.batch.recordRewindRequest(s.handle, &request)
	}
}
