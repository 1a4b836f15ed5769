package failover

import (
	"cmp"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// RemovalExport stores the writes that a consistent promotion removes.
type RemovalExport interface {
	// WriteRemoval takes all removed writes of shard as one transaction, because its history has only the last value
	// of each key.
	WriteRemoval(shard base.ShardID, removed *command.Reapplication) error
	// Commit makes the export durable, and returns its path.
	Commit() (string, error)
	// Close discards an export that is not committed.
	Close()
}

// shardRemoval is what a consistent promotion removes from one shard.
type shardRemoval struct {
	choice *Choice
	cursor *failoverpb.ChangeCursor
	// canUsePartner is set if choice.Partner has the same log, and cursor has not moved to it yet.
	canUsePartner bool
	point         *consistentPoint
	// removed collects the pages, until the last one sets versions.
	removed  command.Reapplication
	versions *twinkvv1.VersionRange
}

// exportRemovals reads the removed writes and counts them in summary. Except in a dry run, it makes them durable.
func (c *Coordinator) exportRemovals(
	view *clusterView, survivors []nodeResponse, removals []*shardRemoval, summary *twinkvv1.Removal, options PromoteOptions,
) error {
	if options.DryRun || len(removals) == 0 {
		return c.readRemovals(view, survivors, removals, summary, func(base.ShardID, *command.Reapplication) error { return nil })
	}
	// The plan of an earlier ballot can still be chosen, so each ballot has an export of its own.
	name := fmt.Sprintf("%016x-%d-%d", uint64(view.ClusterID), view.Generation, survivors[0].State.PromisedBallot)
	export, err := options.CreateExport(name, view.Topology)
	if err == nil {
		defer export.Close()
		err = c.readRemovals(view, survivors, removals, summary, export.WriteRemoval)
	}
	if err == nil {
		summary.ExportPath, err = export.Commit()
	}
	if err != nil {
		return fmt.Errorf("export the writes after the snapshot; none is removed: %w", err)
	}
	return nil
}

func (c *Coordinator) readRemovals(
	view *clusterView, survivors []nodeResponse, removals []*shardRemoval, summary *twinkvv1.Removal,
	emit func(base.ShardID, *command.Reapplication) error,
) error {
	summary.ShardCount = uint32(len(removals))
	for pending := slices.Clone(removals); len(pending) > 0; {
		step, removalsByShard := &failoverpb.ReadChanges{}, map[uint32]*shardRemoval{}
		for _, removal := range pending {
			step.Cursors, removalsByShard[removal.cursor.Shard] = append(step.Cursors, removal.cursor), removal
		}
		nodes, err := c.runRead(view, survivors, &failoverpb.Request{Step: &failoverpb.Request_ReadChanges{ReadChanges: step}})
		if err != nil {
			return err
		}
		var pages []*failoverpb.ChangePage
		for _, node := range nodes {
			pages = append(pages, node.Changes...)
		}
		if len(pages) == 0 {
			return fmt.Errorf("no node has the chosen replica of shard=%d", pending[0].cursor.Shard)
		}
		for _, page := range pages {
			if err := removalsByShard[page.Shard].addPage(page, summary, emit); err != nil {
				return fmt.Errorf("shard=%d: %w", page.Shard, err)
			}
		}
		pending = slices.DeleteFunc(pending, func(removal *shardRemoval) bool { return removal.versions != nil })
	}
	return nil
}

func (r *shardRemoval) addPage(
	page *failoverpb.ChangePage, summary *twinkvv1.Removal, emit func(base.ShardID, *command.Reapplication) error,
) error {
	if len(page.Data) == 0 && r.canUsePartner {
		r.cursor.Store, r.cursor.Offset = uint32(r.choice.Partner.GetStore()), 0
		r.removed, r.canUsePartner = command.Reapplication{}, false
		return nil
	}
	if len(page.Data) == 0 {
		return fmt.Errorf("%w: the chosen replica is damaged or lacks the history back to epoch=%d, "+
			"and no intact replica has the same log",
			ErrIncompleteShard, r.cursor.Epoch)
	}
	decoded, err := command.DecodeReapplication(page.Data)
	if err != nil {
		return err
	}
	if page.FirstVersion == 0 {
		return fmt.Errorf("the history has no command from epoch=%d on", r.cursor.Epoch)
	}
	if err := r.point.checkRemovable(base.Epoch(page.FirstEpoch)); err != nil {
		return err
	}
	r.cursor.Offset += uint32(len(decoded.Writes) + len(decoded.Requests))
	r.removed.Version = decoded.Version
	r.removed.Writes = append(r.removed.Writes, decoded.Writes...)
	r.removed.Requests = append(r.removed.Requests, decoded.Requests...)
	if page.HasMore {
		return nil
	}
	removed := r.removed
	for _, write := range removed.Writes {
		summary.KeyCount++
		summary.ByteCount += uint64(len(write.Key) + len(write.Value))
	}
	r.removed, r.versions = command.Reapplication{}, &twinkvv1.VersionRange{First: page.FirstVersion, Last: uint64(decoded.Version)}
	return emit(base.ShardID(page.Shard), &removed)
}

// recordRemovals makes exported removals part of the plan. The removed writes carry one of stateIDs.
func recordRemovals(report *twinkvv1.PromotionReport, removals []*shardRemoval, stateIDs []uint64) {
	if len(removals) == 0 {
		return
	}
	shards := make([]*twinkvv1.AffectedShard, report.ShardCount)
	for _, affected := range report.Shards {
		shards[affected.Shard] = affected
	}
	for _, removal := range removals {
		removal.choice.UndoTo = base.Epoch(removal.cursor.Epoch)
		shard := removal.cursor.Shard
		shards[shard] = cmp.Or(shards[shard], describeShard(int(shard), []ReplicaLog{removal.choice.Log}))
		shards[shard].PossiblyMissingStateIds = uniteSets(shards[shard].PossiblyMissingStateIds, stateIDs)
		removeVersions(shards[shard], removal.versions)
	}
	report.Shards = slices.DeleteFunc(shards, func(affected *twinkvv1.AffectedShard) bool { return affected == nil })
	report.PossiblyMissingStateIds = uniteSets(report.PossiblyMissingStateIds, stateIDs)
	report.Summary = summarizeVerdict(report)
}

// removeVersions ends the retained versions of affected before removed.
func removeVersions(affected *twinkvv1.AffectedShard, removed *twinkvv1.VersionRange) {
	isRemoved := func(versions *twinkvv1.VersionRange) bool { return versions.First >= removed.First }
	ranges := slices.DeleteFunc(affected.RetainedVersions, isRemoved) // The first range starts before every command.
	last := ranges[len(ranges)-1]
	last.Last = min(last.Last, removed.First-1)
	affected.RetainedVersions, affected.RemovedVersions = ranges, removed
	affected.LastRetainedVersion = new(last.Last)
	affected.LastCommittedVersion = new(min(affected.GetLastCommittedVersion(), last.Last))
}
