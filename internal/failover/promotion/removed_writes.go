package promotion

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/storage/removal"
)

// This file copies the removed writes that the shards store (package removal) to an export. It changes nothing in the
// cluster, so it can run at any time and on any machine.

const (
	// maxNamedShardCount bounds the shards in a message.
	maxNamedShardCount = 20
	noVersionLimit     = base.Version(math.MaxUint64)
)

var (
	// ErrRemovalIncomplete reports an export that lacks stored writes. Those stay in their shards.
	ErrRemovalIncomplete = errors.New("the export of the removed writes is incomplete")
	// ErrNoRemovedWrites reports a promotion of which no shard stores a removed write.
	ErrNoRemovedWrites = errors.New("no shard stores removed writes")
)

// RemovedWritesOptions configure ExportRemovedWrites.
type RemovedWritesOptions struct {
	// Generation is the one that the promotion has started. Zero selects the last promotion.
	Generation base.Generation
	// CreateExport starts the export of the writes that the promotion to generation has removed.
	CreateExport func(cluster base.ClusterID, generation base.Generation) (RemovalExport, error)
	// WaitForRetry pauses, and reports whether to try again after failureCount consecutive attempts without progress.
	WaitForRetry func(failureCount int) bool
}

// RemovedWritesSummary describes a result of ExportRemovedWrites.
type RemovedWritesSummary struct {
	ExportPath string          `json:"export_path"`
	Generation base.Generation `json:"generation"`
	ShardCount int             `json:"shard_count"`
	// The export lacks ReleasedShards and UnavailableShards, and has only the first transactions of UnreadableShards.
	ReleasedShards    []uint32 `json:"released_shards,omitempty"`
	UnavailableShards []uint32 `json:"unavailable_shards,omitempty"`
	UnreadableShards  []uint32 `json:"unreadable_shards,omitempty"`
}

func (s *RemovedWritesSummary) checkComplete() (err error) {
	addCause := func(shards []uint32, cause string) {
		if len(shards) > 0 {
			err = errors.Join(err, fmt.Errorf("%d shards %s: %v", len(shards), cause, shards[:min(len(shards), maxNamedShardCount)]))
		}
	}
	addCause(s.UnavailableShards, "have no reachable replica that has completed the removal")
	addCause(s.UnreadableShards, "have a removed write that no replica can read")
	addCause(s.ReleasedShards, "do not store theirs, because those are released or an earlier release has removed them")
	return err
}

// ExportRemovedWrites waits until each shard has completed its removal. With ErrRemovalIncomplete, the summary names an
// export of the remaining writes, unless it is nil.
func ExportRemovedWrites(c *failover.Coordinator, options RemovedWritesOptions) (*RemovedWritesSummary, error) {
	view, err := c.ProbeCluster()
	if err != nil {
		return nil, err
	}
	if view.Generation == 1 {
		return nil, failover.ErrNeverPromoted
	}
	options.Generation = cmp.Or(options.Generation, view.Generation)
	if options.Generation < 2 || options.Generation > view.Generation {
		return nil, fmt.Errorf("generation=%d, expected 2 to %d", options.Generation, view.Generation)
	}
	var plan *failoverpb.Plan
	if options.Generation == view.Generation {
		plan, _ = c.ReadStoredPlan(view) // Without it, every shard must answer.
	}
	return exportStoredWrites(c, plan, options)
}

// completeExport creates the export that the report of the activated plan names, unless that exists or is not needed.
func completeExport(c *failover.Coordinator, plan *failoverpb.Plan, options PromoteOptions) error {
	if !options.lacksExport(plan) {
		return nil
	}
	if options.OnExportStart != nil {
		options.OnExportStart(plan.Report.Removal.ExportPath)
	}
	defer options.startPhase(c, "export the removed writes")()
	summary, err := exportStoredWrites(c, plan, RemovedWritesOptions{
		Generation: base.Generation(plan.Report.Generation), WaitForRetry: options.WaitForRetry,
		CreateExport: func(base.ClusterID, base.Generation) (RemovalExport, error) {
			return options.Exports.RecreateExport(plan)
		},
	})
	switch {
	case errors.Is(err, ErrNoRemovedWrites):
		return nil
	case err != nil:
		return fmt.Errorf("the site is promoted, but %w", err)
	}
	plan.Report.Removal.ExportPath = summary.ExportPath
	return nil
}

