package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxExportCount bounds the exports that one node runs at once, and so its open views. Further ones wait.
const maxExportCount = 8

// exportHeartbeatInterval is well below the time for which a backup or a revert waits for a response.
const exportHeartbeatInterval = 3 * time.Second

// filePageSize is the size, before compression, at which an adminpb.FilePage ends.
const filePageSize = 512 << 10

// errExpiryDropped refuses a caller that may be of cluster version 2, which would make each key with a ttl permanent.
var errExpiryDropped = errors.New("the shard has keys with a ttl, which an earlier twinkv binary may drop: use one of cluster version 4")

// errRequestsLost refuses a backup that has writes without their request IDs, so that a retry would apply again after its restore.
var errRequestsLost = errors.New("a salvage has dropped request IDs that clients may still retry")

// errRewindsIgnored refuses a caller that cannot record a change of several shards, so that a restore of its backup could split that.
var errRewindsIgnored = errors.New("the shard has had a multi-tag transaction, a restore or a revert, which an earlier twinkv binary cannot check: " +
	"use the binary of the nodes")

type exportStream = grpc.ServerStreamingServer[adminpb.CopyShardResponse]

// snapshotInterval has the base_snapshot and the snapshot of a request. first is zero in a full backup.
type snapshotInterval struct{ first, last base.Snapshot }

func parseInterval(request *adminpb.CopyShardRequest) (snapshotInterval, error) {
	last, err := base.ParseSnapshot(request.Snapshot)
	if err != nil {
		return snapshotInterval{}, status.Error(codes.InvalidArgument, err.Error())
	}
	if request.BaseSnapshot == "" {
		return snapshotInterval{last: last}, nil
	}
	first, err := base.ParseSnapshot(request.BaseSnapshot)
	if err != nil || first.Cluster != last.Cluster || last.Generation-first.Generation > 1 || first.Epoch >= last.Epoch {
		return snapshotInterval{}, status.Errorf(codes.InvalidArgument,
			"base_snapshot=%.80q, expected an earlier snapshot of the generation of snapshot=%s or the one before", request.BaseSnapshot, last)
	}
	return snapshotInterval{first, last}, nil
}

// shardExport sends the items of one call in pages.
type shardExport struct {
	snapshotInterval
	request *adminpb.CopyShardRequest
	view    *kv.Image
	stream  exportStream
	// refusesExpiry makes an item with an expiry fail with errExpiryDropped.
	refusesExpiry bool
	// items are not sent yet. Their keys and values have pendingSize bytes.
	items       []*adminpb.Item
	pendingSize int
	summary     adminpb.CopySummary
	// encoder replaces items in CopyShard.
	encoder *adminpb.PageEncoder
	// The node of service has been charged for the thread's processor time up to chargedTime.
	service     *backupService
	chargedTime time.Duration
}

// CopyShard implements adminpb.BackupServer.
func (s *backupService) CopyShard(request *adminpb.CopyShardRequest, stream exportStream) error {
	s.auditor.reportAccess(stream.Context(), "CopyShard")
	return s.runExport(request, stream, func(e *shardExport) error {
		isInSeveralShards := func(rewind *adminpb.InstalledRewind) bool { return rewind.ShardCount > 1 }
		spansShards := e.summary.HasMultiTagCommit || slices.ContainsFunc(e.summary.InstalledRewinds.Rewinds, isInSeveralShards)
		if rpc.GetCallerVersion(stream.Context()) < version.V5 && spansShards {
			return errRewindsIgnored
		}
		return e.copyShard()
	})
}

// ListDifferences implements adminpb.BackupServer.
func (s *backupService) ListDifferences(request *adminpb.CopyShardRequest, stream exportStream) error {
	if request.BaseSnapshot == "" {
		return status.Error(codes.InvalidArgument, "base_snapshot is empty, expected a token")
	}
	return s.runExport(request, stream, (*shardExport).copyDifferences)
}

// FindRetainedSnapshot implements adminpb.BackupServer.
func (s *backupService) FindRetainedSnapshot(
	ctx context.Context, request *adminpb.FindRetainedSnapshotRequest,
) (*adminpb.FindRetainedSnapshotResponse, error) {
	var found base.Snapshot
	var laggingShards []uint32
	err := s.awaitTarget(ctx, request.Target, func(done func(error)) {
		var err error
		found, laggingShards, err = s.node.FindRetainedSnapshot(request.AsOfUnixMs)
		done(err)
	})
	if err != nil {
		return nil, err
	}
	return &adminpb.FindRetainedSnapshotResponse{Snapshot: found.String(), LaggingShards: laggingShards}, nil
}

