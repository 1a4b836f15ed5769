package backup

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	// maxLockedSizePerNode bounds the staged bytes of the shards that are locked at once, unless one shard has more. Further
	// commits would only wait for the same nodes, while their shards refuse requests.
	maxLockedSizePerNode = 64 << 20
	// prepareConcurrency is high because the keys of each prepared shard wait for the last one.
	prepareConcurrency      = 512
	decisionRenewalInterval = staging.DecisionTimeout / 5
)

var errDecisionAborted = fmt.Errorf("the cluster has aborted the commit: after %s without contact, for another restore or revert, or in a recovery",
	staging.DecisionTimeout)

// commitShards must follow the last part of every shard. It installs the job in all shards or in none, and fails with a
// *conflictError if a client's write prevents that. It succeeds only if it then reads each shard's job back.
func (j *rewindJob) commitShards(ctx context.Context, phase string) (_ Totals, err error) {
	var decisionEpoch base.Epoch
	if len(j.shards) > 1 {
		if decisionEpoch, err = j.decideCommit(ctx); err != nil {
			return Totals{}, err
		}
	}
	j.hasSentCommit = true
	totals, err := j.runLockingCommands(ctx, &j.nodes.options, phase, command.StatusApplied, func(writer *command.JobWriter) *command.JobCommand {
		commit := writer.MakeCommit()
		commit.DecisionEpoch = decisionEpoch
		return commit
	})
	if _, isConflict := errors.AsType[*conflictError](err); isConflict {
		j.hasSentCommit = false // The only shard has rejected it.
	}
	if err != nil {
		return totals, err
	}
	j.needsAbort = false
	_, err = j.runShards(ctx, j.nodes.options.makeEntryOptions(), "confirmed", j.confirmShard)
	return totals, err
}

// decideCommit prepares every shard, and commits their decision. From that call on, only the cluster may abort them.
func (j *rewindJob) decideCommit(ctx context.Context) (decisionEpoch base.Epoch, _ error) {
	decision := command.Decision{ID: ^j.begin.ID}
	submit := func(ctx context.Context, operation command.JobOperation) (*adminpb.SubmitJobResponse, error) {
		c := &command.JobCommand{Operation: operation, ID: decision.ID, Kind: command.JobDecision, Decision: decision}
		return j.sendCommand(ctx, int(command.DecisionShard), c)
	}
	begun, err := submit(ctx, command.JobBegin)
	if err != nil {
		return 0, fmt.Errorf("begin the commit in shard=%d: %w", command.DecisionShard, err)
	}
	if decision.Version = base.Version(begun.DecisionVersion); decision.Version == 0 {
		return 0, errDecisionAborted
	}
	defer func() {
		if decisionEpoch == 0 {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			_, _ = submit(ctx, command.JobAbort) // Otherwise the leader aborts it after its timeout.
		}
	}()
	defer repeatUntilStopped(ctx, decisionRenewalInterval, func(ctx context.Context) { j.renewDecision(ctx, decision.ID) })()
	options := j.nodes.options
	options.Concurrency = prepareConcurrency
	makePrepare := func(writer *command.JobWriter) *command.JobCommand { return writer.MakePrepare(decision) }
	if _, err := j.runLockingCommands(ctx, &options, "validated", command.StatusJobPrepared, makePrepare); err != nil {
		return 0, err
	}
	j.hasSentCommit = true
	j.needsAbort = false
	decided, err := submit(ctx, command.JobDecide)
	if err != nil {
		return 0, fmt.Errorf("commit in shard=%d: %w", command.DecisionShard, err)
	}
	if command.Status(decided.Status) != command.StatusApplied {
		return 0, errDecisionAborted
	}
	return base.Epoch(decided.DecisionEpoch), nil
}

// renewDecision calls shard 0 at every node, because the wait for a silent leader would outlast staging.DecisionTimeout.
func (j *rewindJob) renewDecision(ctx context.Context, id command.JobID) {
	ctx, cancel := context.WithTimeout(ctx, decisionRenewalInterval)
	defer cancel()
	query := command.AppendJobCommand(nil, &command.JobCommand{Operation: command.JobQuery, ID: id})
	j.nodes.broadcastCall(ctx, func(attempt *nodeAttempt) error {
		_, err := attempt.client.SubmitJob(attempt.ctx, &adminpb.SubmitJobRequest{Target: attempt.target, Command: query})
		return err
	})
}

// runLockingCommands sends a commit or a prepare to each shard, and waits until its job has expectedStatus.
func (j *rewindJob) runLockingCommands(
	ctx context.Context, options *Options, phase string, expectedStatus command.Status, makeCommand func(*command.JobWriter) *command.JobCommand,
) (Totals, error) {
	lockedSize := semaphore.NewWeighted(int64(countLeaderNodes(j.nodes.getTopology())) * maxLockedSizePerNode)
	return j.runShards(ctx, options, phase, func(ctx context.Context, shard int) (Totals, error) {
		state := j.shards[shard]
		size := min(state.size, maxLockedSizePerNode)
		if err := lockedSize.Acquire(ctx, size); err != nil {
			return Totals{}, err
		}
		defer lockedSize.Release(size)
		response, err := j.submitCommand(ctx, shard, makeCommand(&state.writer))
		if err != nil {
			return Totals{}, err
		}
		switch status := command.Status(response.Status); status {
		case expectedStatus:
			return state.totals, nil
		case command.StatusConditionFailed, command.StatusRequestIDReused:
			return Totals{}, &conflictError{response.Conflict, status == command.StatusRequestIDReused}
		default:
			return Totals{}, fmt.Errorf("the job has status=%d, expected %d", status, expectedStatus)
		}
	})
}

func countLeaderNodes(current *topology.Topology) int {
	leaders := map[base.NodeID]bool{}
	for _, layout := range current.Layouts {
		leaders[layout[topology.SlotLeader]] = true
	}
	return len(leaders)
}

// confirmShard fails if a recovery since the commit has dropped the job, or if a salvage may have dropped one of its keys.
func (j *rewindJob) confirmShard(ctx context.Context, shard int) (Totals, error) {
	response, err := j.submitOperation(ctx, shard, command.JobQuery)
	if err != nil {
		return Totals{}, fmt.Errorf("read the commit back: %w", err)
	}
	if command.Status(response.Status) != command.StatusApplied {
		return Totals{}, ErrRecovered
	}
	return j.shards[shard].totals, nil
}
