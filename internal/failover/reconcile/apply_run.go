package reconcile

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// applyRun passes the transactions of a shard to the window in their order. In a shard with parts of multi-tag transactions, they
// first wait for their ranks.
type applyRun struct {
	window   *applyWindow
	outlines exportOutlines
	promoted *promotion
	// previous is the outline of the last transaction.
	previous *exportOutline
	// unranked await a CompleteEpoch. byAttempt has the multi-tag ones.
	unranked  []*scheduledTransaction
	byAttempt map[command.Attempt]*multiTagTransaction
	// segment is the one of rewinds that the current pass over the transactions applies. commits has the earlier elements.
	rewinds rewindSequence
	segment int
	commits map[*droppedRewind]*rewindCommit
	// nextMembers are those of the rewind that follows segment.
	nextMembers memberCache
	// postponedReason, unless it is empty, is that of a rewind before segment.
	postponedReason Reason
	// firstRank is the lowest one of segment, and endRank exceeds all so far.
	firstRank, endRank int
}

// applySegments passes over transactions once for each segment, and once for each rewind that exceeds a memberCache.
func (r *applyRun) applySegments(transactions TransactionSequence) error {
	if len(r.rewinds) > 0 && slices.ContainsFunc(r.outlines, func(outline *exportOutline) bool { return outline != nil && outline.hasParts }) {
		if err := r.rewinds.findBoundaries(transactions); err != nil {
			return err
		}
	}
	for r.commits = map[*droppedRewind]*rewindCommit{}; ; r.segment++ {
		if err := r.applySegment(transactions); err != nil || r.segment == len(r.rewinds) {
			return err
		}
		if err := r.decideRewind(r.nextMembers.takeSequence(transactions)); err != nil {
			return err
		}
		r.previous, r.firstRank = nil, max(r.endRank, r.firstRank+1)
		for _, outline := range r.outlines {
			if outline != nil {
				outline.lastEpoch = 0
			}
		}
	}
}

func (r *applyRun) applySegment(transactions TransactionSequence) error {
	for transaction, err := range transactions {
		if err == nil {
			err = r.addTransaction(transaction)
		}
		if err != nil {
			return err
		}
	}
	if err := r.applyThrough(base.MaxEpoch); err != nil {
		return err
	}
	return r.window.sendCommands()
}

// addTransaction takes the elements of a TransactionSequence.
func (r *applyRun) addTransaction(t *Transaction) error {
	if t.CompleteEpoch != 0 {
		return r.applyThrough(t.CompleteEpoch)
	}
	outline := r.outlines[t.Shard]
	if outline == nil || t.Part.IsSet() && !outline.hasParts {
		return fmt.Errorf("shard=%d has been added to an export during the run", t.Shard)
	}
	if r.previous != nil && r.previous != outline && !r.previous.hasParts && r.segment == len(r.rewinds) {
		r.previous.group = nil // Only the window still needs it.
	}
	if r.segment == 0 {
		r.addToCoverage(t, outline)
	}
	r.previous, outline.lastEpoch = outline, max(outline.lastEpoch, t.Epoch)
	switch segment := r.rewinds.findSegment(t.Shard, t.Version); {
	case segment > r.segment && !t.Part.IsSet():
		if r.rewinds.findRewind(t.Shard, t.Version) == r.rewinds[r.segment] {
			r.nextMembers.addMember(t)
		}
		return r.addDeferred(t)
	case segment < r.segment && !t.Part.IsSet(), r.followRewinds(t):
		return nil
	case !outline.hasParts:
		t.Rank = r.firstRank
		return r.window.addTransaction(t, outline)
	case !t.Part.IsSet():
		r.unranked = append(r.unranked, &scheduledTransaction{single: t, epoch: outline.lastEpoch})
		return nil
	case t.After > max(outline.progress.Position, outline.lastRemovedVersion):
		return r.window.makeRemovalError()
	}
	m := r.byAttempt[t.Part.Attempt]
	if m == nil {
		m = &multiTagTransaction{}
		r.byAttempt[t.Part.Attempt], r.unranked = m, append(r.unranked, &scheduledTransaction{multiTag: m})
	}
	m.addPart(t)
	return nil
}