// ListKeys implements adminpb.BackupServer.
func (s *backupService) ListKeys(request *adminpb.CopyShardRequest, stream exportStream) error {
	if !request.ListsDeletedKeys {
		return s.runExport(request, stream, (*shardExport).listKeys)
	}
	return s.runExport(request, stream, func(e *shardExport) error {
		windowStart, err := awaitResult(stream.Context(), s.thread, func(done func(base.Snapshot)) {
			done(s.node.GetSnapshotCatalog().FindByTime(e.last.GetTime().Add(-kv.DefaultDeduplicationWindow - inputage.MaxDelay).UnixMilli()))
		})
		if err != nil {
			return err
		}
		return e.listDeletedKeys(windowStart.Epoch)
	})
}

func (s *backupService) runExport(request *adminpb.CopyShardRequest, stream exportStream, run func(*shardExport) error) error {
	interval, err := parseInterval(request)
	if err != nil {
		return err
	}
	if err := s.exports.Acquire(stream.Context(), 1); err != nil {
		return status.FromContextError(err).Err()
	}
	defer s.exports.Release(1)
	view, err := s.openView(stream.Context(), request.Target, interval.last)
	if err != nil {
		return err
	}
	defer view.Close()
	view.AllowRevocation()
	memory := membudget.GetBudget(stream.Context()).OpenShare()
	defer memory.Close()
	view.SetMemory(memory)
	view.SetProgressReport(makeHeartbeatSender(stream.Send))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	export := &shardExport{
		snapshotInterval: interval, request: request, view: view, stream: stream,
		encoder: adminpb.AcquirePageEncoder(), service: s, chargedTime: s.readThreadTime(),
		refusesExpiry: !request.KeepsExpiry && s.node.GetTopology().ClusterVersion >= version.V4,
	}
	export.summary.InstalledRewinds = encodeInstalledRewinds(view)
	export.summary.HasMultiTagCommit = view.GetTransactionSummary().IsUsed
	defer adminpb.ReleasePageEncoder(export.encoder)
	switch err := run(export); {
	case errors.Is(err, errExpiryDropped), errors.Is(err, errRequestsLost), errors.Is(err, errRewindsIgnored):
		return status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, kv.ErrHistoryExpired):
		return status.Error(codes.OutOfRange, err.Error())
	case err != nil:
		return status.Errorf(codes.Unavailable, "copy shard=%d: %v", request.Target.Shard, err)
	}
	return stream.Send(&adminpb.CopyShardResponse{Items: export.items, Summary: &export.summary})
}

// makeHeartbeatSender returns a function that sends an empty response once for each exportHeartbeatInterval in which it is
// called. A caller moves to another replica after a silence, and a hung disk must still cause one.
func makeHeartbeatSender(send func(*adminpb.CopyShardResponse) error) func() {
	sentAt := time.Now()
	return func() {
		if time.Since(sentAt) >= exportHeartbeatInterval {
			_ = send(&adminpb.CopyShardResponse{}) // The next page or the summary fails too.
			sentAt = time.Now()
		}
	}
}

// openView returns a view of the target shard that holds snapshot. The caller closes it.
func (s *backupService) openView(ctx context.Context, target *adminpb.ShardTarget, snapshot base.Snapshot) (*kv.Image, error) {
	views := make(chan *kv.Image, 1)
	keepView := func(view *kv.Image) error {
		views <- view
		return nil
	}
	// The wait ignores cancellation, so that no view is left open. It depends only on the node's own disk.
	err := s.awaitTarget(context.WithoutCancel(ctx), target, func(done func(error)) {
		s.node.ReadAtSnapshot(base.ShardID(target.Shard), snapshot, keepView, func(code command.Code) {
			switch code {
			case command.CodeOK:
				done(nil)
			case command.CodeSnapshotExpired:
				done(status.Error(codes.OutOfRange, kv.ErrHistoryExpired.Error()))
			default:
				done(status.Errorf(codes.Unavailable, "node cannot read the snapshot (code=%s)", code))
			}
		})
	})
	if err == nil {
		return <-views, nil
	}
	if len(views) > 0 {
		_ = (<-views).Close()
	}
	return nil, err
}

func (e *shardExport) addItem(item *adminpb.Item) error {
	if e.refusesExpiry && item.TtlMs != 0 {
		return errExpiryDropped
	}
	e.items, e.pendingSize = append(e.items, item), e.pendingSize+len(item.Key)+len(item.Value)
	if len(e.items) < command.MaxPageItemCount && e.pendingSize < command.MaxPageSize {
		return nil
	}
	response := &adminpb.CopyShardResponse{Items: e.items}
	e.items, e.pendingSize = nil, 0
	return e.stream.Send(response)
}

