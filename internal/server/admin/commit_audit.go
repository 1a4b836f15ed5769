package admin

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/recovery/commitaudit"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// commitsPerYield is the number of commit records after which an audit yields to the node's writes.
const commitsPerYield = 1024

// SumCommits implements adminpb.BackupServer.
func (s *backupService) SumCommits(request *adminpb.CopyShardRequest, stream exportStream) error {
	return s.runExport(request, stream, func(e *shardExport) error {
		checksums := commitaudit.Checksums{}
		err := e.visitCommits(0, func(commit *transaction.Commit) error {
			checksums.AddCommit(base.ShardID(request.Target.Shard), commit)
			return nil
		})
		for _, epoch := range slices.Sorted(maps.Keys(checksums)) {
			if err == nil {
				err = e.addItem(&adminpb.Item{Epoch: uint64(epoch), Version: checksums[epoch]})
			}
		}
		return err
	})
}

// ListCommits implements adminpb.BackupServer.
func (s *backupService) ListCommits(request *adminpb.CopyShardRequest, stream exportStream) error {
	s.auditor.reportAccess(stream.Context(), "ListCommits")
	epochs := slices.Sorted(slices.Values(request.CommitEpochs))
	return s.runExport(request, stream, func(e *shardExport) error {
		if len(epochs) == 0 {
			return nil
		}
		return e.visitCommits(base.Epoch(epochs[0]), func(commit *transaction.Commit) error {
			if _, isListed := slices.BinarySearch(epochs, uint64(commit.CommitEpoch)); !isListed {
				return nil
			}
			return e.addItem(&adminpb.Item{Value: append(commit.AppendHeader(nil), commit.Intent.Part...)})
		})
	})
}

// visitCommits visits the parts in the snapshot that an entry from firstEpoch on has written, as far as the history has them.
func (e *shardExport) visitCommits(firstEpoch base.Epoch, visit func(*transaction.Commit) error) error {
	oldest := e.view.GetOldestCommitEpoch()
	if oldest > 1 { // The history is complete otherwise.
		unixMilli, err := awaitResult(e.stream.Context(), e.service.thread, func(done func(int64)) {
			done(e.service.node.GetSnapshotCatalog().FindEpochTime(oldest))
		})
		if err != nil {
			return err
		}
		e.summary.HistoryStartEpoch, e.summary.HistoryStartUnixMs = uint64(oldest), unixMilli
	}
	count := 0
	for commit, err := range e.view.IterateCommits(max(oldest, firstEpoch)) {
		if err == nil && commit.CommitEpoch < e.last.Epoch {
			err = visit(&commit)
		}
		if count++; err == nil && count%commitsPerYield == 0 {
			err = e.sendProgress()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendProgress keeps the caller from taking a long scan without results for a silent node, and yields to the node's writes.
func (e *shardExport) sendProgress() error {
	if err := e.stream.Send(&adminpb.CopyShardResponse{}); err != nil {
		return err
	}
	return e.yieldToWrites()
}
