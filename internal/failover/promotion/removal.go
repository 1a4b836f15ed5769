package promotion

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// errUnreadable reports a page of removed writes that no retry at the same replica can read.
var errUnreadable = errors.New("the chosen replica is damaged or lacks the history")

// ExportLocation is where one machine keeps the exports of consistent promotions.
type ExportLocation interface {
	// CreateRemovalExport is the PromoteOptions.CreateExport of a promotion that is consistent by default.
	CreateRemovalExport(name string, cluster *topology.Topology) (RemovalExport, error)
	// HasExport reports whether the export that the report of plan names exists.
	HasExport(plan *failoverpb.Plan) bool
	// RecreateExport starts that export again.
	RecreateExport(plan *failoverpb.Plan) (RemovalExport, error)
}

// RemovalExport receives a copy of the writes that a consistent promotion removes.
type RemovalExport interface {
	// EncodePieces takes consecutive kv.RemovalPage.Pieces of shard, and may run concurrently with any call. appendPieces adds
	// them to the export. Calls of that must not overlap, and those for one shard must be consecutive and in order.
	EncodePieces(shard base.ShardID, pieces []*command.Reapplication) (appendPieces func() error)
	// GetPath returns the path of the complete export.
	GetPath() string
	// Commit makes the pieces durable, and returns their path. Unless isComplete is set, that is another one than GetPath's.
	Commit(isComplete bool) (string, error)
	// Close discards an export that is not committed.
	Close()
}

// shardRemoval is what a consistent promotion removes from one shard.
type shardRemoval struct {
	choice *lineage.Choice
	cursor *failoverpb.ChangeCursor
	// canUsePartner is set if choice.Partner has the same log, and cursor has not moved to it yet.
	canUsePartner bool
	point         *proof.ConsistentPoint
	// versions is set by the first page.
	versions *twinkvv1.VersionRange
	// firstReapplied is the first positive failoverpb.ChangePage.FirstReappliedVersion, or zero.
	firstReapplied uint64
	// lastCommandTime is that field of the first page.
	lastCommandTime uint32
}

// makeShardRemovals takes a choice for every shard, unless found is empty.
func makeShardRemovals(point *proof.ConsistentPoint, found []proof.Removal, choices []lineage.Choice) (removals []*shardRemoval) {
	for _, removal := range found {
		choice := &choices[removal.Shard]
		cursor := &failoverpb.ChangeCursor{Store: uint32(choice.Log.ID.GetStore()), Shard: uint32(removal.Shard), Epoch: uint64(point.Epoch)}
		removals = append(removals, &shardRemoval{choice: choice, cursor: cursor, canUsePartner: removal.HasEqualPartner, point: point})
	}
	return removals
}

// removalReader passes the removed writes on nodes to export, unless that is nil, and counts them in summary.
type removalReader struct {
	coordinator *failover.Coordinator
	view        *failover.ClusterView
	nodes       []failover.NodeResponse
	options     PromoteOptions
	export      RemovalExport
	summary     *twinkvv1.Removal
	// totalSize is the sum of failoverpb.ChangePage.Size.
	totalSize uint64
	// mustRestart is set if export has pages of a replica that its partner has replaced. An export cannot take those back.
	mustRestart bool
}

func (r *removalReader) getPageSize() uint64 {
	return uint64(cmp.Or(r.options.RemovalPageSize, failoverpb.MaxRemovalPageSize))
}

// canDeferExport reports whether the export can follow the plan.
func (r *removalReader) canDeferExport() bool { return !r.options.DryRun && r.options.Exports != nil }

// mayHaveDifferentHistories reports whether the generation has begun below version.V6. Each replica divides its history by the version
// under which it has applied an entry. The position of a shard is valid for only one division, so every export must be of the stored one.
func (r *removalReader) mayHaveDifferentHistories() bool {
	return r.view.Settings.FeedVersion6Epoch == 0
}

func (r *removalReader) hasReachedLimit() bool {
	return r.canDeferExport() && r.totalSize >= failoverpb.SurveyPageCount*r.getPageSize()
}

