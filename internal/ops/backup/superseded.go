package backup

import (
	"context"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// findPromotedSource returns the restored snapshot if the target needs a command.MakeSupersededRange for it, or else zero.
func (r *restorer) findPromotedSource() base.Snapshot {
	source, err := base.ParseSnapshot(r.report.Snapshot) // A backup of cluster version 1 has no snapshot.
	if err != nil || source.Cluster != r.replaced.Cluster || source.Generation >= r.replaced.Generation || r.nodes.Version < version.V4 {
		return base.Snapshot{}
	}
	return source
}

// isDeleteDropped reports whether an extra key of the target is older than a backup from before a promotion. Its delete,
// which the restore omits, is then in the export of that promotion.
func (r *restorer) isDeleteDropped(shard int, extra *adminpb.Item) bool {
	return !r.promotedSource.IsZero() && extra.Version <= r.chain.getNewest().manifest.Shards[shard].Version
}

// supersedeDroppedWrites keeps `dr reconcile apply` from repeating the writes in a backup from before a promotion. It
// precedes the keys, whose conflicts would otherwise let only some of those writes return after an interruption.
func (r *restorer) supersedeDroppedWrites(ctx context.Context) error {
	if !r.nodes.mayHaveSupersededRanges(r.replaced) {
		return nil
	}
	_, err := r.runShards(ctx, "recorded the versions of", len(r.plans), restrictToPrefix(r.Prefix, len(r.plans),
		func(ctx context.Context, shard int) (Totals, error) {
			// The backup may have the result of a revert that has been undone since, so this rewind never finishes.
			err := r.nodes.importLaterRewind(ctx, shard, r.replaced, command.Rewind{Prefix: r.Prefix, End: r.replaced.Epoch})
			if err == nil && !r.promotedSource.IsZero() {
				err = r.importSupersededRange(ctx, shard)
			}
			return Totals{}, err
		}))
	return err
}

func (r *restorer) importSupersededRange(ctx context.Context, shard int) error {
	last, err := r.findLastVersion(shard)
	if err != nil {
		return err
	}
	record := command.MakeSupersededRange(r.promotedSource.Generation, r.Prefix, r.promotedSource.Epoch, last)
	hashes := slices.Compact(slices.Sorted(slices.Values(r.plans[shard].undeletedHashes)))
	if len(hashes) == 0 {
		return r.nodes.importMarker(ctx, shard, r.replaced, record)
	}
	for chunk := range slices.Chunk(hashes, command.MaxOperationCount) {
		if err := r.nodes.importMarker(ctx, shard, r.replaced, record, command.Rewind{KeptHashes: chunk}); err != nil {
			return err
		}
	}
	return nil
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
		err = r.nodes.importMarker(ctx, shard, r.current, command.MakeRevertedRange(generation, r.Prefix))
	}
	return err
}

func (f *nodeCaller) mayHaveSupersededRanges(start base.Snapshot) bool {
	return start.Generation > 1 && f.Version >= version.V4
}

// importLaterRewind lets `dr reconcile apply` tell whether a revert to before a promotion is still in effect, after the
// shard's other copy of rewind has expired. An unfinished rewind must precede its first key.
func (f *nodeCaller) importLaterRewind(ctx context.Context, shard int, start base.Snapshot, rewind command.Rewind) error {
	if !f.mayHaveSupersededRanges(start) {
		return nil
	}
	return f.importMarker(ctx, shard, start, command.MakeLaterRewindMarker(), rewind)
}

func (f *nodeCaller) importMarker(ctx context.Context, shard int, start base.Snapshot, marker command.RequestRecord, rewinds ...command.Rewind) error {
	requests := append([]*adminpb.Request{adminpb.EncodeRequest(marker).Request}, encodeRewinds(rewinds...)...)
	_, err := f.importRequests(ctx, shard, &adminpb.ImportRequestsRequest{StartEpoch: uint64(start.Epoch), Requests: requests})
	return err
}
