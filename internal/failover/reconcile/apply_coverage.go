package reconcile

import (
	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// ApplyCoverage observes the transactions of an apply, to tell whether they include all that the last promotion removed.
type ApplyCoverage struct {
	// lastGeneration was started by the last promotion, and generation by that of the transactions.
	lastGeneration, generation base.Generation
	// removedVersions has the last removed transaction of each shard, and coveredShards those in which it was observed.
	removedVersions map[base.ShardID]base.Version
	coveredShards   map[base.ShardID]bool
}

// NewApplyCoverage takes the report of the last promotion.
func NewApplyCoverage(report *twinkvv1.PromotionReport) *ApplyCoverage {
	generation := base.Generation(report.Generation)
	c := &ApplyCoverage{generation, generation, map[base.ShardID]base.Version{}, map[base.ShardID]bool{}}
	for _, affected := range report.Shards {
		if affected.RemovedVersions != nil {
			c.removedVersions[base.ShardID(affected.Shard)] = base.Version(affected.RemovedVersions.Last)
		}
	}
	return c
}

// ObserveTransactions returns a sequence with the elements of transactions.
func (c *ApplyCoverage) ObserveTransactions(transactions TransactionSequence) TransactionSequence {
	return func(yield func(*Transaction, error) bool) {
		transactions(func(next *Transaction, err error) bool {
			if err == nil && next.Generation != 0 {
				c.generation = next.Generation + 1
			}
			if err == nil && !next.IsUnproven && c.removedVersions[next.Shard] == next.Version {
				c.coveredShards[next.Shard] = true
			}
			return yield(next, err)
		})
	}
}

// DescribeApply returns the record of a finished run with conflicts, without its checksums.
func (c *ApplyCoverage) DescribeApply(conflicts []Conflict) *twinkvv1.RecordApplyRequest {
	request := &twinkvv1.RecordApplyRequest{Generation: uint32(c.generation), ConflictCount: uint64(len(conflicts))}
	if c.generation != c.lastGeneration || len(c.coveredShards) < max(len(c.removedVersions), 1) {
		return request
	}
	request.RemovalConflictCount = new(uint64)
	for _, conflict := range conflicts {
		if conflict.Version <= c.removedVersions[conflict.Shard] {
			*request.RemovalConflictCount++
			request.ConflictCount--
		}
	}
	return request
}