// surveyRemovals reads the writes that the promotion will remove, counts them in summary, and returns the removals that
// have any. Except in a dry run it also exports them, which saves reading them twice, unless they exceed the
// limit of a shard or that of failoverpb.SurveyPageCount.
func surveyRemovals(
	c *failover.Coordinator, view *failover.ClusterView, survivors []failover.NodeResponse, removals []*shardRemoval, summary *twinkvv1.Removal, options PromoteOptions,
) (_ []*shardRemoval, err error) {
	defer options.startPhase(c, "survey the removed writes")()
	reader := removalReader{coordinator: c, view: view, nodes: survivors, options: options, summary: summary}
	if options.DryRun || len(removals) == 0 || options.CreateExport == nil {
		err = reader.readRemovals(removals)
	} else if err = reader.exportRemovals(removals); err != nil {
		err = fmt.Errorf("export the writes after the snapshot; none is removed: %w", err)
	}
	// A locked shard refuses a command without a trace in its history.
	removals = slices.DeleteFunc(removals, func(removal *shardRemoval) bool { return removal.versions.GetFirst() == 0 })
	summary.ShardCount, summary.LastCommandTime = uint32(len(removals)), findLastCommandTime(removals)
	return removals, err
}

// findLastCommandTime returns nil unless each of removals has a time.
func findLastCommandTime(removals []*shardRemoval) (last *timestamppb.Timestamp) {
	for _, removal := range removals {
		if removal.lastCommandTime == 0 {
			return nil
		}
		last = &timestamppb.Timestamp{Seconds: max(last.GetSeconds(), int64(removal.lastCommandTime))}
	}
	return last
}

func (r *removalReader) exportRemovals(removals []*shardRemoval) error {
	for {
		if err := r.attemptExport(removals); err != nil || !r.mustRestart {
			return err
		}
		r.mustRestart, r.totalSize, r.summary.KeyCount, r.summary.ByteCount = false, 0, 0, 0
		for _, removal := range removals { // Each keeps the replica that could be read.
			removal.versions, removal.cursor.PageIndex = nil, 0
		}
	}
}

// attemptExport commits the export, unless that is deferred or r.mustRestart is set.
func (r *removalReader) attemptExport(removals []*shardRemoval) error {
	// The plan of an earlier ballot can still be chosen, so each ballot has an export of its own.
	name := fmt.Sprintf("%016x-%d-%d", uint64(r.view.ClusterID), r.view.Generation, r.nodes[0].State.PromisedBallot)
	export, err := r.options.CreateExport(name, r.view.Topology)
	if err != nil {
		return err
	}
	defer export.Close()
	r.export, r.summary.ExportPath = export, export.GetPath()
	isDeferred := r.canDeferExport() && r.mayHaveDifferentHistories()
	if isDeferred {
		r.export = nil
	}
	if err := r.readRemovals(removals); err != nil || isDeferred || len(r.summary.LargeShards) > 0 {
		r.mustRestart = false
		return err
	}
	if r.mustRestart {
		return nil
	}
	_, err = export.Commit(true)
	return err
}

func (r *removalReader) readRemovals(removals []*shardRemoval) error {
	removalsByShard := map[uint32]*shardRemoval{}
	for _, removal := range removals {
		removalsByShard[removal.cursor.Shard] = removal
	}
	for pending, isFirstRound := slices.Clone(removals), true; len(pending) > 0; isFirstRound = false {
		var pages []*failoverpb.ChangePage
		var err error
		if isFirstRound && r.canDeferExport() {
			pages, err = r.readStartsIfLarge(pending, removalsByShard)
		} else {
			pages, err = r.readPages(r.nodes, pending, r.hasReachedLimit())
		}
		if err != nil {
			return err
		}
		for _, page := range pages {
			if err := r.addFirstPage(removalsByShard[page.Shard], page); err != nil {
				return fmt.Errorf("shard=%d: %w", page.Shard, err)
			}
		}
		pending = slices.DeleteFunc(pending, func(removal *shardRemoval) bool { return removal.versions != nil })
	}
	r.summary.LargeShards = slices.Compact(slices.Sorted(slices.Values(r.summary.LargeShards)))
	return nil
}

