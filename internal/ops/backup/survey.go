package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// A restore compares the backup with the target one group at a time. A group is the shards of both that are congruent
// modulo the group count, so it has every key of a tag on both sides (see listTargetShards).

// comparesTarget reports whether the target may hold keys.
func (r *restorer) comparesTarget() bool { return r.Overwrite || len(r.Prefix) > 0 }

func (r *restorer) keepsExtraKeys() bool { return r.Overwrite && !r.DeleteExtraKeys }

// countGroups makes each shard of the backup a group if the target has no keys to compare.
func (r *restorer) countGroups() int {
	if !r.comparesTarget() {
		return r.report.ShardCount
	}
	return r.countStagedGroups()
}

// countStagedGroups puts each shard of the target into one group.
func (r *restorer) countStagedGroups() int {
	return computeCommonDivisor(r.report.ShardCount, r.target.GetShardCount())
}

// runGroups is runShards for the groups that can hold a key with r.Prefix.
func (r *restorer) runGroups(ctx context.Context, phase string, groupCount int, run shardFunc) (Totals, error) {
	options := r.Options
	if r.ReportProgress != nil {
		options.ReportProgress = func(progress Progress) { // The user counts the shards of the backup.
			progress.FinishedCount, progress.ShardCount = progress.FinishedCount*r.report.ShardCount/groupCount, r.report.ShardCount
			r.ReportProgress(progress)
		}
	}
	return options.runShards(ctx, phase, groupCount, restrictToPrefix(r.Prefix, groupCount, run))
}

// visitTargetKeys visits all keys that the target had in group before the restore, without their values. With
// listsDeletedKeys it visits the recently deleted keys with r.Prefix instead, and sets shardPlan.historyStart.
func (r *restorer) visitTargetKeys(ctx context.Context, group int, listsDeletedKeys bool, visit func(shard int, item *adminpb.Item)) error {
	listKeys := func(attempt *nodeAttempt) (itemStream, error) {
		return attempt.client.ListKeys(attempt.ctx, &adminpb.CopyShardRequest{
			Target: attempt.target, Snapshot: r.replaced.String(), Prefix: r.Prefix, ListsDeletedKeys: listsDeletedKeys,
		})
	}
	for _, shard := range listTargetShards(group, r.countGroups(), r.target.GetShardCount()) {
		summary, err := r.nodes.visitItems(ctx, shard, r.createdAt, listKeys, func(item *adminpb.Item) error {
			if (item.Kind == adminpb.ItemKind_ITEM_KIND_ABSENT) == listsDeletedKeys {
				visit(shard, item)
			}
			return nil
		})
		if err != nil {
			return err
		}
		r.targetUsage.addSummary(summary)
		if listsDeletedKeys {
			r.plans[shard].historyStart = base.Epoch(summary.HistoryStartEpoch)
		}
	}
	return nil
}

// tagUsage says whether a tag has keys that the restore changes, and keys that it omits or leaves. The keys of a
// transaction share a tag, so only a tag with both can end up with a part of one.
type tagUsage struct{ hasChangedKey, hasOtherKey bool }

func (u tagUsage) isSplit() bool { return u.hasChangedKey && u.hasOtherKey }

func hashTag(key []byte) uint64 { return xxhash.Sum64(topology.GetRoutingKey(key)) }

// groupSurvey is one call of surveyGroup.
type groupSurvey struct {
	*restorer
	// tags is indexed by hashTag.
	tags map[uint64]tagUsage
	// restoredHashes has the XXH64 of each restored key.
	restoredHashes map[uint64]bool
	// keptHashes has the command.Rewind.KeptHashes of each shard of the target.
	keptHashes map[int]map[uint64]bool
	// restoredTags has the distinct results of hashTag for the restored keys of each shard of the target.
	restoredTags map[int][]uint64
}

