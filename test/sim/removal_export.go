package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

const (
	// undoStepSize makes nearly every undo take several steps.
	undoStepSize    = 512
	firstPartSuffix = "/first"
)

// removalRecorder holds the committed exports of consistent promotions, and their parts, by path.
type removalRecorder map[string][]reconcile.Transaction

// makePartOptions returns options that defer the export of each shard whose removed writes exceed pageSize.
func (c *Cluster) makePartOptions(recorder removalRecorder, pageSize int) failover.PromoteOptions {
	c.removalExports = recorder
	return failover.PromoteOptions{ExportParts: recorder, RemovalPageSize: pageSize, WaitForRetry: func(failureCount int) bool {
		c.RunFor(100 * time.Millisecond)
		return failureCount < 20
	}}
}

func (r removalRecorder) createExport(name string, _ *topology.Topology) (failover.RemovalExport, error) {
	return &recordedExport{recorder: r, path: name}, nil
}

// CreatePart implements failover.ExportParts.
func (r removalRecorder) CreatePart(plan *failoverpb.Plan, shard base.ShardID) (failover.RemovalExport, error) {
	return r.createExport(fmt.Sprint(plan.Report.Removal.ExportPath, "/", shard), nil)
}

// HasPart implements failover.ExportParts.
func (r removalRecorder) HasPart(plan *failoverpb.Plan, shard base.ShardID) (bool, error) {
	_, exists := r[fmt.Sprint(plan.Report.Removal.ExportPath, "/", shard)]
	return exists, nil
}

// JoinParts implements failover.ExportParts.
func (r removalRecorder) JoinParts(plan *failoverpb.Plan) error {
	path := plan.Report.Removal.ExportPath
	joined := r[path+firstPartSuffix]
	for _, shard := range plan.Report.Removal.LargeShards {
		part, exists := r[fmt.Sprint(path, "/", shard)]
		if !exists {
			return fmt.Errorf("I11: shard=%d serves without an export of its removed writes", shard)
		}
		joined = slices.Concat(joined, part)
	}
	r[path] = joined
	return nil
}

// recordedExport implements failover.RemovalExport.
type recordedExport struct {
	recorder     removalRecorder
	path         string
	transactions []reconcile.Transaction
}

func (e *recordedExport) WriteRemoval(shard base.ShardID, removed *command.Reapplication) error {
	last := len(e.transactions) - 1
	if last < 0 || e.transactions[last].Shard != shard || e.transactions[last].Version != removed.Version {
		e.transactions = append(e.transactions, reconcile.Transaction{Shard: shard, Reapplication: *removed})
		return nil
	}
	unit := &e.transactions[last]
	unit.Writes, unit.Requests = append(unit.Writes, removed.Writes...), append(unit.Requests, removed.Requests...)
	return nil
}

func (e *recordedExport) DiscardShard(shard base.ShardID) error {
	e.transactions = slices.DeleteFunc(e.transactions, func(unit reconcile.Transaction) bool { return unit.Shard == shard })
	return nil
}

func (e *recordedExport) Commit(isComplete bool) (string, error) {
	if isComplete {
		e.recorder[e.path] = e.transactions
	} else {
		e.recorder[e.path+firstPartSuffix] = e.transactions
	}
	return e.path, nil
}

func (*recordedExport) Close() {}
