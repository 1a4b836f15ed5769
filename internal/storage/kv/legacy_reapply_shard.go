package kv

import (
	"bytes"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/legacyreapply"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// legacyShard implements legacyreapply.Shard.
type legacyShard struct{ *reapplyShard }

func (b *Batch) openLegacyShard(handle *shardHandle, term base.Term) (legacyreapply.Shard, legacyreapply.Context) {
	return legacyShard{&reapplyShard{b, handle, term}}, legacyreapply.Context{
		Epoch: b.epoch, PromotionCount: term.CountPromotions(), LastClientTerm: handle.clock.lastTerm,
		HasExpiredPeriod: handle.clock.hasExpiredPeriod(), HasExpiryClock: handle.clock.expiry.isStarted(),
	}
}

func (b *Batch) replayReapplication(handle *shardHandle, exported *command.Reapplication, term base.Term) (command.Result, error) {
	shard, context := b.openLegacyShard(handle, term)
	return legacyreapply.ExecuteCommand(shard, context, exported)
}

func (b *Batch) releaseLegacyHold(handle *shardHandle, generation base.Generation) error {
	shard, context := b.openLegacyShard(handle, b.entry.Term)
	return legacyreapply.ReleaseHold(shard, context, generation)
}

// checkPartialTransaction precedes each command of a client, so it allocates nothing after the first one since a promotion.
func (b *Batch) checkPartialTransaction(handle *shardHandle, term base.Term) (isHeld bool, _ error) {
	if term.CountPromotions() <= handle.clock.lastTerm.CountPromotions() {
		return false, nil
	}
	return legacyreapply.CheckPartialTransaction(b.openLegacyShard(handle, term))
}

func (s legacyShard) FindTombstone(promotionCount uint32, event reapply.Event, subject []byte) (isFound, isKnown bool, _ error) {
	if event == reapply.WriteRejected {
		subject = makeRejectedKeySubject(subject)
	}
	return s.findTombstone(tombstoneSet{tombstoneKindsByEvent[event], promotionCount}, subject)
}

func (s legacyShard) MayLackExpiryTombstones(promotionCount uint32) (bool, error) {
	return s.mayLackExpiryTombstones(promotionCount)
}

func (s legacyShard) HasSupersededRange(promotionCount uint32) (bool, error) {
	list, err := s.batch.loadSupersededList(s.handle, promotionCount)
	return err == nil && list.hasEffectiveRange(), err
}

func (s legacyShard) PlanContents(exported *command.Reapplication, promotionCount uint32, position base.Version) (func() error, error) {
	requests, err := s.planLegacyRequests(exported, promotionCount, position)
	return func() error { return s.storeContents(exported, requests, nil) }, err
}

// planLegacyRequests takes the version of the last Reapplication. The writes of a revert precede its end, which tells what
// they removed, so they make all earlier writes of their prefix inexact.
func (s legacyShard) planLegacyRequests(exported *command.Reapplication, promotionCount uint32, position base.Version) (plan reappliedRequests, err error) {
	if !exported.Legacy.TracksCommandConflicts {
		return reappliedRequests{slots: make([]uint32, len(exported.Requests))}, nil
	}
	if plan, err = s.planRequests(exported.Requests); err != nil || !exported.HasRewindRequest() {
		return plan, err
	}
	var lastWrite base.Version
	for _, request := range exported.Requests {
		if !request.IsRevertEnd() && command.IsRewindRequestID(request.RequestID) {
			lastWrite = max(lastWrite, request.Result.Version)
		}
	}
	if lastWrite != 0 {
		plan.rewinds = []command.RequestRecord{{Rewind: &command.Rewind{End: s.batch.epoch + 1, EndVersion: lastWrite, IsFinished: true, IsInexact: true}}}
		if position != exported.Version {
			plan.rewinds[0].Rewind.Prefix = computeCommonPrefix(exported.Writes)
		}
	}
	firstCommand, _, err := s.LoadRecord(append(legacyreapply.AppendRecordID(nil, promotionCount, nil), legacyreapply.RecordedPartsSuffix))
	if err != nil {
		return plan, err
	}
	if position == 0 {
		firstCommand.Epoch = s.batch.epoch
	}
	if _, plan.firstRewindSlot, err = s.batch.listSlots(s.handle, nil); err != nil {
		return plan, err
	}
	ends, _, err := s.listRevertRewinds(&command.Reapplication{Requests: exported.Requests}, reapply.Installation{FirstEpoch: firstCommand.Epoch})
	plan.rewinds = append(plan.rewinds, ends...)
	return plan, err
}

// computeCommonPrefix returns the longest prefix of all written keys.
func computeCommonPrefix(writes []command.ExportedWrite) (prefix []byte) {
	for _, write := range writes {
		if prefix == nil && !write.IsCondition {
			prefix = write.Key
		}
		for !write.IsCondition && !bytes.HasPrefix(write.Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return prefix
}
