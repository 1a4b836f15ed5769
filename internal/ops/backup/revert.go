package backup

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const maxExampleCount = 10

// RevertOptions configures Revert.
type RevertOptions struct {
	Options
	AsOf     time.Time
	Prefix   []byte
	IsDryRun bool
}

// KeySample counts keys, and lists up to maxExampleCount of them.
type KeySample struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// RevertReport lists the keys that a revert has changed, or would change in a dry run.
type RevertReport struct {
	IsDryRun bool `json:"dry_run"`
	// AsOf is the time of the snapshot that the keys return to.
	AsOf time.Time `json:"as_of"`
	// ComparedAt is the time of the snapshot before the first write. Reverting to it undoes the revert.
	ComparedAt time.Time `json:"compared_at"`
	Recreated  KeySample `json:"recreated"`
	Replaced   KeySample `json:"replaced"`
	Deleted    KeySample `json:"deleted"`
	// Conflicts were written by another client after ComparedAt, and keep that value.
	Conflicts KeySample `json:"conflicts"`
}

// reverter is one run of Revert.
type reverter struct {
	RevertOptions
	nodes         *nodeCaller
	limiter       *rate.Limiter
	past, current base.Snapshot
	// createdAt is the local time of current.
	createdAt time.Time

	mutex  sync.Mutex // Guards report.
	report RevertReport
}

// Revert writes their values at options.AsOf to the keys with options.Prefix that differ from them, and deletes those
// that did not exist then. It is not atomic, and repeating it is harmless.
func Revert(ctx context.Context, cluster Cluster, options RevertOptions) (*RevertReport, error) {
	found, err := cluster.Client.FindSnapshot(ctx, options.AsOf)
	if err != nil {
		return nil, err
	}
	r := &reverter{RevertOptions: options, limiter: options.makeLimiter()}
	if r.past, err = base.ParseSnapshot(found.String()); err != nil {
		return nil, err
	}
	if r.nodes, err = newNodeCaller(ctx, cluster, options.Options); err != nil {
		return nil, err
	}
	defer r.nodes.closeConnections()
	releaseHold := r.nodes.holdHistory(ctx, r.past)
	defer releaseHold()
	if r.current, err = r.nodes.createSnapshot(ctx); err != nil {
		return nil, err
	}
	r.createdAt = time.Now()
	// The comparison finds a shard without the history before any other shard is changed.
	if _, err := r.runPass(ctx, "compared", true); err != nil || options.IsDryRun {
		return &r.report, err
	}
	operation := fmt.Sprintf("a revert of prefix=%.200q from %s to %s",
		options.Prefix, r.current.GetTime().Format(time.RFC3339Nano), r.past.GetTime().Format(time.RFC3339Nano))
	return &r.report, cluster.runAudited(ctx, operation, func() (Totals, error) {
		totals, err := r.runPass(ctx, "reverted", false)
		totals.KeyCount -= r.report.Conflicts.Count
		return totals, err
	})
}

func (r *reverter) runPass(ctx context.Context, phase string, isDryRun bool) (Totals, error) {
	r.report = RevertReport{IsDryRun: isDryRun, AsOf: r.past.GetTime(), ComparedAt: r.current.GetTime()}
	shardCount := r.nodes.Client.GetShardCount()
	return r.runShards(ctx, phase, shardCount, restrictToPrefix(r.Prefix, shardCount, r.revertShard))
}

func (r *reverter) revertShard(ctx context.Context, shard int) (totals Totals, err error) {
	batch := writeBatch{
		options: &r.Options, target: r.nodes.Client, limiter: r.limiter,
		reportConflict: func(key []byte) { r.recordKey(&r.report.Conflicts, key) },
		reportCommit: func(transaction *client.Transaction) {
			for index, write := range transaction.Writes {
				r.recordWrite(write, transaction.Conditions[index].Version)
			}
		},
	}
	err = r.visitDifferences(ctx, shard, func(item *adminpb.Item) error {
		totals.addItem(item)
		write := client.Write{Key: item.Key, Value: item.Value, Delete: item.Kind == adminpb.ItemKind_ITEM_KIND_ABSENT}
		if r.report.IsDryRun {
			r.recordWrite(write, item.Version)
			return nil
		}
		return batch.addWrite(ctx, write, client.Condition{Key: item.Key, Version: item.Version})
	})
	if err != nil {
		return totals, err
	}
	return totals, batch.commit(ctx)
}

// visitDifferences visits each item of ListDifferences once, even if the call continues at another replica.
func (r *reverter) visitDifferences(ctx context.Context, shard int, visit func(*adminpb.Item) error) error {
	var lastKey []byte
	return r.nodes.callReplica(ctx, shard, r.createdAt, func(attempt *nodeAttempt) error {
		stream, err := attempt.client.ListDifferences(attempt.ctx, &adminpb.CopyShardRequest{
			Target: attempt.target, Snapshot: r.current.String(), BaseSnapshot: r.past.String(), Prefix: r.Prefix,
		})
		if err != nil {
			return err
		}
		for receive := attempt.makeReceiver(stream, rate.NewLimiter(rate.Inf, 0)); ; {
			response, err := receive()
			if err != nil {
				return err
			}
			for _, item := range response.Items {
				if bytes.Compare(item.Key, lastKey) <= 0 {
					continue
				}
				lastKey = item.Key
				if err := visit(item); err != nil {
					// Hiding any gRPC status in err keeps callReplica from continuing after the failed writes.
					return status.Error(codes.Aborted, err.Error())
				}
			}
			if response.Summary != nil {
				return nil
			}
		}
	})
}

// recordWrite counts a write of a key that had replacedVersion.
func (r *reverter) recordWrite(write client.Write, replacedVersion uint64) {
	switch {
	case write.Delete:
		r.recordKey(&r.report.Deleted, write.Key)
	case replacedVersion == 0:
		r.recordKey(&r.report.Recreated, write.Key)
	default:
		r.recordKey(&r.report.Replaced, write.Key)
	}
}

func (r *reverter) recordKey(sample *KeySample, key []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sample.Count++
	if len(sample.Examples) < maxExampleCount {
		sample.Examples = append(sample.Examples, string(key))
	}
}
