package backup

import (
	"context"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// supersedeDroppedWrites keeps `dr reconcile apply` from repeating the writes in a backup from before a promotion. It
// precedes the keys, whose conflicts would otherwise let only some of those writes return after an interruption.
func (r *restorer) supersedeDroppedWrites(ctx context.Context) error {
	source, err := base.ParseSnapshot(r.report.Snapshot)
	if err != nil || source.Cluster != r.replaced.Cluster || source.Generation >= r.replaced.Generation || r.nodes.Version < version.V4 {
		return nil //nolint:nilerr // A backup of cluster version 1 has no snapshot.
	}
	_, err = r.runShards(ctx, "recorded the versions of", len(r.plans), restrictToPrefix(r.Prefix, len(r.plans),
		func(ctx context.Context, shard int) (Totals, error) {
			last, err := r.findLastVersion(shard)
			if err == nil {
				err = r.nodes.importSupersededRange(ctx, shard, r.replaced, command.MakeSupersededRange(source.Generation, r.Prefix, source.Epoch, last))
			}
			return Totals{}, err
		}))
	return err
}

// findLastVersion returns the highest version among the restored keys and the request IDs of a shard of the backup. It
// misses a final delete whose request ID has expired, which only its epoch identifies.
func (r *restorer) findLastVersion(shard int) (last base.Version, _ error) {
	records, err := r.chain.listRequests(shard)
	if err != nil {
		return 0, err
	}
	for _, record := range records {
		last = max(last, record.Result.Version)
	}
	_, err = r.chain.visitKeys(shard, r.Prefix, func(item *adminpb.Item) error {
		last = max(last, base.Version(item.Version))
		return nil
	})
	return last, err
}

// supersedeDroppedWrites keeps `dr reconcile apply` from undoing a revert to a time before a promotion. shard was complete
// at that time, so each write that it has lost since is a later one.
func (r *reverter) supersedeDroppedWrites(ctx context.Context, shard int) (err error) {
	if r.report.IsDryRun {
		return nil
	}
	for generation := r.past.Generation; generation < r.current.Generation && r.nodes.Version >= version.V4 && err == nil; generation++ {
		err = r.nodes.importSupersededRange(ctx, shard, r.current, command.MakeSupersededRange(generation, r.Prefix, base.MaxEpoch, math.MaxInt64))
	}
	return err
}

func (f *nodeCaller) importSupersededRange(ctx context.Context, shard int, start base.Snapshot, record command.RequestRecord) error {
	requests := []*adminpb.Request{adminpb.EncodeRequest(record).Request}
	_, err := f.importRequests(ctx, shard, &adminpb.ImportRequestsRequest{StartEpoch: uint64(start.Epoch), Requests: requests})
	return err
}
