package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// stageGroup stages all parts of the target's shards in group.
func (r *restorer) stageGroup(ctx context.Context, group int) (Totals, error) {
	groupCount := r.countStagedGroups()
	stager, sourceShards := r.job.newStager(r.limiter, r.replaced.Epoch, groupCount), listTargetShards(group, groupCount, r.report.ShardCount)
	stager.hasMultiTagKeys = r.sourceUsage.hasCommit.Load()
	totals, err := r.stageKeys(ctx, stager, group, sourceShards)
	if err != nil {
		return totals, err
	}
	for index := 0; index < len(sourceShards) && r.report.RequestCount > 0; index++ {
		if err := r.stageRequests(ctx, stager, sourceShards[index]); err != nil {
			return totals, err
		}
	}
	for _, shard := range r.job.selectShards(listTargetShards(group, groupCount, len(r.plans))) {
		if err := r.supersedeDroppedWrites(ctx, stager, shard); err != nil {
			return totals, err
		}
		if err := stager.addRewinds(ctx, shard, r.plans[shard].listRewinds()...); err != nil {
			return totals, err
		}
	}
	return totals, stager.sendParts(ctx)
}

// stageKeys adds the keys of group, and deletes its extra keys if r.DeleteExtraKeys is set. Each write requires the
// version that its key had before the restore, so it never replaces a write that no command.Rewind covers.
func (r *restorer) stageKeys(ctx context.Context, stager *partStager, group int, sourceShards []int) (totals Totals, err error) {
	versions := map[string]base.Version{}
	if r.Overwrite {
		err = r.visitTargetKeys(ctx, group, false, func(_ int, item *adminpb.Item) {
			if bytes.HasPrefix(item.Key, r.Prefix) {
				versions[string(item.Key)] = base.Version(item.Version)
			}
		})
	}
	if err != nil {
		return totals, err
	}
	addWrite := func(write command.Write) error {
		replacedVersion := versions[string(write.Key)]
		delete(versions, string(write.Key))
		return stager.addWrite(ctx, int(r.target.ComputeShard(write.Key)), command.RewindWrite{Write: write, ReplacedVersion: replacedVersion})
	}
	for _, shard := range sourceShards {
		restored, err := r.chain.visitKeys(shard, r.Prefix, func(item *adminpb.Item) error {
			return addWrite(command.Write{Key: item.Key, Value: item.Value, Expiry: item.DecodeExpiry()})
		})
		if err != nil {
			return totals, err
		}
		totals.add(restored)
	}
	if r.DeleteExtraKeys {
		for _, key := range slices.Sorted(maps.Keys(versions)) {
			if err := addWrite(command.Write{Key: []byte(key), Delete: true}); err != nil {
				return totals, err
			}
		}
	}
	return totals, nil
}
