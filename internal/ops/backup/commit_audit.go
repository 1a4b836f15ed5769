package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/recovery/commitaudit"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// CommitAudit is the result of AuditCommits.
type CommitAudit struct {
	// SnapshotTime is the end of the audited transactions.
	SnapshotTime time.Time
	// HistoryStart is nil if every shard has its whole history.
	HistoryStart *HistoryStart
	Broken       []commitaudit.Transaction
}

// HistoryStart is the latest start of a shard's history. Nothing is known about the transactions before it.
type HistoryStart struct {
	Shard base.ShardID
	Epoch base.Epoch
	// Time is that of the first snapshot from Epoch on that the shard's node knows.
	Time time.Time
}

// commitAuditor is one run of AuditCommits.
type commitAuditor struct {
	nodes     *nodeCaller
	snapshot  base.Snapshot
	createdAt time.Time

	// mutex guards the remaining fields.
	mutex        sync.Mutex
	historyStart HistoryStart
	checksums    commitaudit.Checksums
	join         commitaudit.Join
}

// AuditCommits lists the multi-tag transactions that only some of their shards have written, or that one has written twice.
// It changes nothing. See package commitaudit.
func AuditCommits(ctx context.Context, cluster Cluster, options Options) (*CommitAudit, error) {
	nodes, err := newNodeCaller(ctx, cluster, options)
	if err != nil {
		return nil, err
	}
	defer nodes.closeConnections()
	a := &commitAuditor{nodes: nodes, checksums: commitaudit.Checksums{}, join: commitaudit.Join{}}
	if a.snapshot, err = nodes.createSnapshot(ctx); err != nil {
		return nil, err
	}
	a.createdAt = time.Now()
	defer nodes.holdHistory(ctx, a.snapshot)()
	if err := a.readShards(ctx, adminpb.BackupClient.SumCommits, nil, a.addChecksum); err != nil {
		return nil, err
	}
	if epochs := a.checksums.ListUnbalancedEpochs(a.historyStart.Epoch); len(epochs) > 0 {
		if err := a.readShards(ctx, adminpb.BackupClient.ListCommits, epochs, a.addCommit); err != nil {
			return nil, err
		}
	}
	audit := &CommitAudit{SnapshotTime: a.snapshot.GetTime(), Broken: a.join.ListBrokenTransactions(a.historyStart.Epoch)}
	if a.historyStart.Epoch != 0 {
		audit.HistoryStart = &a.historyStart
	}
	return audit, nil
}

func (a *commitAuditor) addChecksum(_ base.ShardID, item *adminpb.Item) error {
	a.checksums[base.Epoch(item.Epoch)] += item.Version
	return nil
}

func (a *commitAuditor) addCommit(shard base.ShardID, item *adminpb.Item) error {
	commit, err := transaction.DecodeCommit(item.Value)
	if err != nil {
		return fmt.Errorf("decode a commit record: %w", err)
	}
	a.join.AddCommit(shard, &commit)
	return nil
}

// auditMethod is SumCommits or ListCommits.
type auditMethod func(adminpb.BackupClient, context.Context, *adminpb.CopyShardRequest, ...grpc.CallOption) (
	grpc.ServerStreamingClient[adminpb.CopyShardResponse], error)

// readShards passes the items of each shard to addItem, with a.mutex held.
func (a *commitAuditor) readShards(ctx context.Context, method auditMethod, epochs []base.Epoch, addItem func(base.ShardID, *adminpb.Item) error) error {
	var commitEpochs []uint64
	for _, epoch := range epochs {
		commitEpochs = append(commitEpochs, uint64(epoch))
	}
	_, err := a.nodes.options.runShards(ctx, "", a.nodes.Client.GetShardCount(), func(ctx context.Context, shard int) (Totals, error) {
		items, summary, err := a.readShard(ctx, shard, method, commitEpochs)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if epoch := base.Epoch(summary.GetHistoryStartEpoch()); epoch > a.historyStart.Epoch {
			a.historyStart = HistoryStart{Shard: base.ShardID(shard), Epoch: epoch, Time: a.snapshot.GetTime()}
			if summary.HistoryStartUnixMs != 0 {
				a.historyStart.Time = time.UnixMilli(summary.HistoryStartUnixMs).UTC()
			}
		}
		for index := 0; index < len(items) && err == nil; index++ {
			err = addItem(base.ShardID(shard), items[index])
		}
		return Totals{}, err
	})
	return err
}

// readShard returns the answer of one replica, because the histories of two start at different epochs.
func (a *commitAuditor) readShard(
	ctx context.Context, shard int, method auditMethod, commitEpochs []uint64,
) (items []*adminpb.Item, summary *adminpb.CopySummary, err error) {
	err = a.nodes.callReplica(ctx, shard, a.createdAt, func(attempt *nodeAttempt) error {
		request := &adminpb.CopyShardRequest{Target: attempt.target, Snapshot: a.snapshot.String(), CommitEpochs: commitEpochs}
		stream, err := method(attempt.client, attempt.ctx, request)
		if err != nil {
			return err
		}
		items = nil
		for receive := attempt.makeReceiver(stream, rate.NewLimiter(rate.Inf, 0)); summary == nil; {
			response, err := receive()
			if err != nil {
				return err
			}
			items, summary = append(items, response.Items...), response.Summary
		}
		return nil
	})
	return items, summary, err
}