func (r *applyRun) addToCoverage(t *Transaction, outline *exportOutline) {
	for _, member := range t.members {
		if r.addToCoverage(member, outline); member.IsRemoved {
			outline.getGroup().removalVersion = member.Version
		}
	}
	if t.members != nil {
		return
	}
	if r.window.summary.coverage.addTransaction(t, outline.lastRemovedVersion); t.IsRemoved {
		outline.lastRemovedVersion = t.Version
	}
}

// applyThrough finishes the unranked transactions through a commit epoch. None of them depends on a later one.
func (r *applyRun) applyThrough(epoch base.Epoch) error {
	var complete []*scheduledTransaction
	var laterParts []*Transaction
	r.unranked = slices.DeleteFunc(r.unranked, func(t *scheduledTransaction) bool {
		if t.multiTag != nil {
			t.epoch = t.multiTag.getEpoch()
		}
		if t.epoch > epoch {
			return false
		}
		segment := r.segment
		if t.multiTag != nil {
			if delete(r.byAttempt, t.multiTag.parts[0].Part.Attempt); !t.multiTag.mayHaveCommitted() {
				return true
			}
			t.multiTag.parts[0].addPastEpoch(t.epoch)
			segment = r.rewinds.findMultiTagSegment(t.multiTag)
		}
		if segment == r.segment {
			complete = append(complete, t)
		} else if segment > r.segment {
			laterParts = append(laterParts, t.multiTag.parts...)
		}
		return true
	})
	for _, part := range laterParts {
		if err := r.addDeferred(part); err != nil {
			return err
		}
	}
	isFunded, err := r.findFundedCounters(complete)
	if err != nil {
		return err
	}
	ranks, err := rankTransactions(complete, isFunded)
	for rank := 0; rank < len(ranks) && err == nil; rank++ {
		err, ranks[rank] = r.applyRank(ranks[rank], r.firstRank+rank), nil
	}
	r.endRank = max(r.endRank, r.firstRank+len(ranks))
	return err
}

func (r *applyRun) applyRank(transactions []*scheduledTransaction, rank int) error {
	var pending []*multiTagTransaction
	for _, t := range transactions {
		if t.multiTag != nil {
			pending = append(pending, t.multiTag)
			continue
		}
		t.single.Rank = rank
		if err := r.window.addTransaction(t.single, r.outlines[t.single.Shard]); err != nil {
			return err
		}
	}
	for multiTag := pending; ; {
		unfinished, err := r.executeTransactions(pending)
		if err == nil {
			err = r.checkParts(unfinished)
		}
		if err == nil {
			pending, err = r.settleTransactions(unfinished, rank)
		}
		if err != nil {
			return err
		} else if len(pending) == 0 {
			return r.countDroppedParts(multiTag)
		}
	}
}

// countDroppedParts takes transactions that have their outcome. A replayed execution does not say which attempt has written them.
func (r *applyRun) countDroppedParts(transactions []*multiTagTransaction) error {
	isNotReplayed := func(m *multiTagTransaction) bool {
		return m.result.Status != command.StatusApplied || !m.result.Replayed
	}
	if err := r.checkParts(slices.DeleteFunc(slices.Clone(transactions), isNotReplayed)); err != nil {
		return err
	}
	for _, m := range transactions {
		r.window.summary.coverage.addMultiTagTransaction(m)
	}
	return nil
}

