package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	// jobRenewalInterval lets a shard miss several renewals before it aborts the job.
	jobRenewalInterval = staging.AbandonTimeout / 5
	// abortTimeout bounds the wait for each shard after a failure. A leader aborts the remaining jobs by itself.
	abortTimeout = time.Second
	// maxLockedSizePerNode bounds the staged bytes of the shards that are locked at once, unless one shard has more. Further
	// commits would only wait for the same nodes, while their shards refuse requests.
	maxLockedSizePerNode = 64 << 20
)

// rewindJob is one restore or revert, as a command.JobRewind with the same ID in each shard that it can affect.
type rewindJob struct {
	nodes *nodeCaller
	begin command.JobCommand
	// shards does not change after newRewindJob.
	shards        map[int]*shardJob
	hasSentCommit atomic.Bool
	stopRenewal   func()
}

// shardJob is the state of a rewindJob in one shard. Only one goroutine at a time uses the fields that are not atomic.
type shardJob struct {
	writer command.JobWriter
	// totals counts the staged writes, and size the bytes of all parts.
	totals Totals
	size   int64
	// needsAbort is set from the first attempt to begin the job until its installation.
	needsAbort, isInstalled bool
	// expiryClock is the latest adminpb.SubmitJobResponse.ExpiryClockMs.
	expiryClock atomic.Int64
}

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

// submitCommand returns once the job in shard is not running. It fails if the shard lacks the job or an earlier part.
func (j *rewindJob) submitCommand(ctx context.Context, shard int, c *command.JobCommand) (response *adminpb.SubmitJobResponse, err error) {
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
	j.startRenewal(ctx)
	_, err := j.runShards(ctx, j.nodes.options.makeEntryOptions(), "prepared", func(ctx context.Context, shard int) (Totals, error) {
		j.shards[shard].needsAbort = true
		_, err := j.submitCommand(ctx, shard, &j.begin)
		return Totals{}, err
	})
	if err != nil {
		return fmt.Errorf("%w; no key was changed", err)
	}
	return nil
}

// startRenewal keeps the shards from taking the job for abandoned.
func (j *rewindJob) startRenewal(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	renewShard := func(ctx context.Context, shard int) (Totals, error) {
		_, _ = j.submitOperation(ctx, shard, command.JobQuery) // The next stage or the commit finds an aborted job.
		return Totals{}, nil
	}
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ticks := time.Tick(jobRenewalInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				_, _ = j.runShards(ctx, j.nodes.options.makeEntryOptions(), "", renewShard)
			}
		}
	})
	j.stopRenewal = func() {
		cancel()
		renewal.Wait()
	}
}

// endJob deletes the parts in each shard that has not installed them, even if ctx has ended. It stops at the first failure.
func (j *rewindJob) endJob(ctx context.Context) {
	j.stopRenewal()
	_, _ = j.runShards(context.WithoutCancel(ctx), j.nodes.options.makeEntryOptions(), "", func(ctx context.Context, shard int) (_ Totals, err error) {
		if j.shards[shard].needsAbort {
			ctx, cancel := context.WithTimeout(ctx, abortTimeout)
			defer cancel()
			_, err = j.submitOperation(ctx, shard, command.JobAbort)
		}
		return Totals{}, err
	})
}

// commitShards must follow the last part of every shard. It calls handleOutcome for each shard, concurrently, with nil
// if that has installed the job. It succeeds only if it then reads each such job back.
func (j *rewindJob) commitShards(ctx context.Context, phase string, handleOutcome func(shard int, conflict *conflictError) error) (Totals, error) {
	lockedSize := semaphore.NewWeighted(int64(countLeaderNodes(j.nodes.getTopology())) * maxLockedSizePerNode)
	totals, err := j.runShards(ctx, &j.nodes.options, phase, func(ctx context.Context, shard int) (Totals, error) {
		state := j.shards[shard]
		size := min(state.size, maxLockedSizePerNode)
		if err := lockedSize.Acquire(ctx, size); err != nil {
			return Totals{}, err
		}
		defer lockedSize.Release(size)
		switch conflict, err := j.commitShard(ctx, shard); {
		case err != nil:
			return Totals{}, err
		case conflict != nil:
			return Totals{}, handleOutcome(shard, conflict)
		default:
			state.needsAbort, state.isInstalled = false, true
			return state.totals, handleOutcome(shard, nil)
		}
	})
	if err != nil {
		return totals, err
	}
	_, err = j.runShards(ctx, j.nodes.options.makeEntryOptions(), "confirmed", j.confirmShard)
	return totals, err
}

func countLeaderNodes(current *topology.Topology) int {
	leaders := map[base.NodeID]bool{}
	for _, layout := range current.Layouts {
		leaders[layout[topology.SlotLeader]] = true
	}
	return len(leaders)
}

func (j *rewindJob) commitShard(ctx context.Context, shard int) (*conflictError, error) {
	j.hasSentCommit.Store(true)
	response, err := j.submitCommand(ctx, shard, j.shards[shard].writer.MakeCommit())
	if err != nil {
		return nil, err
	}
	switch status := command.Status(response.Status); status {
	case command.StatusApplied:
		return nil, nil
	case command.StatusConditionFailed, command.StatusRequestIDReused:
		return &conflictError{response.Conflict, status == command.StatusRequestIDReused}, nil
	default:
		return nil, fmt.Errorf("the shard rejected the commit with status=%d", status)
	}
}

// confirmShard fails if a recovery since the commit has dropped the job, or if a salvage may have dropped one of its keys.
func (j *rewindJob) confirmShard(ctx context.Context, shard int) (Totals, error) {
	if !j.shards[shard].isInstalled {
		return Totals{}, nil
	}
	response, err := j.submitOperation(ctx, shard, command.JobQuery)
	if err != nil {
		return Totals{}, fmt.Errorf("read the commit back: %w", err)
	}
	if command.Status(response.Status) != command.StatusApplied {
		return Totals{}, ErrRecovered
	}
	return j.shards[shard].totals, nil
}
