package kv

import (
	"bytes"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// planLegacyRequests takes the version of the last Reapplication. The writes of a revert precede its end, which tells what
// they removed, so they make all earlier writes of their prefix inexact.
func (r reapplier) planLegacyRequests(position base.Version) (plan reappliedRequests, err error) {
	if !r.TracksCommandConflicts {
		return reappliedRequests{slots: make([]uint32, len(r.Requests))}, nil
	}
	if plan, err = r.planRequests(r.Requests); err != nil || !r.HasRewindRequest() {
		return plan, err
	}
	var lastWrite base.Version
	for _, request := range r.Requests {
		if !request.IsRevertEnd() && command.IsRewindRequestID(request.RequestID) {
			lastWrite = max(lastWrite, request.Result.Version)
		}
	}
	if lastWrite != 0 {
		plan.rewinds = []command.Rewind{{End: r.batch.epoch + 1, EndVersion: lastWrite, IsFinished: true, IsInexact: true}}
		if position != r.Version {
			plan.rewinds[0].Prefix = r.computeCommonPrefix()
		}
	}
	firstCommand, err := r.loadSuffixedRecord(recordedPartsSuffix)
	if err != nil {
		return plan, err
	}
	if position == 0 {
		firstCommand.epoch = r.batch.epoch
	}
	if _, plan.firstRewindSlot, err = r.batch.listSlots(r.handle, nil); err != nil {
		return plan, err
	}
	ends, _, err := r.listRevertRewinds(&command.Reapplication{Requests: r.Requests}, firstCommand.epoch)
	plan.rewinds = append(plan.rewinds, ends...)
	return plan, err
}

// computeCommonPrefix returns the longest prefix of all written keys.
func (r reapplier) computeCommonPrefix() (prefix []byte) {
	for _, write := range r.Writes {
		if prefix == nil && !write.IsCondition {
			prefix = write.Key
		}
		for !write.IsCondition && !bytes.HasPrefix(write.Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return prefix
}
