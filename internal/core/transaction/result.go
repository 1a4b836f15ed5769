package transaction

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Status is the deterministic outcome of a Step.
type Status uint8

const (
	// StatusDone ends a step that has nothing to report. After a StepDecide, the request ID has no result.
	StatusDone Status = iota + 1
	// StatusPrepared is the vote yes of a StepPrepare or a StepFence.
	StatusPrepared
	// StatusRefused is the vote no of a StepFence, or of a StepPrepare that follows a fence or a VoteRecord.
	StatusRefused
	// StatusRejected means that a condition or an addition of a StepPrepare fails, whatever the outcomes of the intents are.
	// After a StepInspect, it means that the shard cannot confirm the result of the home.
	StatusRejected
	// StatusKeyLocked means that a StepPrepare must wait for the intents of a key, or for a prepared job.
	StatusKeyLocked
	// StatusRequestLocked means that the Intent of another attempt has the request ID of a StepPrepare.
	StatusRequestLocked
	// StatusWritesHeld refuses a StepPrepare as command.StatusWritesHeld refuses a command.
	StatusWritesHeld
	// StatusAnswered means that a StepPrepare or a StepDecide has the result for the client.
	StatusAnswered
	// StatusUnresolved means that the result of a StepInspect depends on an Intent, so the step must be repeated.
	StatusUnresolved
)

// Vote names the entry that stored an Intent.
type Vote struct {
	Version base.Version
	Epoch   base.Epoch
}

// StepResult is what applying a Step returns.
type StepResult struct {
	Kind    StepKind
	Status  Status
	Attempt AttemptID
	// Vote is set with StatusPrepared.
	Vote Vote
	// Result is set with StatusAnswered, and with StatusRejected, for which its index refers to the Part.
	Result command.Result
	// Added is the Intent that this very step has stored, and Removed the one that it has written or dropped.
	Added, Removed *Intent
	// IsWritten is set if Removed has committed.
	IsWritten bool
	// Decision and VoteRecord are set if this step has stored them.
	Decision   *Decision
	VoteRecord *VoteRecord
}

// Results are parallel to the steps of an entry.
type Results struct{ Steps []StepResult }

// CountSteps implements command.StepResults.
func (r *Results) CountSteps() int { return len(r.Steps) }

// GetStepResults returns the results of the entry that has produced result. They are nil unless that has steps, and
// command.StatusApplied. With command.StatusShardLocked no step had any effect, and the leader must append them again.
func GetStepResults(result *command.Result) []StepResult {
	if results, hasSteps := result.Steps.(*Results); hasSteps {
		return results.Steps
	}
	return nil
}
