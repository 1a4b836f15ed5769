package shardrecovery

import (
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// Without a majority of a shard's voters, an entry above the known commit index is unproven: it may have been acknowledged,
// or a later leader may have overwritten it and rejected its retry. A recovery keeps such an entry, unless only the store of a
// removed node has it: leaders do not wait for that store before they call a rejection final (journal/design/token.md).

// explainRejections returns the sentences, each after a space, on the rejections that the recovery of report can reverse.
func explainRejections(report *twinkvv1.ShardRecoveryReport) (text string) {
	unprovenCount := 0
	for _, shard := range report.Shards {
		if shard.Complete { // It has every committed rejection too.
			continue
		}
		if !shard.Unavailable {
			text = verdict.LateCallWarning
		}
		if shard.GetLastRetainedVersion() > shard.GetLastCommittedVersion() {
			unprovenCount++
		}
	}
	if unprovenCount > 0 {
		text += fmt.Sprintf(" %d shards keep writes above their last_committed_version, which no given disk knows to have committed. "+
			"Check those: their callers may have been told not-applied.", unprovenCount)
	}
	undecidedCount := 0
	for _, write := range report.Unproven {
		if write.Undecided {
			undecidedCount++
		}
	}
	if undecidedCount > 0 {
		text += fmt.Sprintf(" %d parts of multi-tag transactions are imported without their outcome, and the cluster will commit or abort them. "+
			"The JSON report marks them as undecided; read their keys before you repeat any.", undecidedCount)
	}
	if count := len(report.Unproven) - undecidedCount; count > 0 {
		text += fmt.Sprintf(" %d unproven transactions on the disks of removed nodes are not imported. "+
			"Each may have been acknowledged or rejected; the JSON report lists them.", count)
	}
	return text
}

// omitUnprovenWrites returns the stores of an import, without the unproven entries of the removed nodes' logs that plan has chosen
// from a minority. It returns nil if there are none. Another log may be the best one afterwards.
func omitUnprovenWrites(view *failover.ClusterView, stores []StoppedStore, plan *importPlan) (truncated []StoppedStore, omitted []*twinkvv1.UnprovenWrite, _ error) {
	for index, shards := range plan.shardsByStore {
		lastIndexes := map[base.ShardID]base.LogIndex{}
		for _, shard := range shards {
			if copies := plan.copies[shard]; copies.isMinority && view.IsRemoved(copies.best.ID.GetNode()) {
				if lastIndex := copies.best.FindProvenEnd(); lastIndex < copies.best.GetLastID().Index {
					lastIndexes[shard] = lastIndex
				}
			}
		}
		if len(lastIndexes) == 0 {
			continue
		}
		store, writes, err := stores[index].TruncateLogs(lastIndexes)
		if err != nil {
			return nil, nil, fmt.Errorf("read the unproven writes of store=%s; nothing is imported: %w", stores[index].ID, err)
		}
		if truncated == nil {
			truncated = slices.Clone(stores)
		}
		truncated[index], omitted = store, append(omitted, writes...)
	}
	return truncated, omitted, nil
}

// planProvenImport repeats planImport until omitUnprovenWrites changes no store. It updates options.Stores.
func planProvenImport(view *failover.ClusterView, options *ImportOptions, planImport func() (*importPlan, error)) (*importPlan, error) {
	var unproven []*twinkvv1.UnprovenWrite
	for {
		plan, err := planImport()
		if err != nil {
			return nil, err
		}
		truncated, omitted, err := omitUnprovenWrites(view, options.Stores, plan)
		if truncated == nil {
			plan.report.Unproven = unproven
			return plan, err
		}
		options.Stores, unproven = truncated, append(unproven, omitted...)
	}
}
