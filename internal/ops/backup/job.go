package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	// jobRenewalInterval lets a shard miss several renewals before it aborts the job.
	jobRenewalInterval = staging.AbandonTimeout / 5
	// abortTimeout bounds the wait for each shard after a failure. A leader aborts the remaining jobs by itself.
	abortTimeout = time.Second
)

// rewindJob is one restore or revert, as a command.JobRewind with the same ID in each shard that it can affect.
type rewindJob struct {
	nodes *nodeCaller
	begin command.JobCommand
	// shards does not change after newRewindJob.
	shards map[int]*shardJob
	// hasSentCommit is unset if no key can have changed. needsAbort is set from the begin until a command may have committed the job.
	hasSentCommit, needsAbort bool
	stopRenewal               func()
}

// shardJob is the state of a rewindJob in one shard. Only one goroutine at a time uses the fields that are not atomic.
type shardJob struct {
	writer command.JobWriter
	// totals counts the staged writes, and size the bytes of all parts.
	totals Totals
	size   int64
	// expiryClock is the latest adminpb.SubmitJobResponse.ExpiryClockMs.
	expiryClock atomic.Int64
	// hasEarlierIntent is that field of the response to the begin.
	hasEarlierIntent bool
}

var errEarlierIntent = errors.New("a multi-tag transaction from before the command has not ended")

// conflictError reports a job that has changed nothing, because a client has used its subject.
type conflictError struct {
	subject     []byte
	isRequestID bool
}

func (e *conflictError) Error() string {
	if e.isRequestID {
		return fmt.Sprintf("a client repeated request ID=%q", e.subject)
	}
	return fmt.Sprintf("a client wrote key=%.64q", e.subject)
}

// newRewindJob takes the command.RewindDescriptor.Target, and the sorted shards that stay unchanged. It sends nothing.
func newRewindJob(nodes *nodeCaller, prefix []byte, target base.Epoch, skippedShards []uint32) *rewindJob {
	// The ID is not random, so that a simulation replays. If two commands shared one, their checksums would fail the commits.
	id := command.JobID(command.ExtendJobChecksum(uint64(time.Now().UnixNano()), prefix))
	j := &rewindJob{nodes: nodes, shards: map[int]*shardJob{}, stopRenewal: func() {}}
	shardCount := len(nodes.getTopology().Layouts)
	for shard := range shardCount {
		if _, isSkipped := slices.BinarySearch(skippedShards, uint32(shard)); !isSkipped && canHoldPrefix(shard, shardCount, prefix) {
			j.shards[shard] = &shardJob{writer: command.JobWriter{ID: id}}
		}
	}
	descriptor := command.RewindDescriptor{Target: target, ShardCount: len(j.shards)}
	j.begin = command.JobCommand{Operation: command.JobBegin, ID: id, Kind: command.JobRewind, Prefix: prefix, Descriptor: descriptor.Encode()}
	return j
}

// selectShards removes the shards that j does not affect.
func (j *rewindJob) selectShards(shards []int) []int {
	return slices.DeleteFunc(shards, func(shard int) bool { return j.shards[shard] == nil })
}

// runShards is Options.runShards for the shards of j. An empty phase reports no progress.
func (j *rewindJob) runShards(ctx context.Context, options *Options, phase string, run shardFunc) (Totals, error) {
	return options.runListedShards(ctx, phase, slices.Sorted(maps.Keys(j.shards)), run)
}

// sendCommand returns once the job of c is not running.
func (j *rewindJob) sendCommand(ctx context.Context, shard int, c *command.JobCommand) (response *adminpb.SubmitJobResponse, err error) {
	encoded := command.AppendJobCommand(nil, c)
	for response == nil || command.Status(response.Status) == command.StatusJobRunning {
		err := j.nodes.callLeader(ctx, shard, func(attempt *nodeAttempt) (err error) {
			response, err = attempt.client.SubmitJob(attempt.ctx, &adminpb.SubmitJobRequest{Target: attempt.target, Command: encoded})
			return err
		})
		if err != nil {
			return nil, err
		}
		j.nodes.observeStateID(response.StateId)
	}
	return response, nil
}

