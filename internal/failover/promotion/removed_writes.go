package promotion

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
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
	// acceptsAbandonedShards lets a promotion end. Its report tells that those shards are not at the consistent point.
	acceptsAbandonedShards bool
}

// RemovedWritesSummary describes a result of ExportRemovedWrites.
type RemovedWritesSummary struct {
	ExportPath string          `json:"export_path"`
	Generation base.Generation `json:"generation"`
	ShardCount int             `json:"shard_count"`
	// KeyCount and ByteCount are those fields of twinkvv1.Removal, for the writes in the export.
	KeyCount  uint64 `json:"key_count"`
	ByteCount uint64 `json:"byte_count"`
	// The export lacks ReleasedShards and UnavailableShards, and has only the first transactions of UnreadableShards.
	ReleasedShards    []uint32 `json:"released_shards,omitempty"`
	UnavailableShards []uint32 `json:"unavailable_shards,omitempty"`
	UnreadableShards  []uint32 `json:"unreadable_shards,omitempty"`
	// AbandonedShards have no write in the export, because a salvage has ended their removal. Their keys keep the readable ones.
	AbandonedShards []uint32 `json:"abandoned_shards,omitempty"`

	clusterVersion version.Version
}

// GetSize returns KeyCount and ByteCount.
func (s *RemovedWritesSummary) GetSize() *twinkvv1.RemovalSize {
	return &twinkvv1.RemovalSize{KeyCount: s.KeyCount, ByteCount: s.ByteCount}
}

// DescribeExport returns the record of a complete export, or nil if a controller could take it for an export of the old disks.
func (s *RemovedWritesSummary) DescribeExport() *twinkvv1.RecordExportRequest {
	if s.clusterVersion < version.V6 {
		return nil
	}
	return &twinkvv1.RecordExportRequest{Generation: uint32(s.Generation), RemovalSize: s.GetSize()}
}

func (s *RemovedWritesSummary) checkComplete() (err error) {
	addCause := func(shards []uint32, cause string) {
		if len(shards) > 0 {
			err = errors.Join(err, fmt.Errorf("%d shards %s: %v", len(shards), cause, shards[:min(len(shards), maxNamedShardCount)]))
		}
	}
	addCause(s.UnavailableShards, "have no reachable replica that has completed the removal")
	addCause(s.UnreadableShards, "have a removed write that no replica can read")
	addCause(s.AbandonedShards, "have had a salvage instead of the removal, so their keys still have those writes that it did not list as lost")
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
		Generation: base.Generation(plan.Report.Generation), WaitForRetry: options.WaitForRetry, acceptsAbandonedShards: true,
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
	if options.OnExportEnd != nil {
		options.OnExportEnd(summary)
	}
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
	// nodes have answered, and shards are those whose writes any of them stores, in ascending order.
	nodes  []failover.NodeResponse
	shards []*storedShard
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
	r.nodes, _ = r.coordinator.RunStep(r.view, r.view.ListIntact(0, 1), r.makeRequest()) // A failed node leaves shards unavailable.
	isReleased, isUnaffected := map[uint32]bool{}, map[uint32]bool{}
	shardsByID := listStoredShards(r.nodes)
	for _, node := range r.nodes {
		r.progress += node.RemovedWrites.GetProgress()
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
		case shardsByID[shard] != nil:
			if r.shards = append(r.shards, shardsByID[shard]); shardsByID[shard].isAbandoned {
				r.summary.AbandonedShards = append(r.summary.AbandonedShards, shard)
			}
		case isUnaffected[shard] || plan != nil && r.lastVersions[shard] == 0:
		case isReleased[shard]:
			r.summary.ReleasedShards = append(r.summary.ReleasedShards, shard)
		default:
			r.summary.UnavailableShards = append(r.summary.UnavailableShards, shard)
		}
	}
	r.summary.ShardCount, r.summary.clusterVersion = len(r.shards), r.view.ClusterVersion
	return nil
}

func listLastRemovedVersions(plan *failoverpb.Plan) map[uint32]base.Version {
	versions := map[uint32]base.Version{}
	for _, affected := range plan.GetReport().GetShards() {
		versions[affected.Shard] = base.Version(affected.RemovedVersions.GetLast())
	}
	return versions
}

func (r *removedWritesCopier) createExport(options RemovedWritesOptions) (*RemovedWritesSummary, error) {
	if len(r.shards) == 0 && len(r.summary.UnavailableShards) == 0 {
		return nil, fmt.Errorf("generation=%d: %w; %d have released theirs", options.Generation, ErrNoRemovedWrites, len(r.summary.ReleasedShards))
	}
	if options.acceptsAbandonedShards {
		r.summary.AbandonedShards = nil
	}
	for r.summary.ExportPath == "" {
		if err := r.attemptExport(options); err != nil {
			return nil, err
		}
	}
	if omission := r.summary.checkComplete(); omission != nil {
		return r.summary, fmt.Errorf("%w\nThe other writes are in %s", omission, r.summary.ExportPath)
	}
	return r.summary, nil
}

// attemptExport sets summary.ExportPath, unless it finds parts that the sources of their shards cannot read. An export
// cannot take back the first lines of a transaction, so the next attempt then starts again, with other sources or limits.
func (r *removedWritesCopier) attemptExport(options RemovedWritesOptions) error {
	export, err := options.CreateExport(r.view.ClusterID, options.Generation)
	if err != nil {
		return err
	}
	defer export.Close()
	r.summary.KeyCount, r.summary.ByteCount = 0, 0
	failedShards, err := r.copyShards(export)
	for _, failed := range failedShards {
		failed.shard.recordFailure(failed.endVersion)
	}
	if err != nil || len(failedShards) > 0 {
		return err
	}
	for _, shard := range r.shards {
		if shard.getSource().versionLimit != noVersionLimit {
			r.summary.UnreadableShards = append(r.summary.UnreadableShards, shard.id)
		}
	}
	r.summary.ExportPath, err = export.Commit(r.summary.checkComplete() == nil)
	return err
}

// decodePart returns pieces that alias part.
func (r *removedWritesCopier) decodePart(part *failoverpb.RemovedPart) ([]*command.Reapplication, error) {
	pieces, err := decodePieces(part.Pieces)
	for _, piece := range pieces {
		if r.hasVersion3Plan {
			convertVersion3Piece(piece, r.lastVersions[part.Shard])
		}
		if piece.Version == removal.UnknownLastVersion {
			return nil, fmt.Errorf("shard=%d: a promotion below cluster version 4 needs its plan: %w", part.Shard, failoverpb.ErrNoPromotion)
		}
	}
	return pieces, err
}

func decodePieces(encoded [][]byte) (pieces []*command.Reapplication, err error) {
	pieces = make([]*command.Reapplication, len(encoded))
	for index, data := range encoded {
		if pieces[index], err = command.DecodeRemovalPiece(data); err != nil {
			return nil, err
		}
	}
	return pieces, nil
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