// exportStoredWrites takes the plan of options.Generation, or nil.
func exportStoredWrites(c *failover.Coordinator, plan *failoverpb.Plan, options RemovedWritesOptions) (summary *RemovedWritesSummary, err error) {
	var progress uint64
	for failureCount := 1; ; failureCount++ {
		copier := &removedWritesCopier{coordinator: c, summary: &RemovedWritesSummary{Generation: options.Generation}}
		err = copier.locateShards(plan)
		if copier.progress > progress {
			failureCount = 0
		}
		progress = copier.progress
		if err == nil && len(copier.summary.UnavailableShards) > 0 && options.WaitForRetry(failureCount) {
			continue
		}
		if err == nil {
			summary, err = copier.createExport(options)
		}
		if isTransient := errors.Is(err, failover.ErrSurvivorLost) || errors.Is(err, failover.ErrUnreachable); !isTransient || !options.WaitForRetry(failureCount) {
			break
		}
	}
	if err != nil && !errors.Is(err, ErrNoRemovedWrites) {
		err = fmt.Errorf("%w: %w", ErrRemovalIncomplete, err)
	}
	return summary, err
}

// removedWritesCopier is one attempt at an export.
type removedWritesCopier struct {
	coordinator *failover.Coordinator
	view        *failover.ClusterView
	summary     *RemovedWritesSummary
	export      RemovalExport
	// holders has the nodes that store the writes of each shard that is not copied yet.
	holders map[uint32][]failover.NodeResponse
	// lastVersions has the last removed version of each affected shard. It is empty without a plan.
	lastVersions    map[uint32]base.Version
	hasVersion3Plan bool
	// progress rises while a removal applies steps.
	progress uint64
}

func (r *removedWritesCopier) makeRequest(cursors ...*failoverpb.PartCursor) *failoverpb.Request {
	step := &failoverpb.ReadRemovedWrites{Generation: uint32(r.summary.Generation), Cursors: cursors}
	return &failoverpb.Request{Step: &failoverpb.Request_ReadRemovedWrites{ReadRemovedWrites: step}}
}

func (r *removedWritesCopier) locateShards(plan *failoverpb.Plan) (err error) {
	if r.view, err = r.coordinator.ProbeCluster(); err != nil {
		return err
	}
	nodes, _ := r.coordinator.RunStep(r.view, r.view.ListIntact(0, 1), r.makeRequest()) // A failed node leaves shards unavailable.
	isReleased, isUnaffected := map[uint32]bool{}, map[uint32]bool{}
	r.holders = map[uint32][]failover.NodeResponse{}
	for _, node := range nodes {
		r.progress += node.RemovedWrites.GetProgress()
		for _, shard := range node.RemovedWrites.GetStoredShards() {
			r.holders[shard] = append(r.holders[shard], node)
		}
		for _, shard := range node.RemovedWrites.GetReleasedShards() {
			isReleased[shard] = true
		}
		for _, shard := range node.RemovedWrites.GetUnaffectedShards() {
			isUnaffected[shard] = true
		}
	}
	r.lastVersions = listLastRemovedVersions(plan)
	r.hasVersion3Plan = plan != nil && version.DecodeStored(plan.Membership.GetTopology().GetClusterVersion()) < version.V4
	for shard := range uint32(r.view.ShardCount) {
		switch {
		case len(r.holders[shard]) > 0 || isUnaffected[shard] || plan != nil && r.lastVersions[shard] == 0:
		case isReleased[shard]:
			r.summary.ReleasedShards = append(r.summary.ReleasedShards, shard)
		default:
			r.summary.UnavailableShards = append(r.summary.UnavailableShards, shard)
		}
	}
	r.summary.ShardCount = len(r.holders)
	return nil
}

func listLastRemovedVersions(plan *failoverpb.Plan) map[uint32]base.Version {
	versions := map[uint32]base.Version{}
	for _, affected := range plan.GetReport().GetShards() {
		versions[affected.Shard] = base.Version(affected.RemovedVersions.GetLast())
	}
	return versions
}

func (r *removedWritesCopier) createExport(options RemovedWritesOptions) (_ *RemovedWritesSummary, err error) {
	if len(r.holders) == 0 && len(r.summary.UnavailableShards) == 0 {
		return nil, fmt.Errorf("generation=%d: %w; %d have released theirs", options.Generation, ErrNoRemovedWrites, len(r.summary.ReleasedShards))
	}
	if r.export, err = options.CreateExport(r.view.ClusterID, options.Generation); err != nil {
		return nil, err
	}
	defer r.export.Close()
	for len(r.holders) > 0 {
		if err := r.copyNextShards(); err != nil {
			return nil, err
		}
	}
	slices.Sort(r.summary.UnreadableShards)
	omission := r.summary.checkComplete()
	if r.summary.ExportPath, err = r.export.Commit(omission == nil); err != nil {
		return nil, err
	}
	if omission != nil {
		return r.summary, fmt.Errorf("%w\nThe other writes are in %s", omission, r.summary.ExportPath)
	}
	return r.summary, nil
}