// surveyGroup verifies the files of group, and finds its extra keys and split tags.
func (r *restorer) surveyGroup(ctx context.Context, group int) (totals Totals, err error) {
	s := groupSurvey{r, map[uint64]tagUsage{}, map[uint64]bool{}, map[int]map[uint64]bool{}, map[int][]uint64{}}
	for _, shard := range listTargetShards(group, r.countGroups(), r.report.ShardCount) {
		all, err := r.chain.visitKeys(shard, nil, func(item *adminpb.Item) error {
			if s.addSourceKey(item.Key) {
				totals.addItem(item)
			}
			return ctx.Err()
		})
		if err == nil && !r.AllowPartialTransactions {
			err = r.chain.checkRewinds(shard, r.Prefix)
		}
		if err == nil && !r.sourceUsage.hasCommit.Load() {
			var records []command.RequestRecord
			records, err = r.chain.listRequests(shard)
			r.sourceUsage.addRequests(records)
		}
		if err != nil {
			return totals, err
		}
		totals.add(Totals{RequestCount: all.RequestCount, FileSize: all.FileSize})
	}
	if r.comparesTarget() {
		err = r.visitTargetKeys(ctx, group, false, s.addTargetKey)
	}
	if err == nil && r.keepsExtraKeys() {
		err = r.visitTargetKeys(ctx, group, true, s.addDeletedKey)
	}
	for shard, hashes := range s.keptHashes {
		r.plans[shard].rewind.KeptHashes = slices.Sorted(maps.Keys(hashes))
	}
	isSplit := func(tag uint64) bool { return s.tags[tag].isSplit() }
	if r.keepsExtraKeys() {
		for _, shard := range listTargetShards(group, r.countGroups(), len(r.plans)) {
			if !slices.ContainsFunc(s.restoredTags[shard], isSplit) {
				r.plans[shard].limitToTags(s.restoredTags[shard])
			}
		}
	}
	return totals, err
}

func (s groupSurvey) addSourceKey(key []byte) (isRestored bool) {
	isRestored = bytes.HasPrefix(key, s.Prefix)
	if isRestored && s.keepsExtraKeys() && !s.tags[hashTag(key)].hasChangedKey {
		shard := int(s.target.ComputeShard(key))
		s.restoredTags[shard] = append(s.restoredTags[shard], hashTag(key))
	}
	if s.comparesTarget() {
		s.recordUsage(key, isRestored)
	}
	if s.Overwrite && isRestored {
		s.restoredHashes[xxhash.Sum64(key)] = true
	}
	return isRestored
}

// addTargetKey must follow all calls of addSourceKey.
func (s groupSurvey) addTargetKey(shard int, item *adminpb.Item) {
	keyHash, isExtra := xxhash.Sum64(item.Key), bytes.HasPrefix(item.Key, s.Prefix)
	if s.restoredHashes[keyHash] {
		return
	}
	usage := s.recordUsage(item.Key, isExtra && s.DeleteExtraKeys)
	if isExtra {
		s.recordKey(&s.report.Extra, item.Key)
	}
	if !isExtra || s.DeleteExtraKeys {
		return
	}
	s.plans[shard].addExtraKey(item.Key)
	keptHash := keyHash
	if !usage.hasChangedKey { // The hash of the tag also covers the keys that its transactions have deleted.
		keptHash = hashTag(item.Key)
	}
	s.keepHash(shard, keptHash)
	if s.isDeleteDropped(shard, item) {
		s.plans[shard].undeletedHashes = append(s.plans[shard].undeletedHashes, keptHash)
	}
}

// addDeletedKey keeps the writes of a tag that the restore leaves alone, although the tag may have no key left.
func (s groupSurvey) addDeletedKey(shard int, item *adminpb.Item) {
	if tag := hashTag(item.Key); !s.tags[tag].hasChangedKey {
		s.keepHash(shard, tag)
	}
}

func (s groupSurvey) keepHash(shard int, hash uint64) {
	switch hashes := s.keptHashes[shard]; {
	case hashes == nil:
		s.keptHashes[shard] = map[uint64]bool{hash: true}
	case len(hashes) < command.MaxOperationCount:
		hashes[hash] = true
	case !hashes[hash]:
		s.plans[shard].rewind.IsInexact = true
	}
}

func (s groupSurvey) recordUsage(key []byte, isChanged bool) tagUsage {
	previous := s.tags[hashTag(key)]
	usage := tagUsage{hasChangedKey: previous.hasChangedKey || isChanged, hasOtherKey: previous.hasOtherKey || !isChanged}
	s.tags[hashTag(key)] = usage
	if usage.isSplit() && !previous.isSplit() {
		s.recordKey(&s.report.Split, key)
	}
	return usage
}
