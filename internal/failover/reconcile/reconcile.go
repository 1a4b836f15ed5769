// Package reconcile lists the writes that a promotion dropped, from the stores of stopped nodes. It also reads
// whole shards from such stores for an import.
//
// For each shard it takes the best log among the stores, and exports the effective writes of the entries
// that the promoted log does not have. If the stores include both primary voters of a shard, the export has
// every acknowledged write that the shard lost. It may also have writes that were never acknowledged.
// No store is modified.
package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// Write is one dropped write. Its slices are valid only during the call that it is passed to.
type Write struct {
	command.ExportedWrite
	Shard base.ShardID
	// Transaction is the same for consecutive writes that must be put back together, and at least their Version.
	Transaction base.Version
	RequestID   []byte
	// Fingerprint is that of the command with RequestID.
	Fingerprint uint64
	// Counters are those of its result. They may be missing in Summary.CompactedShards.
	Counters command.Counters
	// Addition, unless it is nil, produced Value.
	Addition *command.Addition
	// Time is the old leader's clock, in whole seconds. It is zero for a write that only the applied state held.
	Time time.Time
	// Committed is set if a store knew that the write had committed. Otherwise it may or may not have.
	Committed bool
}

// Summary describes an export.
type Summary struct {
	// StoreCount counts the stores that were read, and IgnoredCount those of another cluster or generation.
	StoreCount, IgnoredCount int
	// Unreadable has one error for each store that could not be read completely, and for each shard that may
	// lack writes because of damage.
	Unreadable             []error
	WriteCount, ShardCount int
	// UncoveredShardCount counts the shards that the report lists and that no store holds.
	UncoveredShardCount int
	// CompactedShards no longer had all dropped entries. For that part, the export has only the latest
	// value of each key, and no deletes.
	CompactedShards []base.ShardID
	// ExportedStores hold no dropped write that the export lacks because of damage.
	ExportedStores []base.StoreID
	// HighestStateID is the highest in any store that was read.
	HighestStateID base.StateID
	// UnreportedShardCount counts the shards that the report does not list, although they lost a committed write.
	UnreportedShardCount int
}

// ExportWrites calls emit for each dropped write, in log order within a shard.
func ExportWrites(plan *failoverpb.Plan, sources []offline.Source, emit func(*Write) error) (*Summary, error) {
	choices, err := failover.DecodeChoices(plan.Choices, plan.GetShardCount())
	if err != nil {
		return nil, err
	}
	summary := &Summary{}
	logsByShard, sourceIndexes := readLogs(plan, sources, summary)
	isReported := make([]bool, len(logsByShard))
	for _, affected := range plan.Report.GetShards() {
		isReported[affected.Shard] = true
		if len(logsByShard[affected.Shard]) == 0 {
			summary.UncoveredShardCount++
		}
	}
	var tasks []*shardTask
	for shard, logs := range logsByShard {
		if len(logs) == 0 {
			continue
		}
		failover.RankLogs(logs)
		export := shardExport{shard: base.ShardID(shard), commit: logs[0].Committed.Index, emit: emit}
		if choices[shard] != nil {
			export.retained = choices[shard].Log
		}
		if !export.isRetained(logs[0].GetLastID()) {
			tasks = append(tasks, &shardTask{template: export, logs: logs, emittedVersions: map[string]base.Version{}})
		}
	}
	if err := runTasks(tasks, sources, sourceIndexes); err != nil {
		return nil, err
	}
	for _, task := range tasks {
		summary.addTask(task)
		if task.hasCommittedWrite && !isReported[task.template.shard] {
			summary.UnreportedShardCount++
		}
	}
	return summary, nil
}

// readLogs returns the logs of the stores that the promotion left behind, and the index of each one's source.
func readLogs(plan *failoverpb.Plan, sources []offline.Source, summary *Summary) ([][]failover.ReplicaLog, map[base.StoreID]int) {
	logsByShard, sourceIndexes := make([][]failover.ReplicaLog, plan.GetShardCount()), map[base.StoreID]int{}
	for index, source := range sources {
		err := offline.VisitStore(source, func(store *offline.Store) error {
			identity := &store.Identity
			if uint64(identity.ClusterID) != plan.Membership.ClusterId || uint32(identity.Generation)+1 != plan.Membership.Generation {
				summary.IgnoredCount++
				return nil
			}
			if slices.Contains(plan.Stores, uint32(identity.Store)) { // The promotion has compared its logs.
				summary.ExportedStores = append(summary.ExportedStores, identity.Store)
				return nil
			}
			if previous, exists := sourceIndexes[identity.Store]; exists {
				return fmt.Errorf("store=%s was already read from %s", identity.Store, sources[previous].Name)
			}
			sourceIndexes[identity.Store] = index
			summary.StoreCount++
			summary.HighestStateID = max(summary.HighestStateID, identity.StateID)
			logs, err := listLogs(store)
			for _, log := range logs {
				logsByShard[log.Shard] = append(logsByShard[log.Shard], log)
			}
			if err := errors.Join(store.LogDamage, err); err != nil {
				return err
			}
			summary.ExportedStores = append(summary.ExportedStores, identity.Store)
			return nil
		})
		if err != nil {
			summary.Unreadable = append(summary.Unreadable, fmt.Errorf("store %s: %w", source.Name, err))
		}
	}
	return logsByShard, sourceIndexes
}

// isRetained reports whether the promoted log has the entry id of a log from before the promotion.
func (e *shardExport) isRetained(id raft.EntryID) bool {
	return id.Index <= e.retained.Committed.Index || e.retained.HoldsEntry(id)
}
