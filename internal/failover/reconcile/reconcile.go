package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// Write is one dropped write or condition or, without a key, one request ID. Its slices are valid only during the call that it is
// passed to.
type Write struct {
	// ExportedWrite has Add, which then equals Delta, only in a part of a multi-tag transaction, or if IsUnproven is set and the sum is unknown.
	command.ExportedWrite
	Shard base.ShardID
	// Transaction is, with Rules.Part, the same for consecutive writes that must be put back together, and at least their Version.
	Transaction base.Version
	// After and Rules are those of the command.Reapplication, without Generation and IsRefused.
	After base.Version
	Rules command.ReapplicationRules
	// IsUnproven is set if the stores do not show that the transaction is whole, that it took effect, and that the
	// export has all transactions before it. Such a write is never put back.
	IsUnproven bool
	// FollowsRestore is set if the promotion has dropped a restore before the write. The promoted shard then issues
	// lower versions than Version, so the write is never put back.
	FollowsRestore bool
	// LacksConditions is set if the transaction may have had conditions that the export does not list.
	LacksConditions bool
	// ResumedAt is failover.Resumption.End.
	ResumedAt base.Version
	RequestID []byte
	// Fingerprint is that of the command with RequestID, and Counters are those of its result.
	Fingerprint uint64
	Counters    command.Counters
	// PastEpochs is that field of the command.RequestRecord.
	PastEpochs command.PastEpochs
	// Discard belongs to Rules.IsDroppedDiscard.
	Discard command.Resolution
	// Time is the old leader's clock, in whole seconds. It is zero with IsMerged.
	Time time.Time
	// Committed is set if a store knew that the write had committed. Otherwise it may or may not have.
	Committed bool
}

// Summary describes an export.
type Summary struct {
	// StoreCount counts the stores that were read, and IgnoredCount those of another cluster or generation.
	StoreCount, IgnoredCount int
	// Unreadable has one error for each store that could not be read completely, and a *PartialShardError for each
	// shard whose writes are missing or unproven.
	Unreadable             []error
	WriteCount, ShardCount int
	// period covers the written keys.
	period writePeriod
	// UncoveredShards are those in the report for which a majority of the voters is in no store.
	UncoveredShards []base.ShardID
	// PartlyReadShards are the other ones in the report with a replica in no store. A forced recovery of which the promoted
	// site never heard may have continued from that replica alone.
	PartlyReadShards []base.ShardID
	// UnavailableShards have not resumed since the promotion. All their writes are exported as unproven.
	UnavailableShards []base.ShardID
	// DamagedShards have retained writes that may be unreadable. The export omits those.
	DamagedShards []base.ShardID
	// MergedShards no longer had all dropped entries. For that part, the export has one transaction with the last
	// write of each key.
	MergedShards []base.ShardID
	// Divergences have one element for each shard that retained commands which the old site is not known to have kept.
	Divergences []Divergence
	// SupersededShards have entries in some store that an earlier forced recovery dropped. The export omits those.
	SupersededShards []base.ShardID
	// ExportedStores hold no such entry, and no replica of a shard that is unavailable, is damaged or has a *PartialShardError.
	ExportedStores []base.StoreID
	// fingerprints has those of the stores that were read.
	fingerprints map[base.StoreID]offline.Fingerprint
	// IsDiscarded is set by a caller whose output stores nothing.
	IsDiscarded bool
	// HighestStateID is the highest in any store that was read.
	HighestStateID base.StateID
	// UnreportedShardCount counts the shards that the report does not list, although they lost a committed write.
	UnreportedShardCount int
}

// Divergence is a range of versions in the promoted log. The old site may have rejected the retry of such a command.
type Divergence struct {
	Shard       base.ShardID
	First, Last base.Version
}

// PartialShardError says that the export has the whole transactions of Shard only through Version.
type PartialShardError struct {
	Shard   base.ShardID
	Version base.Version
	Cause   error
}

func (e *PartialShardError) Error() string {
	return fmt.Sprintf("shard=%d is exported only in part, and its writes after version=%d are unproven or missing: %v",
		e.Shard, e.Version, e.Cause)
}

func (e *PartialShardError) Unwrap() error { return e.Cause }

// PromotedShards reads the shards of the promoted site. *reapplier.Reapplier implements it.
type PromotedShards interface {
	ReadPosition(base.ShardID) (base.Version, error)
	ListKeys(shard base.ShardID, after []byte) (command.Page, error)
}