func (e *shardExport) addFileItem(item *adminpb.Item) error {
	if e.refusesExpiry && item.TtlMs != 0 {
		return errExpiryDropped
	}
	if err := e.encoder.AddItem(item); err != nil || e.encoder.GetPendingSize() < filePageSize {
		return err
	}
	return e.sendFilePage()
}

// sendFilePage sends the pending items, if any, and then yields to the node's writes.
func (e *shardExport) sendFilePage() error {
	if page := e.encoder.TakePage(); page != nil {
		if err := e.stream.Send(&adminpb.CopyShardResponse{Page: page}); err != nil {
			return err
		}
	}
	return e.yieldToWrites()
}

func encodeItem(item command.Item) *adminpb.Item {
	if item.Version == 0 {
		return &adminpb.Item{Key: item.Key, Kind: adminpb.ItemKind_ITEM_KIND_ABSENT}
	}
	return &adminpb.Item{
		Key: item.Key, Value: item.Value, Version: uint64(item.Version), TtlMs: item.Expiry.TTL, ExpiresAtUnixMs: item.Expiry.ExpiresAt,
	}
}

func (e *shardExport) copyShard() (err error) {
	if remaining := e.view.GetLostRequestsDuration(); remaining > 0 {
		return fmt.Errorf("%w: start the backup after %s", errRequestsLost, time.Now().Add(remaining).UTC().Format(time.RFC3339))
	}
	state := e.view.GetState()
	e.summary.Version = uint64(base.ComputeVersion(state.Applied.Term, state.Applied.Index))
	firstPartial, lastPartial, err := e.view.FindPartialEpochs(cmp.Or(e.first.Epoch, e.last.Epoch), e.last.Epoch)
	if err != nil {
		return err
	}
	e.summary.FirstPartialEpoch, e.summary.LastPartialEpoch = uint64(firstPartial), uint64(lastPartial)
	firstEpoch := e.first.Epoch
	switch {
	case firstEpoch <= state.RecoveredEpoch || e.first.Generation != e.last.Generation:
		// There is no base, or a forced recovery may have dropped entries that the base has.
		e.summary.Content, firstEpoch = adminpb.CopyContent_COPY_CONTENT_FULL, 0
		err = e.copyKeys(0)
	case firstEpoch < state.HistoryStart:
		e.summary.Content = adminpb.CopyContent_COPY_CONTENT_KEYS
		err = e.copyKeys(firstEpoch)
	default:
		e.summary.Content = adminpb.CopyContent_COPY_CONTENT_REVISIONS
		err = e.copyRevisions()
	}
	if err != nil {
		return err
	}
	if err := e.sendFilePage(); err != nil {
		return err
	}
	return e.copyRequests(firstEpoch)
}

