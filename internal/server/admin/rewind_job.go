package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	// runningJobTimeout bounds the wait of one call for the end of a job. It is below the caller's timeout.
	runningJobTimeout = 5 * time.Second
	jobPollInterval   = 5 * time.Millisecond
)

// responderFunc implements command.Responder. Only a pointer to it is comparable.
type responderFunc func(*command.Response)

// Respond implements command.Responder.
func (f *responderFunc) Respond(_ uint64, response *command.Response) { (*f)(response) }

// runShardRequest returns the successful response to the request that submit starts on the node's thread.
func (s *backupService) runShardRequest(
	ctx context.Context, target *adminpb.ShardTarget, submit func(command.Request) error,
) (command.Response, error) {
	responses := make(chan command.Response, 1)
	err := s.awaitTarget(ctx, target, func(done func(error)) {
		responder := responderFunc(func(response *command.Response) {
			responses <- *response
			done(convertLeaderCode(response.Code))
		})
		if err := submit(command.Request{Shard: base.ShardID(target.Shard), Responder: &responder}); err != nil {
			done(err)
		}
	})
	if err != nil {
		return command.Response{}, err
	}
	return <-responses, nil
}

func convertLeaderCode(code command.Code) error {
	switch code {
	case command.CodeOK:
		return nil
	case command.CodeDiskFull:
		return status.Errorf(codes.Unavailable, "a replica lacks the disk space for the data and its index; add space, or delete keys (code=%s)", code)
	default:
		return status.Errorf(codes.Unavailable, "node cannot serve the shard as its leader (code=%s)", code)
	}
}

// checkJobOperation returns the reason why the node must not append a command with operation. It runs on the node's thread.
func (s *backupService) checkJobOperation(operation command.JobOperation) error {
	if err := version.CheckFinalized("a restore or a revert", s.node.GetTopology().ClusterVersion); err != nil {
		return status.Error(codes.Unavailable, err.Error()) // The node may be about to learn of the finalization.
	}
	if s.node.GetSettings().WritesHeld && operation != command.JobAbort && operation != command.JobQuery {
		return convertLeaderCode(command.CodeWritesHeld)
	}
	return nil
}

// SubmitJob implements adminpb.BackupServer.
func (s *backupService) SubmitJob(ctx context.Context, request *adminpb.SubmitJobRequest) (*adminpb.SubmitJobResponse, error) {
	var shardCount int
	err := s.awaitTarget(ctx, request.Target, func(done func(error)) {
		shardCount = len(s.node.GetTopology().Layouts)
		done(nil)
	})
	if err != nil {
		return nil, err
	}
	shard := base.ShardID(request.Target.Shard)
	decoded, err := decodeRewindCommand(request.Command, shard, shardCount)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "command: %v", err)
	}
	if decoded.Operation == command.JobStage || decoded.Operation == command.JobDecide || decoded.Operation.MayLock() { // The others also precede the audited start.
		s.auditor.reportAccess(ctx, "SubmitJob")
	}
	var expiryClock int64
	applied, err := s.runShardRequest(ctx, request.Target, func(write command.Request) error {
		if err := s.checkJobOperation(decoded.Operation); err != nil {
			return err
		}
		write.Command, expiryClock = request.Command, s.node.ReadExpiryClock(shard)
		s.node.SubmitRequests(write)
		return nil
	})
	if err != nil {
		return nil, err
	}
	response := &adminpb.SubmitJobResponse{Status: uint32(applied.Result.Status), StateId: uint64(applied.StateID), ExpiryClockMs: expiryClock}
	if job := s.awaitJobEnd(ctx, shard, decoded.ID); job.Kind == command.JobDecision {
		response.Status, response.DecisionVersion, response.DecisionEpoch = uint32(job.GetResult().Status), uint64(job.Decision.Version), uint64(job.Commit.Epoch)
	} else if job.Phase != staging.PhaseStaging {
		response.Status, response.IsSalvaged = uint32(job.GetResult().Status), s.node.GetStore().GetSalvageIndex(shard) > job.Commit.Index
		if job.Phase == staging.PhaseRejected {
			response.Conflict = []byte(job.State)
		}
	} else {
		summary, _ := s.node.GetStore().GetTransactionSummary(shard)
		response.HasEarlierIntent = summary.IntentCount > 0 && summary.OldestIntentEpoch <= job.BeginEpoch
	}
	return response, nil
}

// awaitJobEnd returns the applied state of a job once it is not running, or after runningJobTimeout. It is zero for an unknown job.
func (s *backupService) awaitJobEnd(ctx context.Context, shard base.ShardID, id command.JobID) (job staging.Job) {
	ctx, cancel := context.WithTimeout(ctx, runningJobTimeout)
	defer cancel()
	_ = retry.PollUntil(ctx, jobPollInterval, func() (bool, error) {
		jobs, _ := s.node.GetStore().GetJobs(shard)
		job, _ = jobs.FindJob(id)
		return !job.IsRunning(), nil
	})
	return job
}