// ExportWrites calls emit for each dropped write, in log order within a shard. It reads promoted only for a shard whose
// stores have neither the entries nor the history to tell which keys were deleted.
func ExportWrites(plan *failoverpb.Plan, sources []offline.Source, promoted PromotedShards, emit func(*Write) error) (*Summary, error) {
	choices, err := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount())
	if err != nil {
		return nil, err
	}
	firstVersions, err := failover.ListFirstVersions(plan)
	if err != nil {
		return nil, err
	}
	resumptions, err := failover.ListResumptions(plan)
	if err != nil {
		return nil, err
	}
	summary, affectedShards := &Summary{fingerprints: map[base.StoreID]offline.Fingerprint{}}, indexAffectedShards(plan)
	var allTasks, tasks []*shardTask
	logsByShard, unreadableEnds := readLogs(plan, choices, sources, summary)
	for shard, logs := range logsByShard {
		task := &shardTask{
			shard: base.ShardID(shard), generation: base.Generation(plan.Report.Generation - 1), promoted: promoted, emit: emit, logs: rankStoredLogs(logs),
			removedVersion: base.Version(affectedShards[shard].GetRemovedVersions().GetLast()), firstVersion: firstVersions[shard],
			listsRejections: plan.Report.Generation > 2 && affectedShards[shard] != nil,
			resumedAt:       resumptions[shard].End, historyHasConditions: version.DecodeStored(plan.Membership.GetTopology().GetClusterVersion()) >= version.V4,
		}
		if choices[shard] != nil {
			task.retained = choices[shard].Log
		}
		if snapshots := plan.GetRetainedSnapshots(); shard < len(snapshots.GetLast()) && snapshots.First[shard] <= snapshots.Last[shard] && task.resumedAt == 0 {
			task.completeEpoch = base.Epoch(snapshots.Last[shard])
		}
		inferBestConfig(task.logs, &task.retained)
		task.isCovered = coversEveryMajority(task.logs, &task.retained, plan.Stores)
		if !task.isCovered && affectedShards[shard] != nil {
			summary.UncoveredShards = append(summary.UncoveredShards, task.shard)
		} else if affectedShards[shard] != nil && hasUnreadReplica(task.logs, &task.retained, plan.Stores) {
			summary.PartlyReadShards = append(summary.PartlyReadShards, task.shard)
		}
		if affectedShards[shard].GetDamaged() {
			summary.DamagedShards = append(summary.DamagedShards, task.shard)
			summary.withholdReplicas(task)
		}
		if stores := task.dropSupersededLogs(); len(stores) > 0 {
			summary.SupersededShards = append(summary.SupersededShards, task.shard)
			summary.withholdStores(stores...)
		}
		hasStart := task.findStart()
		if allTasks, task.mayHaveDroppedEntries = append(allTasks, task), hasStart || affectedShards[shard] != nil; hasStart {
			tasks = append(tasks, task)
		} else if task.markUnreadableEnd(task.retained.GetLastID(), unreadableEnds[task.shard]); task.partial != nil {
			tasks = append(tasks, task) // It has no step.
		}
	}
	if err := runTasks(tasks, sources); err != nil {
		return nil, err
	}
	for _, task := range tasks {
		task.markUnreadableEnd(task.cursor.EntryID, unreadableEnds[task.shard])
	}
	if err := exportUnwrittenParts(allTasks, sources); err != nil {
		return nil, err
	}
	for _, task := range allTasks {
		if task.cursor.Index != 0 || task.partial != nil || task.writeCount > 0 {
			summary.addTask(task, affectedShards[task.shard] != nil)
		}
	}
	return summary, nil
}

func (s *Summary) addTask(task *shardTask, isReported bool) {
	s.WriteCount += task.writeCount
	s.period.addPeriod(task.period)
	if task.writeCount > 0 {
		s.ShardCount++
	}
	if task.hasCommittedWrite && !isReported {
		s.UnreportedShardCount++
	}
	if task.isUnavailable() {
		s.UnavailableShards = append(s.UnavailableShards, task.shard)
	} else if task.mergedIndex != 0 {
		s.MergedShards = append(s.MergedShards, task.shard)
	}
	if first, last := task.getDivergedVersions(); last != 0 {
		s.Divergences = append(s.Divergences, Divergence{task.shard, first, last})
	}
	if task.partial != nil {
		s.Unreadable = append(s.Unreadable, task.partial)
	}
	if task.partial != nil || task.isUnavailable() {
		s.withholdReplicas(task)
	}
}

func (s *Summary) withholdReplicas(task *shardTask) {
	for _, log := range task.logs {
		s.withholdStores(log.ID.GetStore())
	}
}

func (s *Summary) withholdStores(stores ...base.StoreID) {
	s.ExportedStores = slices.DeleteFunc(s.ExportedStores, func(store base.StoreID) bool { return slices.Contains(stores, store) })
}

// readLogs returns, for each shard, its logs in the stores that the promotion left behind. unreadableEnds has the
// last entries of the replicas that have no usable log, because their applied state does not open.
func readLogs(
	plan *failoverpb.Plan, choices []*lineage.Choice, sources []offline.Source, summary *Summary,
) (logsByShard [][]*storedLog, unreadableEnds map[base.ShardID][]raft.EntryID) {
	logsByShard, unreadableEnds = make([][]*storedLog, plan.GetShardCount()), map[base.ShardID][]raft.EntryID{}
	sourceIndexes := map[base.StoreID]int{}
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
			failure, fingerprint := errors.Join(store.LogDamage, store.StateDamage), offline.MakeFingerprint(identity.Store)
			for _, shard := range store.ListShards() {
				log, err := describeStoredLog(store, index, shard, choices[shard])
				if failure = errors.Join(failure, err); log != nil {
					logsByShard[shard] = append(logsByShard[shard], log)
					fingerprint.AddLog(shard, log.GetLastID())
				} else if store.StateDamage != nil {
					unreadableEnds[shard] = append(unreadableEnds[shard], store.ComputeLogEndBound(shard))
				}
			}
			if failure == nil {
				summary.fingerprints[identity.Store] = fingerprint
				summary.ExportedStores = append(summary.ExportedStores, identity.Store)
			}
			return failure
		})
		if err != nil {
			summary.Unreadable = append(summary.Unreadable, fmt.Errorf("store %s: %w", source.Name, err))
		}
	}
	return logsByShard, unreadableEnds
}
