package backup

import (
	"context"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// findPromotedSource returns the restored snapshot if the target needs a command.SupersededRange for it, or else zero.
func (r *restorer) findPromotedSource() base.Snapshot {
	source, err := base.ParseSnapshot(r.report.Snapshot) // A backup of cluster version 1 has no snapshot.
	if err != nil || source.Cluster != r.replaced.Cluster || source.Generation >= r.replaced.Generation {
		return base.Snapshot{}
	}
	return source
}

// isDeleteDropped reports whether an extra key of the target is older than a backup from before a promotion. Its delete,
// which the restore omits, is then in the export of that promotion.
func (r *restorer) isDeleteDropped(shard int, extra *adminpb.Item) bool {
	return !r.promotedSource.IsZero() && extra.Version <= r.chain.getNewest().manifest.Shards[shard].Version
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

// supersedeDroppedWrites keeps `dr reconcile apply` from repeating the writes in a backup from before a promotion.
func (r *restorer) supersedeDroppedWrites(ctx context.Context, stager *partStager, shard int) (err error) {
	if r.promotedSource.IsZero() {
		return nil
	}
	superseded := command.SupersededRange{Generation: r.promotedSource.Generation, Prefix: r.Prefix, End: r.promotedSource.Epoch}
	if superseded.Last, err = r.findLastVersion(shard); err != nil {
		return err
	}
	hashes := slices.Compact(slices.Sorted(slices.Values(r.plans[shard].undeletedHashes)))
	if len(hashes) == 0 {
		return stager.addSupersededRange(ctx, shard, superseded)
	}
	for superseded.ExemptHashes = range slices.Chunk(hashes, command.MaxOperationCount) {
		if err := stager.addSupersededRange(ctx, shard, superseded); err != nil {
			return err
		}
	}
	return nil
}

// supersedeDroppedWrites keeps `dr reconcile apply` from undoing a revert to a time before a promotion. shard was complete
// at that time, so each write that it has lost since is a later one.
func (r *reverter) supersedeDroppedWrites(ctx context.Context, stager *partStager, shard int) error {
	for generation := r.past.Generation; generation < r.current.Generation; generation++ {
		if err := stager.addSupersededRange(ctx, shard, command.SupersedeGeneration(generation, r.Prefix)); err != nil {
			return err
		}
	}
	return nil
}