// readStartsIfLarge returns no page unless the removed keys alone reach the limit. Any write that is read before the plan would
// then only delay it. The smallest removal is counted all the same, because a key count of zero says that no write is removed.
func (r *removalReader) readStartsIfLarge(removals []*shardRemoval, removalsByShard map[uint32]*shardRemoval) ([]*failoverpb.ChangePage, error) {
	pages, err := r.readPages(r.nodes, removals, true)
	var keySize uint64
	for _, page := range pages {
		keySize += page.Size
	}
	if err != nil || keySize < failoverpb.SurveyPageCount*r.getPageSize() {
		return nil, err
	}
	slices.SortStableFunc(pages, func(a, b *failoverpb.ChangePage) int { return cmp.Compare(a.Size, b.Size) })
	index := slices.IndexFunc(pages, func(page *failoverpb.ChangePage) bool { return page.Size > 0 })
	counted, err := r.readPages(r.nodes, []*shardRemoval{removalsByShard[pages[index].Shard]}, false)
	if err != nil || counted[0].GetKeyCount() == 0 {
		return nil, err
	}
	pages[index], r.totalSize = counted[0], keySize
	return pages, nil
}

// readPages returns the page at the cursor of one or more of removals.
func (r *removalReader) readPages(nodes []failover.NodeResponse, removals []*shardRemoval, isStartOnly bool) (pages []*failoverpb.ChangePage, err error) {
	step := &failoverpb.ReadChanges{
		PageSize: uint32(r.getPageSize()), TotalSize: failoverpb.MaxRemovalPageSize, CountOnly: r.export == nil, StartOnly: isStartOnly,
	}
	if r.canDeferExport() {
		step.TotalSize = uint32(failoverpb.SurveyPageCount * r.getPageSize() / uint64(len(nodes)))
	}
	for _, removal := range removals {
		last := removal.choice.Log.GetLastID()
		removal.cursor.LastVersion = uint64(base.ComputeVersion(last.Term, last.Index))
		step.Cursors = append(step.Cursors, removal.cursor)
	}
	nodes, err = r.coordinator.RunRead(r.view, nodes, &failoverpb.Request{Step: &failoverpb.Request_ReadChanges{ReadChanges: step}})
	for _, node := range nodes {
		pages = append(pages, node.Changes...)
	}
	if err == nil && len(pages) == 0 {
		err = fmt.Errorf("no node has the chosen replica of shard=%d", removals[0].cursor.Shard)
	}
	return pages, err
}

// addFirstPage also reads the later pages that must precede the plan. It sets removal.versions unless the partner must
// be read instead.
func (r *removalReader) addFirstPage(removal *shardRemoval, page *failoverpb.ChangePage) (err error) {
	keyCount, byteCount := r.summary.KeyCount, r.summary.ByteCount
	isDeferred := r.canDeferExport() && !page.Damaged && (page.HasMore || r.hasReachedLimit() && page.FirstVersion != 0)
	if isDeferred { // Its export would delay every shard.
		r.export, r.summary.LargeShards = nil, append(r.summary.LargeShards, page.Shard)
	}
	switch {
	case !page.HasMore || isDeferred && !page.HasReapplication:
		err = r.addPage(removal, page)
	case isDeferred: // The retained versions of the report depend on firstReapplied.
		err = r.readPagesUntil(removal, func() bool { return removal.firstReapplied != 0 })
	default:
		err = r.readPagesUntil(removal, func() bool { return false })
	}
	switch {
	case !errors.Is(err, errUnreadable):
		removal.versions = &twinkvv1.VersionRange{First: page.FirstVersion, Last: removal.cursor.LastVersion}
		removal.lastCommandTime = page.LastCommandTime
		return err
	case !removal.canUsePartner:
		return fmt.Errorf("%w: %w, and no intact replica has the same log", proof.ErrIncompleteShard, err)
	}
	r.mustRestart = r.mustRestart || r.export != nil && removal.cursor.PageIndex > 0
	removal.cursor.Store, removal.cursor.PageIndex, removal.canUsePartner = uint32(removal.choice.Partner.GetStore()), 0, false
	r.summary.KeyCount, r.summary.ByteCount = keyCount, byteCount
	return nil
}

