package kv

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// reapplyHandler implements staging.Handler for a command.JobReapplication. The job's State is a reapply.Verdict. Its Result has
// command.StatusApplicable for a transaction that was already present.
type reapplyHandler struct {
	batch  *Batch
	handle *shardHandle
}

// reapplyStep has the decoded inputs of one step.
type reapplyStep struct {
	header, part *command.Reapplication
}

func decodeReapplyStep(job *staging.Job, data []byte) (reapplyStep, error) {
	header, headerError := command.DecodeReapplication([]byte(job.Descriptor))
	part, partError := command.DecodeReapplication(data)
	if headerError == nil && (header.IsCommand || header.IsResolution() && part.HasDelta()) { // A job keeps no sums between its steps.
		headerError = errors.New("a job has the command of a client, which fits one entry")
	}
	return reapplyStep{header, part}, errors.Join(headerError, partError)
}

// isClientJob reports whether job changes keys like a client's command.
func isClientJob(job *staging.Job) bool {
	if job.Kind != command.JobReapplication {
		return job.Kind == command.JobRewind
	}
	header, _ := command.DecodeReapplication([]byte(job.Descriptor)) // The validation rejects a malformed one.
	return header.Action == command.ReapplyForce
}

func (h reapplyHandler) runStep(job *staging.Job, step reapplyStep, run func(reapplyTransaction) error) error {
	h.batch.prefetchPartKeys(h.handle, len(step.part.Writes), func(index int) []byte { return step.part.Writes[index].Key })
	return (&reapplyShard{h.batch, h.handle, job.Commit.Term}).runTransaction(step.header, job.Commit.Index, func(transaction reapplyTransaction) error {
		if err := transaction.ResumeJob([]byte(job.State), job.Cursor); err != nil {
			return err
		}
		return run(transaction)
	})
}

func (h reapplyHandler) ValidatePart(job *staging.Job, data []byte) (isValid bool, _ error) {
	job.Result = command.Result{Status: command.StatusJobMalformed}
	step, err := decodeReapplyStep(job, data)
	if err != nil {
		return false, nil //nolint:nilerr // The job's result reports it.
	}
	err = h.runStep(job, step, func(transaction reapplyTransaction) error {
		result, isFinal, err := transaction.ValidatePart(step.part, job.IsAtLastPart())
		if !isFinal {
			result = transaction.GetResult()
		}
		if result.Status == command.StatusApplied && result.Replayed {
			result.Status = command.StatusApplicable
		}
		job.Result, job.State, isValid = result, string(transaction.EncodeVerdict()), !isFinal
		return err
	})
	return isValid, err
}

func (h reapplyHandler) InstallPart(job *staging.Job, data []byte) error {
	step, err := decodeReapplyStep(job, data)
	if err != nil {
		return err
	}
	return h.runStep(job, step, func(transaction reapplyTransaction) error {
		return transaction.InstallPart(step.part, job.IsAtLastPart())
	})
}