// executeTransactions also sends the other commands of the window. It returns the transactions that are not known to be present.
func (r *applyRun) executeTransactions(transactions []*multiTagTransaction) (unfinished []*multiTagTransaction, _ error) {
	for _, m := range transactions {
		if r.window.isDryRun || r.findWithheldReason(m) != "" {
			unfinished = append(unfinished, m)
			continue
		}
		err := r.window.queueExecution(m.makeExecution(), func(result command.Result) error {
			if m.result = result; result.Status == command.StatusApplied {
				r.window.summary.countTransaction(result)
			} else {
				unfinished = append(unfinished, m)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	err := r.window.sendCommands()
	return unfinished, err
}

func (r *applyRun) findWithheldReason(m *multiTagTransaction) Reason {
	if r.promoted.affectedShards[m.getID().Shard].GetUnavailable() {
		return ReasonShardUnavailable
	}
	return m.findWithheldReason()
}

// checkParts asks every shard, because the execution ends with whichever rejection arrives first.
func (r *applyRun) checkParts(transactions []*multiTagTransaction) error {
	var queues []*reapplier.Queue
	for _, m := range transactions {
		m.checks = make([]*reapplier.Queue, len(m.parts))
		for index, part := range m.parts {
			if m.checks[index] = (&reapplier.Queue{}); part.withheldReason == ReasonShardUnavailable || part.isRetained {
				continue
			}
			check := m.makePartCommand(index, command.ReapplyCheckPart)
			if !m.canAskHome() {
				check.WithheldStatus = command.StatusPartsMissing
			}
			if check.IsDryRun, check.Writes = true, omitValues(check.Writes); r.window.isDryRun {
				r.outlines[part.Shard].getGroup().previewedKeys.markWrites(&check)
			}
			m.checks[index] = newCommandQueue(part.Shard, &check)
			queues = append(queues, m.checks[index])
		}
	}
	return r.window.reapplier.RunQueues(queues)
}

// multiTagConflict is the reason why a transaction is absent.
type multiTagConflict struct {
	status command.Status
	// withheldReason is set if a later run may still execute the transaction.
	withheldReason        Reason
	partIndex, writeIndex int
}

// settleTransactions follows checkParts. It lists the conflicts, and returns the transactions to execute again.
func (r *applyRun) settleTransactions(transactions []*multiTagTransaction, rank int) (repeated []*multiTagTransaction, _ error) {
	var absent []*multiTagTransaction
	var conflicts []multiTagConflict
	var listings, expirations, confirmations []*reapplier.Queue
	for _, m := range transactions {
		conflict, err := r.findRetriedDependency(m)
		m.isErasable = conflict.status != 0
		if err == nil && conflict.status == 0 && (m.isWhollyPresent() || m.hasNoAbsentWrite()) {
			if r.window.summary.SkippedCount++; (m.countPresentParts() > 0 || m.parts[0].Part.IsHome() || m.isWhollyPresent()) && !r.window.isDryRun {
				confirmations = append(confirmations, m.makeConfirmation())
			}
			continue
		}
		if err == nil && conflict.status == 0 {
			conflict, err = r.findConflict(m)
		}
		switch {
		case err != nil:
			return nil, err
		case conflict.status == command.StatusPartRecovered: // The retained intent has aborted since.
			repeated = append(repeated, m)
		case conflict.status == command.StatusCounterExpired:
			repeated, expirations = append(repeated, m), append(expirations, r.handleExpiredCounters(m)...)
		case conflict == multiTagConflict{}:
			r.window.summary.AppliedCount++
		case r.window.isDryRun || conflict.status == 0:
			absent, conflicts, listings = append(absent, m), append(conflicts, conflict), append(listings, &reapplier.Queue{})
		default:
			conflict = m.restoreExportedWrites(conflict)
			listing := m.makeListing(conflict.status, conflict.partIndex, conflict.writeIndex)
			listing.Rank, listing.IsTentative = rank, conflict.withheldReason != ""
			absent, conflicts, listings = append(absent, m), append(conflicts, conflict), append(listings, newCommandQueue(m.getID().Shard, &listing))
		}
	}
	if err := r.window.reapplier.RunQueues(slices.Concat(listings, expirations, confirmations)); err != nil {
		return nil, err
	}
	var blocks []*reapplier.Queue
	for index, m := range absent {
		decision := m.getCheck(0)
		if len(listings[index].Results) > 0 {
			decision = listings[index].Results[0]
		}
		if decision.Status == command.StatusApplied {
			r.window.summary.SkippedCount++
			continue
		}
		r.reportConflict(m, conflicts[index], decision)
		queues, err := r.blockParts(m, cmp.Or(conflicts[index].status, command.StatusPartsMissing))
		if blocks = append(blocks, queues...); err != nil {
			return nil, err
		}
	}
	return repeated, r.window.reapplier.RunQueues(blocks)
}

// handleExpiredCounters follows the checks of m with command.StatusCounterExpired. It returns the commands that must precede
// the next execution.
func (r *applyRun) handleExpiredCounters(m *multiTagTransaction) (queues []*reapplier.Queue) {
	for index, part := range m.parts {
		switch check := m.getCheck(index); {
		case check.Status != command.StatusCounterExpired:
		case part.Writes[check.FailedCondition].HadTTL:
			m.replaceExpiredSum(index, check.FailedCondition)
		case !r.window.isDryRun:
			expiration := m.makePartCommand(index, command.ReapplyExpireCounter)
			expiration.Writes = omitValues(expiration.Writes)
			queues = append(queues, newCommandQueue(part.Shard, &expiration))
		default: // The next check of a written key has a PreviewedVersion, and that of a condition need not.
			part.Writes = slices.Clone(part.Writes)
			part.Writes[check.FailedCondition].IsAbsent = false
		}
	}
	return queues
}

var dependentStatuses = []command.Status{command.StatusDependent, command.StatusRetriedDependent, command.StatusRecoveredDependent}

// findRetriedDependency finds a part of an executed transaction that the resolution of an earlier conflict may erase.
func (r *applyRun) findRetriedDependency(m *multiTagTransaction) (multiTagConflict, error) {
	if !m.isRetried() && !m.isRecovered() || r.findWithheldReason(m) != "" {
		return multiTagConflict{}, nil
	}
	for index, part := range m.parts {
		if check := m.getCheck(index); slices.Contains(dependentStatuses, check.Status) {
			return multiTagConflict{status: command.StatusDependent, partIndex: index, writeIndex: check.FailedCondition}, nil
		}
		if isBlocked, err := r.outlines[part.Shard].getGroup().conflicts.blocksTransaction(part); isBlocked && r.window.isDryRun || err != nil {
			return multiTagConflict{status: command.StatusDependent, partIndex: index}, err
		}
	}
	return multiTagConflict{}, nil
}

// findConflict returns the zero value in a dry run that would apply m. A postponed transaction has no status.
func (r *applyRun) findConflict(m *multiTagTransaction) (multiTagConflict, error) {
	reason := r.findWithheldReason(m)
	if m.hasUnknownPart() && reason.GetKind() != KindPostponed {
		return multiTagConflict{status: command.StatusPresenceUnknown, withheldReason: ReasonPossiblyApplied}, nil
	}
	if home := m.getCheck(0); home.Replayed {
		return multiTagConflict{status: home.Status, writeIndex: home.FailedCondition}, nil
	}
	if m.countPresentParts() > 0 && reason.GetKind() != KindPostponed {
		reason = ReasonPartsMissing
	}
	if reason != "" {
		return multiTagConflict{status: withheldStatuses[reason], withheldReason: reason}, nil
	}
	hasExpiredCounter := m.result.Status == command.StatusCounterExpired
	for index, part := range m.parts {
		check := m.getCheck(index)
		if check.Status == command.StatusCounterExpired {
			hasExpiredCounter = true
		} else if isConflict(check.Status) {
			return multiTagConflict{status: check.Status, partIndex: index, writeIndex: check.FailedCondition}, nil
		}
		if isBlocked, err := r.outlines[part.Shard].getGroup().conflicts.blocksTransaction(part); isBlocked && r.window.isDryRun || err != nil {
			return multiTagConflict{status: command.StatusDependent, partIndex: index}, err
		}
	}
	if hasExpiredCounter {
		return multiTagConflict{status: command.StatusCounterExpired}, nil
	}
	if r.window.isDryRun {
		return r.previewAdditions(m), nil
	}
	partIndex := slices.IndexFunc(m.parts, func(part *Transaction) bool { return base.Version(part.Shard) == m.result.Version })
	if _, isKnown := reasonsByStatus[m.result.Status]; partIndex < 0 || !isKnown && m.result.Status != command.StatusPartRecovered {
		return multiTagConflict{}, fmt.Errorf("ID=%s has the unexpected status=%d", m.getID(), m.result.Status)
	}
	return multiTagConflict{status: m.result.Status, partIndex: partIndex, writeIndex: m.result.FailedCondition}, nil
}

// previewAdditions adds the writes of m to the counters of a dry run, unless an addition fails.
func (r *applyRun) previewAdditions(m *multiTagTransaction) multiTagConflict {
	written := make([]previewedCounters, len(m.parts))
	for index, part := range m.parts {
		var result command.Result
		if written[index], result = r.outlines[part.Shard].getGroup().conflicts.counters.computeWrites(part, m.getCheck(index)); isConflict(result.Status) {
			return multiTagConflict{status: result.Status, partIndex: index, writeIndex: result.FailedCondition}
		}
	}
	for index, part := range m.parts {
		maps.Copy(r.outlines[part.Shard].getGroup().conflicts.getCounters(), written[index])
	}
	return multiTagConflict{}
}

// reportConflict takes the last answer of the home, which names the conflict in its work list if it has one.
func (r *applyRun) reportConflict(m *multiTagTransaction, found multiTagConflict, decision command.Result) {
	if decision.Status == command.StatusDiscarded {
		r.window.summary.SkippedCount++
		return
	}
	listing, id := m.makeListing(found.status, found.partIndex, found.writeIndex), m.getID()
	conflict := Conflict{
		Shard: id.Shard, Version: m.parts[0].Version, WriteCount: listing.CountWrites(), Reason: cmp.Or(found.withheldReason, reasonsByStatus[found.status]),
		IsMultiTag: true, IsRemoved: !slices.ContainsFunc(m.parts, func(part *Transaction) bool { return !part.IsRemoved }),
	}
	if decision.Version != 0 {
		item := WorkItem{Shard: id.Shard}
		item.Status, found.status, listing.FirstWriteIndex = decision.Status, decision.Status, decision.FailedCondition
		conflict.ID, conflict.Reason = id, item.GetReason()
	}
	if slices.Contains(statusesWithKey, found.status) && listing.FirstWriteIndex < len(listing.Writes) {
		conflict.Key = bytes.Clone(listing.Writes[listing.FirstWriteIndex].Key)
	}
	r.window.summary.Conflicts = append(r.window.summary.Conflicts, conflict)
}

// blockParts returns the commands after which no transaction builds on the absent parts of m. A shard that postpones its
// part also postpones all later transactions.
func (r *applyRun) blockParts(m *multiTagTransaction, status command.Status) (queues []*reapplier.Queue, _ error) {
	for index, part := range m.parts {
		if !m.needsListing(index) || part.withheldReason.GetKind() == KindPostponed {
			continue
		}
		if err := r.outlines[part.Shard].getGroup().conflicts.addTransaction(part); err != nil {
			return nil, err
		}
		if block := m.makePartCommand(index, command.ReapplyBlockPart); !r.window.isDryRun {
			block.Writes, block.WithheldStatus = omitValues(block.Writes), status
			queues = append(queues, newCommandQueue(part.Shard, &block))
		}
	}
	return queues, nil
}
