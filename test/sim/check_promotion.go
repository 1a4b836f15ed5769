package sim

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// LostWrite is an acknowledged write that a forced recovery dropped.
type LostWrite struct {
	Operation      *Operation
	Acknowledgment *command.Response
}

// CheckPromotion verifies I5 and I8 for a finished promotion, and returns the writes that it dropped.
func (c *Cluster) CheckPromotion(report *twinkvv1.PromotionReport) []LostWrite {
	previous := base.Generation(report.Generation - 1)
	if used := c.GetGenerationRecord(previous).StateID; base.StateID(report.StateId) <= used {
		c.Failf("I5: generation=%d starts with stateID=%d, but %d was used before", report.Generation, report.StateId, used)
	}
	for _, affected := range report.Shards {
		if affected.Unavailable && (affected.LastRetainedVersion != nil || len(affected.RetainedVersions) > 0) {
			c.Failf("I8: an unavailable shard reports versions: {%v}", affected)
		}
	}
	lost := c.FindLostWrites(report.Shards, func(response *command.Response) bool { return response.Generation == previous })
	for _, write := range lost {
		stateID, affected := uint64(write.Acknowledgment.StateID), FindAffectedShard(report.Shards, write.Operation.Shard)
		isListed := slices.Contains(affected.GetPossiblyMissingStateIds(), stateID) && slices.Contains(report.PossiblyMissingStateIds, stateID)
		isLater := affected != nil && report.LaterStatesPossiblyMissing && stateID > report.HighestAckedStateId
		if !isListed && !isLater {
			c.Failf("I8: a write acknowledged with stateID=%d and %+v is absent: %s\nreport: %v", stateID, write.Acknowledgment.Result, write.Operation, report)
		}
	}
	c.Counts["lost write"] += len(lost)
	return lost
}

func FindAffectedShard(shards []*twinkvv1.AffectedShard, shard base.ShardID) *twinkvv1.AffectedShard {
	if index := slices.IndexFunc(shards, func(affected *twinkvv1.AffectedShard) bool { return affected.Shard == uint32(shard) }); index >= 0 {
		return shards[index]
	}
	return nil
}

// FindLostWrites repeats every earlier write with its request ID: a retained write replays its result.
//
// It then edits the history so that CheckHistory still applies. A lost write takes effect at its
// repetition. An earlier read of an affected shard is dropped, because it may have seen a lost write.
func (c *Cluster) FindLostWrites(shards []*twinkvv1.AffectedShard, isEarlier func(*command.Response) bool) (lost []LostWrite) {
	var originals, repetitions []*Operation
	for _, operation := range c.Operations {
		affected := FindAffectedShard(shards, operation.Shard)
		switch {
		case operation.Response == nil || !isEarlier(operation.Response):
		case !operation.IsWrite() && affected != nil:
			operation.Response = nil
		case operation.IsWrite() && affected.GetUnavailable():
			lost = append(lost, LostWrite{operation, operation.Response})
		case operation.IsWrite() && c.isInConfirmedLoss(operation, affected):
			// No repetition can tell, but the report's versions must still agree with its state IDs and with the export.
			c.Counts["write in a confirmed loss"]++
			isApplied := operation.Response.Result.Status == command.StatusApplied
			if affected != nil && isApplied && !ContainsVersion(operation.Response, affected.RetainedVersions...) {
				lost = append(lost, LostWrite{operation, operation.Response})
				operation.Response, operation.Attempts = nil, nil
			}
		case operation.IsWrite():
			repetition := &Operation{Shard: operation.Shard, Command: operation.Command, Request: command.Request{Shard: operation.Shard, Command: operation.Request.Command}}
			originals, repetitions = append(originals, operation), append(repetitions, repetition)
		}
	}
	c.runInSequence(repetitions)
	for i, original := range originals {
		expected, actual := original.Response.Result, repetitions[i].Response.Result
		expected.Replayed = true
		affected := FindAffectedShard(shards, original.Shard)
		c.checkRetainedVersions(affected, original, actual == expected)
		if actual != expected || hasReplayedOwnAttempt(repetitions[i], original, affected) {
			lost = append(lost, LostWrite{original, original.Response})
			original.Response, original.EndedAt = repetitions[i].Response, repetitions[i].EndedAt
			if !actual.Replayed {
				original.StartedAt = repetitions[i].StartedAt
			}
		}
	}
	return lost
}

// hasReplayedOwnAttempt reports whether the result of repetition is that of its own earlier attempt, because no entry of
// original was retained. The result of a rejected write has no version of its own, so it can equal the original one.
func hasReplayedOwnAttempt(repetition, original *Operation, affected *twinkvv1.AffectedShard) bool {
	return affected != nil && slices.ContainsFunc(repetition.Attempts, func(a *Attempt) bool {
		return a.Entry.Index != 0 && a.Response != repetition.Response
	}) && !slices.ContainsFunc(original.Attempts, func(a *Attempt) bool {
		return isVersionInRanges(base.ComputeVersion(a.Entry.Term, a.Entry.Index), affected.RetainedVersions...)
	})
}

// checkRetainedVersions verifies that the report is exact about an acknowledged write. affected may be nil.
func (c *Cluster) checkRetainedVersions(affected *twinkvv1.AffectedShard, write *Operation, isRetained bool) {
	if affected == nil || write.Response.Result.Status != command.StatusApplied {
		return
	}
	version := uint64(write.Response.Result.Version)
	isListed := slices.ContainsFunc(affected.RetainedVersions, func(versions *twinkvv1.VersionRange) bool {
		return versions.First <= version && version <= versions.Last
	})
	if isListed != isRetained {
		c.Failf("I8: version=%d has retained=%t, but the report has {%v}: %s", version, isRetained, affected, write)
	}
	c.Counts["write compared with the retained versions"]++
}

// runInSequence runs operations one at a time within each shard, which keeps the history cheap to check.
func (c *Cluster) runInSequence(operations []*Operation) {
	worker, remaining := c.NewClient(), len(operations)
	var runNext func(queue []*Operation)
	runNext = func(queue []*Operation) {
		if len(queue) > 0 {
			queue[0].StartedAt = c.now
			worker.RetryOperation(queue[0], func() bool { return true }, func() { remaining--; runNext(queue[1:]) })
		}
	}
	for shard := range base.ShardID(c.Options.ShardCount) {
		runNext(slices.DeleteFunc(slices.Clone(operations), func(operation *Operation) bool { return operation.Shard != shard }))
	}
	c.WaitUntil("every available shard to serve", 3*time.Minute, func() bool { return remaining == 0 })
}