// decodeRewindCommand checks that data is a command of a restore or a revert, whose writes have the limits of a client's.
func decodeRewindCommand(data []byte, shard base.ShardID, shardCount int) (*command.JobCommand, error) {
	var decoded command.Command
	if err := command.DecodeCommand(data, &decoded); err != nil {
		return nil, err
	}
	switch c := decoded.Job; {
	case c == nil || decoded.Stamp != command.Stamp{}:
		return nil, fmt.Errorf("format=%d, expected that of a job", data[0])
	case c.Operation == command.JobBegin && c.Kind == command.JobDecision && shard == command.DecisionShard:
		return c, nil
	case c.Operation == command.JobStep || c.Operation == command.JobBegin && c.Kind != command.JobRewind:
		return nil, fmt.Errorf("operation=%d with kind=%d is not that of a restore or a revert", c.Operation, c.Kind)
	case c.Operation == command.JobBegin:
		_, err := command.DecodeRewindDescriptor(c.Descriptor)
		return c, err
	case c.Operation == command.JobStage:
		return c, validateRewindPart(c, shard, shardCount)
	default:
		return c, nil
	}
}

func validateRewindPart(stage *command.JobCommand, shard base.ShardID, shardCount int) error {
	part, err := command.DecodeRewindPart(stage.Part)
	if err != nil {
		return err
	}
	if part.HasExpiry() != stage.HasExpiry {
		return fmt.Errorf("hasExpiry=%t does not match the writes of the part", stage.HasExpiry)
	}
	for index := range part.Writes {
		if err := command.ValidateExportedWrite(&command.ExportedWrite{Write: part.Writes[index].Write}, shard, shardCount); err != nil {
			return err
		}
	}
	return nil
}

// RaiseTerm implements adminpb.BackupServer.
func (s *backupService) RaiseTerm(ctx context.Context, request *adminpb.RaiseTermRequest) (*adminpb.RaiseTermResponse, error) {
	if request.MinTerm > adminpb.MaxRestoreTerm {
		return nil, status.Errorf(codes.InvalidArgument, "min_term=%d, expected at most %d", request.MinTerm, adminpb.MaxRestoreTerm)
	}
	if request.MinTerm != 0 { // A restore sends zero before it records its start.
		s.auditor.reportAccess(ctx, "RaiseTerm")
	}
	var headroom partition.TermHeadroom
	applied, err := s.runShardRequest(ctx, request.Target, func(write command.Request) error {
		if err := s.checkJobOperation(command.JobQuery); err != nil {
			return err
		}
		write.Command, headroom = command.AppendJobCommand(nil, &command.JobCommand{Operation: command.JobQuery}), s.node.ComputeTermHeadroom(write.Shard)
		s.node.SubmitInTerm(request.MinTerm, write)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if applied.StateID.GetMode() == base.ModeSync {
		headroom.MaxTerm = headroom.MaxReplicatedTerm
	}
	state, _ := s.node.GetStore().GetShardState(base.ShardID(request.Target.Shard))
	return &adminpb.RaiseTermResponse{
		StateId: uint64(applied.StateID), Term: headroom.Term, MaxSafeTerm: headroom.MaxTerm,
		Version: uint64(base.ComputeVersion(state.Applied.Term, state.Applied.Index)),
	}, nil
}

// ReadLossMarker implements adminpb.BackupServer.
func (s *backupService) ReadLossMarker(ctx context.Context, target *adminpb.ShardTarget) (*adminpb.LossMarker, error) {
	var term base.Term
	_, err := s.runShardRequest(ctx, target, func(read command.Request) error {
		if group := s.node.GetGroup(read.Shard); group != nil {
			term = group.GetTerm()
		}
		read.Query = command.Query{Kind: command.QueryGet, Key: []byte{0}}
		s.node.SubmitRequests(read)
		return nil
	})
	if err != nil {
		return nil, err
	}
	salvageIndex := s.node.GetStore().GetSalvageIndex(base.ShardID(target.Shard))
	return &adminpb.LossMarker{RecoveryNumber: term.GetRecoveryNumber(), SalvageIndex: uint64(salvageIndex)}, nil
}

// ListInstalledRewinds implements adminpb.BackupServer.
func (s *backupService) ListInstalledRewinds(ctx context.Context, request *adminpb.CopyShardRequest) (*adminpb.InstalledRewinds, error) {
	interval, err := parseInterval(request)
	if err != nil {
		return nil, err
	}
	view, err := s.openView(ctx, request.Target, interval.last)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	installed, guard := encodeInstalledRewinds(view), access.GetGuard(ctx)
	installed.Rewinds = slices.DeleteFunc(installed.Rewinds, func(rewind *adminpb.InstalledRewind) bool { return !guard.CanReadAnyKeyWith(rewind.Prefix) })
	return installed, nil
}

func encodeInstalledRewinds(view *kv.Image) *adminpb.InstalledRewinds {
	rewinds, forgottenEpoch := view.ListInstalledRewinds()
	encoded := &adminpb.InstalledRewinds{ForgottenEpoch: uint64(forgottenEpoch)}
	for _, rewind := range rewinds {
		encoded.Rewinds = append(encoded.Rewinds, &adminpb.InstalledRewind{
			JobId: uint64(rewind.ID), Prefix: rewind.Prefix, TargetEpoch: uint64(rewind.Target), ShardCount: uint32(rewind.ShardCount),
			ComparedEpoch: uint64(rewind.ComparedEpoch), CommitEpoch: uint64(rewind.CommitEpoch),
		})
	}
	return encoded
}