// copyNextShards reads the first part of many shards at once, because most have no other.
func (r *removedWritesCopier) copyNextShards() error {
	var cursors []*failoverpb.PartCursor
	var nodes []failover.NodeResponse
	for _, shard := range slices.Sorted(maps.Keys(r.holders)) {
		node := r.holders[shard][int(shard)%len(r.holders[shard])]
		cursors = append(cursors, &failoverpb.PartCursor{Store: node.State.Store, Shard: shard})
		if !failover.ContainsNode(nodes, node.ID) {
			nodes = append(nodes, node)
		}
	}
	nodes, err := r.coordinator.RunRead(r.view, nodes, r.makeRequest(cursors...))
	for _, node := range nodes {
		for _, part := range node.RemovedWrites.GetParts() {
			if err := r.copyShard(node, part); err != nil {
				return err
			}
			delete(r.holders, part.Shard)
		}
	}
	return err
}

// copyShard takes the first part from node. If no replica can read all parts, it copies the whole transactions of the
// one that can read most.
func (r *removedWritesCopier) copyShard(node failover.NodeResponse, firstPart *failoverpb.RemovedPart) error {
	shard := firstPart.Shard
	others := slices.DeleteFunc(slices.Clone(r.holders[shard]), func(other failover.NodeResponse) bool { return other.ID == node.ID })
	best, bestEnd := node, base.Version(0)
	for _, source := range append([]failover.NodeResponse{node}, others...) {
		end, err := r.copyParts(source, shard, firstPart, noVersionLimit)
		if err != nil || end == noVersionLimit {
			return err
		}
		if err := r.export.DiscardShard(base.ShardID(shard)); err != nil {
			return err
		}
		firstPart = nil
		if end > bestEnd {
			best, bestEnd = source, end
		}
	}
	r.summary.UnreadableShards = append(r.summary.UnreadableShards, shard)
	end, err := r.copyParts(best, shard, nil, bestEnd)
	if err == nil && end < bestEnd { // The damage has spread.
		return r.export.DiscardShard(base.ShardID(shard))
	}
	return err
}

// copyParts copies the transactions below the version limit. part is the first one, or nil. The transactions below end
// are whole, which is noVersionLimit unless a part is unreadable.
func (r *removedWritesCopier) copyParts(node failover.NodeResponse, shard uint32, part *failoverpb.RemovedPart, limit base.Version) (end base.Version, _ error) {
	for cursor := (&failoverpb.PartCursor{Store: node.State.Store, Shard: shard}); ; cursor.PartIndex++ {
		if part == nil {
			answered, err := r.coordinator.RunRead(r.view, []failover.NodeResponse{node}, r.makeRequest(cursor))
			if err != nil {
				return 0, err
			}
			part = answered[0].RemovedWrites.Parts[0]
		}
		for _, data := range part.Pieces {
			piece, err := command.DecodeRemovalPiece(data)
			if err != nil {
				return 0, err
			}
			if r.hasVersion3Plan {
				convertVersion3Piece(piece, r.lastVersions[shard])
			}
			if piece.Version == removal.UnknownLastVersion {
				return 0, fmt.Errorf("shard=%d: a promotion below cluster version 4 needs its plan: %w", shard, failoverpb.ErrNoPromotion)
			}
			if end = piece.Version; end >= limit {
				return end, nil
			}
			if err := r.export.WriteRemoval(base.ShardID(shard), piece); err != nil {
				return 0, err
			}
		}
		switch {
		case part.Unreadable:
			return end, nil
		case !part.HasMore:
			return noVersionLimit, nil
		}
		part = nil
	}
}

// convertVersion3Piece takes a piece of a removal that version.V3 has left held. Its shard knows neither lastVersion nor
// the conditions.
func convertVersion3Piece(piece *command.Reapplication, lastVersion base.Version) {
	replaceUnknown := func(stored *base.Version) {
		if *stored == removal.UnknownLastVersion {
			*stored = lastVersion
		}
	}
	piece.Epoch = 0
	replaceUnknown(&piece.Version)
	for index := range piece.Writes {
		replaceUnknown(&piece.Writes[index].Version)
	}
}
