package sim

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// removalStepSize makes nearly every removal take several steps.
const removalStepSize = 512

// RemovalRecorder holds the committed exports of consistent promotions by path.
type RemovalRecorder map[string][]reconcile.Transaction

// MakePartOptions returns options that defer the export if a shard's removed writes exceed pageSize.
func (c *Cluster) MakePartOptions(recorder RemovalRecorder, pageSize int) promotion.PromoteOptions {
	c.removalExports = recorder
	return promotion.PromoteOptions{Exports: recorder, RemovalPageSize: pageSize, WaitForRetry: c.waitForRemoval}
}

func (c *Cluster) waitForRemoval(failureCount int) bool {
	c.RunFor(100 * time.Millisecond)
	return failureCount < 20
}

func (r RemovalRecorder) CreateExport(name string, _ *topology.Topology) (promotion.RemovalExport, error) {
	return &recordedExport{recorder: r, path: name}, nil
}

// ExportRemovedWrites is `dr reconcile removed`.
func (c *Cluster) ExportRemovedWrites(generation base.Generation) ([]reconcile.Transaction, *promotion.RemovedWritesSummary, error) {
	recorder := RemovalRecorder{}
	summary, err := promotion.ExportRemovedWrites(c.NewCoordinator(nil), promotion.RemovedWritesOptions{
		Generation: generation, WaitForRetry: c.waitForRemoval,
		CreateExport: func(base.ClusterID, base.Generation) (promotion.RemovalExport, error) {
			return recorder.CreateExport("copy", nil)
		},
	})

	if summary == nil {
		return nil, nil, err
	}
	return recorder[summary.ExportPath], summary, err
}

// CreateRemovalExport implements promotion.ExportLocation.
func (r RemovalRecorder) CreateRemovalExport(name string, cluster *topology.Topology) (promotion.RemovalExport, error) {
	return r.CreateExport(name, cluster)
}

// HasExport implements promotion.ExportLocation.
func (r RemovalRecorder) HasExport(plan *failoverpb.Plan) bool {
	_, exists := r[plan.Report.Removal.ExportPath]
	return exists
}

// RecreateExport implements promotion.ExportLocation.
func (r RemovalRecorder) RecreateExport(plan *failoverpb.Plan) (promotion.RemovalExport, error) {
	return r.CreateExport(plan.Report.Removal.ExportPath, nil)
}

// recordedExport implements promotion.RemovalExport.
type recordedExport struct {
	recorder     RemovalRecorder
	path         string
	transactions []reconcile.Transaction
}

func (e *recordedExport) EncodePieces(shard base.ShardID, pieces []*command.Reapplication) func() error {
	return func() error {
		for _, piece := range pieces {
			e.addPiece(shard, piece)
		}
		return nil
	}
}

func (e *recordedExport) addPiece(shard base.ShardID, removed *command.Reapplication) {
	last := len(e.transactions) - 1
	if last < 0 || e.transactions[last].Shard != shard || e.transactions[last].Version != removed.Version || e.transactions[last].Part != removed.Part {
		e.transactions = append(e.transactions, reconcile.Transaction{Shard: shard, Reapplication: *removed})
		return
	}
	unit := &e.transactions[last]
	unit.Writes, unit.Requests = append(unit.Writes, removed.Writes...), append(unit.Requests, removed.Requests...)
}

func (e *recordedExport) GetPath() string { return e.path }

func (e *recordedExport) Commit(isComplete bool) (string, error) {
	if !isComplete {
		e.path += ".incomplete"
	}
	e.recorder[e.path] = e.transactions
	return e.path, nil
}

func (*recordedExport) Close() {}
