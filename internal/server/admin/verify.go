package admin

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/verification"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const stallPollInterval = 250 * time.Millisecond

// verifyService implements adminpb.VerifierServer on a storage node.
type verifyService struct {
	adminpb.UnimplementedVerifierServer
	thread Thread
	node   *node.Node
}

type capture struct {
	shard base.ShardID
	image *kv.Image
}

// captureQueue passes snapshots from the apply workers to a call, and closes those that come too late.
type captureQueue struct {
	mutex    sync.Mutex // Guards isClosed and sends on captures.
	isClosed bool
	captures chan capture // Has room for every shard of the round.
}

func (q *captureQueue) addSnapshot(shard base.ShardID, image *kv.Image) {
	image.AllowRevocation()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		_ = image.Close()
		return
	}
	q.captures <- capture{shard, image}
}

func (q *captureQueue) closeSnapshots() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isClosed = true; len(q.captures) > 0; {
		_ = (<-q.captures).image.Close()
	}
}

// ComputeChecksums implements adminpb.VerifierServer.
func (s *verifyService) ComputeChecksums(stream adminpb.Verifier_ComputeChecksumsServer) error {
	ctx := stream.Context()
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	if len(request.Shards) > adminpb.MaxRoundShardCount || request.ApplyTimeoutMs < 1 ||
		request.ApplyTimeoutMs > adminpb.MaxApplyTimeout.Milliseconds() {
		return status.Errorf(codes.InvalidArgument,
			"shard count=%d must be at most %d, and apply_timeout_ms=%d from 1 to %d",
			len(request.Shards), adminpb.MaxRoundShardCount, request.ApplyTimeoutMs, adminpb.MaxApplyTimeout.Milliseconds())
	}
	shards := make([]base.ShardID, len(request.Shards))
	for i, shard := range request.Shards {
		shards[i] = base.ShardID(shard)
	}
	queue := &captureQueue{captures: make(chan capture, len(shards))}
	defer queue.closeSnapshots()
	run := &verification.Run{Token: request.Token, Deliver: queue.addSnapshot}
	defer s.thread.Post(func() { s.node.EndVerification(run) })

	var replicaCount int
	var startError error
	var isStalled bool
	applyTimeout := time.Duration(request.ApplyTimeoutMs) * time.Millisecond
	if err := s.thread.Call(ctx, func() {
		if isStalled = s.node.GetDiskStallDuration() > applyTimeout; !isStalled {
			replicaCount, startError = s.node.StartVerification(run, shards)
		}
	}); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	} else if isStalled {
		return status.Error(codes.Unavailable, adminpb.ErrDiskStalled.Error())
	} else if startError != nil {
		return status.Error(codes.ResourceExhausted, startError.Error())
	}
	if err := stream.Send(&adminpb.ComputeChecksumsResponse{}); err != nil {
		return err
	}
	if _, err := stream.Recv(); err != nil {
		return err
	}
	s.thread.Post(func() { s.node.ProposeVerification(run) })
	isDiskStalled := func(ctx context.Context) bool { return s.getDiskStallDuration(ctx) > applyTimeout }
	return sendChecksums(ctx, stream.Send, isDiskStalled, func(ctx context.Context) (*adminpb.ComputeChecksumsResponse, error) {
		return s.hashCaptures(ctx, queue, replicaCount, applyTimeout)
	})
}

// getDiskStallDuration returns zero if the node does not answer.
func (s *verifyService) getDiskStallDuration(ctx context.Context) time.Duration {
	duration, _ := awaitResult(ctx, s.thread, func(done func(time.Duration)) { done(s.node.GetDiskStallDuration()) })
	return duration
}

// sendChecksums sends the result of compute, or a failure as soon as isDiskStalled holds. It always waits for compute,
// whose reads cannot be interrupted and must not outlast the store.
func sendChecksums(
	ctx context.Context, send func(*adminpb.ComputeChecksumsResponse) error, isDiskStalled func(context.Context) bool,
	compute func(context.Context) (*adminpb.ComputeChecksumsResponse, error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	var response *adminpb.ComputeChecksumsResponse
	var computation errgroup.Group
	computation.Go(func() (err error) {
		defer cancel()
		response, err = compute(ctx)
		return err
	})
	for ticks := time.Tick(stallPollInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
			if isDiskStalled(ctx) {
				cancel()
				return cmp.Or(send(&adminpb.ComputeChecksumsResponse{IsDiskStalled: true}), computation.Wait())
			}
		}
	}
	if err := computation.Wait(); err != nil {
		return err
	}
	return send(response)
}

// hashCaptures hashes up to replicaCount snapshots. After applyTimeout it waits for no further one.
// It uses one processor while the node applies writes, and all but one otherwise.
func (s *verifyService) hashCaptures(
	ctx context.Context, queue *captureQueue, replicaCount int, applyTimeout time.Duration,
) (*adminpb.ComputeChecksumsResponse, error) {
	group, ctx := errgroup.WithContext(ctx)
	applyContext, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	workerCount := int64(max(runtime.GOMAXPROCS(0)-1, 1))
	workers, checksums, count := semaphore.NewWeighted(workerCount), make([]*adminpb.ReplicaChecksum, replicaCount), 0
	for count < replicaCount && ctx.Err() == nil && (applyContext.Err() == nil || len(queue.captures) > 0) {
		select {
		case <-applyContext.Done():
		case captured := <-queue.captures:
			weight, index := int64(1), count
			isLoaded, err := awaitResult(ctx, s.thread, func(done func(bool)) { done(s.node.IsApplyingWrites()) })
			if isLoaded || err != nil {
				weight = workerCount
			}
			_ = workers.Acquire(context.WithoutCancel(ctx), weight) // Only a cancellation could fail it.
			count++
			group.Go(func() (err error) {
				defer workers.Release(weight)
				if checksums[index], err = hashCapture(captured); errors.Is(err, kv.ErrImageRevoked) {
					return status.Errorf(codes.ResourceExhausted, "read shard=%d: %v", captured.shard, err)
				} else if err != nil {
					return status.Errorf(codes.DataLoss, "read shard=%d: %v", captured.shard, err)
				}
				return nil
			})
		}
	}
	return &adminpb.ComputeChecksumsResponse{Checksums: checksums[:count]}, group.Wait()
}

func hashCapture(captured capture) (*adminpb.ReplicaChecksum, error) {
	defer captured.image.Close()
	checksum, err := captured.image.ComputeChecksum()
	meta := captured.image.GetMeta()
	result := &adminpb.ReplicaChecksum{
		Shard: uint32(captured.shard), Index: uint64(meta.Index), Hash: checksum.Hash, KeyCount: checksum.KeyCount,
		DataBytes: checksum.DataSize,
	}
	for _, member := range meta.Config.Members {
		if !member.LogOnly {
			result.MemberNodes = append(result.MemberNodes, uint32(member.ID.GetNode()))
		}
	}
	return result, err
}