// submitCommand is sendCommand for one of j.shards. It fails if the shard lacks the job or an earlier part.
func (j *rewindJob) submitCommand(ctx context.Context, shard int, c *command.JobCommand) (*adminpb.SubmitJobResponse, error) {
	response, err := j.sendCommand(ctx, shard, c)
	if err != nil {
		return nil, err
	}
	j.shards[shard].expiryClock.Store(response.ExpiryClockMs)
	switch status := command.Status(response.Status); {
	case c.Operation != command.JobAbort && status == command.StatusJobUnknown:
		return nil, fmt.Errorf("%w, or the shard has dropped them after %s without contact", ErrRecovered, staging.AbandonTimeout)
	case status == command.StatusOutOfOrder || status == command.StatusProgressLost || response.IsSalvaged:
		return nil, ErrRecovered
	default:
		return response, nil
	}
}

func (j *rewindJob) submitOperation(ctx context.Context, shard int, operation command.JobOperation) (*adminpb.SubmitJobResponse, error) {
	return j.submitCommand(ctx, shard, &command.JobCommand{Operation: operation, ID: j.begin.ID})
}

// beginShards must precede the snapshot from which the parts are computed. The caller calls endJob, even after an error.
func (j *rewindJob) beginShards(ctx context.Context) error {
	j.needsAbort, j.stopRenewal = true, repeatUntilStopped(ctx, jobRenewalInterval, j.renewShards)
	_, err := j.runShards(ctx, j.nodes.options.makeEntryOptions(), "prepared", func(ctx context.Context, shard int) (Totals, error) {
		response, err := j.submitCommand(ctx, shard, &j.begin)
		j.shards[shard].hasEarlierIntent = response.GetHasEarlierIntent()
		return Totals{}, err
	})
	if err == nil {
		_, err = j.runShards(ctx, j.nodes.options.makeEntryOptions(), "", j.awaitEarlierIntents)
	}
	if err != nil {
		return fmt.Errorf("%w; no key was changed", err)
	}
	return nil
}

// awaitEarlierIntents returns once shard has written the parts that it had prepared at the begin. A part that is written after the
// snapshot changes the version of its keys, which would fail the validation although no client has written since.
func (j *rewindJob) awaitEarlierIntents(ctx context.Context, shard int) (Totals, error) {
	if !j.shards[shard].hasEarlierIntent {
		return Totals{}, nil
	}
	return Totals{}, j.nodes.options.retryAttempts(ctx, func() (isRetryable bool, _ error) {
		response, err := j.submitOperation(ctx, shard, command.JobQuery)
		if response.GetHasEarlierIntent() {
			return true, errEarlierIntent
		}
		return false, err
	})
}

// renewShards keeps the shards from taking the job for abandoned.
func (j *rewindJob) renewShards(ctx context.Context) {
	_, _ = j.runShards(ctx, j.nodes.options.makeEntryOptions(), "", func(ctx context.Context, shard int) (Totals, error) {
		_, _ = j.submitOperation(ctx, shard, command.JobQuery) // The next stage or the commit finds an aborted job.
		return Totals{}, nil
	})
}

// repeatUntilStopped calls run after each interval, on another goroutine. stop cancels a call, and waits for its end.
func repeatUntilStopped(ctx context.Context, interval time.Duration, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var runner sync.WaitGroup
	runner.Go(func() {
		for ticks := time.Tick(interval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				run(ctx)
			}
		}
	})
	return func() {
		cancel()
		runner.Wait()
	}
}

// endJob deletes the parts of a job that is not committed, even if ctx has ended. It stops at the first failure.
func (j *rewindJob) endJob(ctx context.Context) {
	if j.stopRenewal(); !j.needsAbort {
		return
	}
	_, _ = j.runShards(context.WithoutCancel(ctx), j.nodes.options.makeEntryOptions(), "", func(ctx context.Context, shard int) (Totals, error) {
		ctx, cancel := context.WithTimeout(ctx, abortTimeout)
		defer cancel()
		_, err := j.submitOperation(ctx, shard, command.JobAbort)
		return Totals{}, err
	})
}