// copyKeys lists every key, and omits the values that were written before baseEpoch. A version cannot tell that,
// because a reconcile writes values with versions of an earlier generation.
func (e *shardExport) copyKeys(baseEpoch base.Epoch) error {
	for page, err := range e.view.IteratePagesAt(e.last.Epoch, nil) {
		if err != nil {
			return err
		}
		isUnchanged, err := e.view.FindUnchangedItems(page, baseEpoch)
		if err != nil {
			return err
		}
		for index, item := range page {
			encoded := encodeItem(item)
			if isUnchanged[index] {
				encoded.Kind, encoded.Value = adminpb.ItemKind_ITEM_KIND_UNCHANGED, nil
			}
			if err := e.addFileItem(encoded); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *shardExport) listKeys() error {
	for page, err := range e.view.IteratePagesAt(e.last.Epoch, nil) {
		for index := 0; index < len(page) && err == nil; index++ {
			// The clone lets the value, which shares the key's array, be freed before the response is sent.
			err = e.addItem(&adminpb.Item{Key: bytes.Clone(page[index].Key), Version: uint64(page[index].Version)})
		}
		if err := errors.Join(err, e.yieldToWrites()); err != nil {
			return err
		}
	}
	return nil
}

// listDeletedKeys takes the epoch of the oldest request that a client may still retry.
func (e *shardExport) listDeletedKeys(windowStart base.Epoch) error {
	oldest, err := e.view.FindOldestRequestEpoch()
	if err != nil || oldest >= e.last.Epoch {
		return err
	}
	historyStart := e.view.GetState().HistoryStart
	if max(oldest, windowStart) < historyStart {
		e.summary.HistoryStartEpoch = uint64(historyStart)
	}
	for item, err := range e.view.IterateDifferences(max(oldest, historyStart), e.last.Epoch, e.request.Prefix) {
		if err == nil && item.Version == 0 {
			err = e.addItem(encodeItem(item))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *shardExport) copyRevisions() error {
	for revision, err := range e.view.IterateRevisions(e.first.Epoch, e.last.Epoch) {
		if err != nil {
			return err
		}
		encoded := encodeItem(revision.Item)
		encoded.Epoch = uint64(revision.Epoch)
		if err := e.addFileItem(encoded); err != nil {
			return err
		}
	}
	return nil
}

func (e *shardExport) copyRequests(firstEpoch base.Epoch) error {
	e.summary.OldestRequestPeriod, e.summary.NewestRequestPeriod = e.view.GetRequestPeriods()
	if err := e.addRequests(e.view.IterateRequestsAndRewinds(firstEpoch, e.last.Epoch)); err != nil {
		return err
	}
	if err := e.addRequests(e.view.IterateReceipts(firstEpoch, e.last.Epoch)); err != nil {
		return err
	}
	return e.sendFilePage()
}

func (e *shardExport) addRequests(records iter.Seq2[kv.StoredRequest, error]) error {
	for record, err := range records {
		if err != nil {
			return err
		}
		encoded := adminpb.EncodeRequest(record.RequestRecord)
		encoded.Request.Period = record.Period
		if err := e.addFileItem(encoded); err != nil {
			return err
		}
	}
	return nil
}

func (e *shardExport) copyDifferences() error {
	state := e.view.GetState()
	// FindRetainedSnapshot has checked such a snapshot against the promotion, but not against a later recovery.
	isRetained := e.first.Generation < e.last.Generation &&
		state.Applied.Term.GetRecoveryNumber() == lineage.ComputeFirstTerm(e.last.Generation).GetRecoveryNumber()
	if !isRetained && (e.first.Generation < e.last.Generation || e.first.Epoch <= state.RecoveredEpoch) {
		return kv.ErrHistoryExpired
	}
	if err := e.findPartialTransactions(); err != nil {
		return err
	}
	listsUnchangedKeys := e.service.node.GetTopology().ClusterVersion >= version.V6
	for past, err := range e.view.IterateDifferences(e.last.Epoch, e.first.Epoch, e.request.Prefix) {
		if err != nil {
			return err
		}
		page, err := e.view.QueryAt(e.last.Epoch, &command.Query{Kind: command.QueryGet, Key: past.Key})
		if err != nil {
			return err
		}
		var current command.Item
		if len(page.Items) > 0 {
			current = page.Items[0]
		}
		hasSameValue := (past.Version == 0) == (current.Version == 0) && bytes.Equal(past.Value, current.Value)
		encoded := encodeItem(past)
		if hasSameValue && past.Expiry.ExpiresAt == current.Expiry.ExpiresAt {
			if !listsUnchangedKeys {
				continue
			} else if past.Version != 0 {
				encoded.Kind = adminpb.ItemKind_ITEM_KIND_UNCHANGED
			}
		}
		encoded.Version, encoded.ExpiryClockMs = uint64(current.Version), new(e.view.GetExpiryClock())
		if err := e.addItem(encoded); err != nil {
			return err
		}
	}
	return nil
}

// findPartialTransactions records in the summary why a revert to e.first may leave a part of a transaction.
func (e *shardExport) findPartialTransactions() error {
	rewinds, err := e.view.ListRewinds(e.first.Epoch)
	if err != nil {
		return err
	}
	partialEpoch, _, err := e.view.FindPartialEpochs(e.first.Epoch, e.first.Epoch)
	if err != nil {
		return err
	}
	e.summary.HasUnfinishedRewind = partialEpoch != 0 || rewinds.FindUnfinished(e.request.Prefix) != nil
	if rewinds, err = e.view.ListRewinds(e.last.Epoch); err != nil {
		return err
	}
	rewinds = slices.DeleteFunc(rewinds, func(rewind *command.Rewind) bool {
		isRepeatedOrUndone := bytes.Equal(rewind.Prefix, e.request.Prefix) && (rewind.First == e.first.Epoch || rewind.End == e.first.Epoch)
		return !rewind.IsFinished && !isRepeatedOrUndone
	})
	e.summary.IsPartlyRewound = rewinds.FindUnfinished(e.request.Prefix) != nil
	e.summary.SplitKey, err = e.view.FindSplitKey(e.first.Epoch, e.last.Epoch, e.request.Prefix)
	return err
}