// readPagesUntil reads a removal from the start, because a node continues only a request with one cursor. It ends at the
// last page, or once isDone returns true.
func (r *removalReader) readPagesUntil(removal *shardRemoval, isDone func() bool) error {
	isOther := func(node failover.NodeResponse) bool { return node.State.Store != removal.cursor.Store }
	for nodes := slices.DeleteFunc(slices.Clone(r.nodes), isOther); ; removal.cursor.PageIndex++ {
		pages, err := r.readPages(nodes, []*shardRemoval{removal}, false)
		if err != nil {
			return err
		}
		if err := r.addPage(removal, pages[0]); err != nil || !pages[0].HasMore || isDone() {
			return err
		}
	}
}

func (r *removalReader) addPage(removal *shardRemoval, page *failoverpb.ChangePage) error {
	if page.Unreadable {
		return fmt.Errorf("%w back to epoch=%d", errUnreadable, removal.cursor.Epoch)
	}
	if page.FirstVersion == 0 {
		return nil
	}
	if err := removal.point.CheckRemovable(base.Epoch(page.FirstEpoch)); err != nil {
		return err
	}
	removal.firstReapplied = cmp.Or(removal.firstReapplied, page.FirstReappliedVersion)
	r.totalSize += page.Size
	r.summary.KeyCount += page.GetKeyCount()
	r.summary.ByteCount += page.ByteCount
	if r.export == nil {
		return nil
	}
	pieces, err := decodePieces(page.Pieces)
	if err != nil {
		return err
	}
	return r.export.EncodePieces(base.ShardID(page.Shard), pieces)()
}

// recordRemovals makes the removals part of the plan. The removed writes carry one of stateIDs.
func recordRemovals(report *twinkvv1.PromotionReport, removals []*shardRemoval, stateIDs []uint64) {
	if len(removals) == 0 {
		return
	}
	shards := make([]*twinkvv1.AffectedShard, report.ShardCount)
	for _, affected := range report.Shards {
		shards[affected.Shard] = affected
	}
	for _, removal := range removals {
		shard := removal.cursor.Shard
		removal.choice.Undo = command.Undo{Target: base.Epoch(removal.cursor.Epoch), IsHeld: true}
		shards[shard] = cmp.Or(shards[shard], lineage.DescribeShard(int(shard), []lineage.ReplicaLog{removal.choice.Log}))
		shards[shard].PossiblyMissingStateIds = verdict.UniteSets(shards[shard].PossiblyMissingStateIds, stateIDs)
		removeVersions(shards[shard], removal.versions)
		shards[shard].RetainedVersions = removal.choice.Log.RemoveReappliedVersions(shards[shard].RetainedVersions, removal.firstReapplied)
		removal.choice.FirstRemoved = base.Version(removal.versions.First)
	}
	report.Shards = slices.DeleteFunc(shards, func(affected *twinkvv1.AffectedShard) bool { return affected == nil })
	report.Removal.Checksum = verdict.ComputeRemovalChecksum(report)
	report.PossiblyMissingStateIds = verdict.UniteSets(report.PossiblyMissingStateIds, stateIDs)
	report.Summary = verdict.SummarizeReport(report)
}

// listVersionGaps returns the parts of removed that follow one of the ascending ranges, and are in none of them.
func listVersionGaps(ranges []*twinkvv1.VersionRange, removed *twinkvv1.VersionRange) (gaps []*twinkvv1.VersionRange) {
	for index, previous := range ranges {
		gap := &twinkvv1.VersionRange{First: max(previous.Last+1, removed.First), Last: removed.Last}
		if index+1 < len(ranges) {
			gap.Last = ranges[index+1].First - 1
		}
		if gap.First <= gap.Last {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// removeVersions ends the retained versions of affected before removed.
func removeVersions(affected *twinkvv1.AffectedShard, removed *twinkvv1.VersionRange) {
	affected.RemovedVersionGaps = listVersionGaps(affected.RetainedVersions, removed)
	isRemoved := func(versions *twinkvv1.VersionRange) bool { return versions.First >= removed.First }
	ranges := slices.DeleteFunc(affected.RetainedVersions, isRemoved) // The first range starts before every command.
	last := ranges[len(ranges)-1]
	last.Last = min(last.Last, removed.First-1)
	affected.RetainedVersions, affected.RemovedVersions = ranges, removed
	affected.LastRetainedVersion = new(last.Last)
	affected.LastCommittedVersion = new(min(affected.GetLastCommittedVersion(), last.Last))
}
