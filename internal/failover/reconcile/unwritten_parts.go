package reconcile

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// A transaction is acknowledged once all its parts are prepared, so the intents at the end of the logs belong to the export too.
// Only the records of the other shards tell which of them would have committed.

// finalRecords has the transaction.Table at the end of the best log of a shard.
type finalRecords struct {
	// table is nil if no store supplies one.
	table *transaction.Table
	// isBehind is set if the best log may have later steps.
	isBehind bool
	// lastCommandTime, unless it is zero, stands for the times of the intents, which store none.
	lastCommandTime time.Time
}

// captureRecords follows a step that has brought the keys of the replica to the cursor.
func (r openReplica) captureRecords() {
	table, err := r.state.LoadTransactions(r.shard)
	if err != nil {
		return
	}
	if r.records = (finalRecords{table: table}); table == nil || table.CountIntents() == 0 {
		return
	}
	if image, err := r.state.OpenView(r.shard); err == nil {
		defer image.Close()
		r.records.lastCommandTime = convertEntryTime(image.GetLastCommandTime())
	}
}

// hasCompleteRecords reports whether a record that t.records lack was not in the old site.
func (t *shardTask) hasCompleteRecords() bool {
	return t.records.table != nil && !t.records.isBehind && t.isCovered && t.partial == nil && !t.isBehindPromotedLog()
}

// isBehindPromotedLog reports whether the promoted site has committed entries that no store has, as it can during a switchover.
func (t *shardTask) isBehindPromotedLog() bool {
	return t.logs[0].GetLastID().IsBehind(t.retained.Committed.EntryID)
}

// exportUnwrittenParts takes the finished task of every shard.
func exportUnwrittenParts(tasks []*shardTask, sources []offline.Source) error {
	usesTransactions := func(task *shardTask) bool {
		return slices.ContainsFunc(task.logs, func(log *storedLog) bool { return log.usesTransactions })
	}
	if !slices.ContainsFunc(tasks, usesTransactions) {
		return nil
	}
	if err := loadRemainingRecords(tasks, sources); err != nil {
		return err
	}
	for _, task := range tasks {
		if task.records.table == nil {
			continue
		}
		for _, intent := range task.records.table.ListIntents() {
			if int(intent.Attempt.Home) >= len(tasks) || !mayNeedExport(tasks, task.shard, intent) {
				continue
			}
			template := Write{IsUnproven: task.shard == intent.Attempt.Home && !task.hasCompleteRecords()} // A later entry may have aborted it.
			if err := task.emitIntent(intent, task.logs[0].GetLastID(), template); err != nil {
				return err
			}
			task.period.addTime(task.records.lastCommandTime)
		}
	}
	return nil
}

// mayNeedExport reports whether the intent of shard may have committed, and the promotion may have dropped one of its parts.
func mayNeedExport(tasks []*shardTask, shard base.ShardID, intent *transaction.Intent) bool {
	home := tasks[intent.Attempt.Home]
	mayBeDropped := tasks[shard].mayHaveDroppedEntries || home.mayHaveDroppedEntries
	if home.records.table == nil {
		return mayBeDropped
	}
	if decision := home.records.table.FindDecision(intent.Attempt); decision != nil {
		return mayBeDropped && decision.Votes.FindVersion(shard) == intent.Version
	}
	undecided := home.records.table.FindIntent(intent.Attempt)
	if undecided == nil {
		return mayBeDropped && !home.hasCompleteRecords()
	}
	for _, participant := range undecided.Participants {
		other := tasks[participant]
		if home.hasCompleteRecords() && other.hasCompleteRecords() && other.records.table.FindIntent(intent.Attempt) == nil {
			return false
		}
		mayBeDropped = mayBeDropped || other.mayHaveDroppedEntries
	}
	return mayBeDropped
}

// loadRemainingRecords serves the tasks that have applied no entry.
func loadRemainingRecords(tasks []*shardTask, sources []offline.Source) error {
	chosenLogs := make([]map[*shardTask]*storedLog, len(sources))
	for _, task := range tasks {
		if task.records.table != nil || len(task.logs) == 0 {
			continue
		}
		findSharedEntries(task.logs)
		if index := slices.IndexFunc(task.logs, (*storedLog).hasData); index >= 0 {
			log := task.logs[index]
			if chosenLogs[log.sourceIndex] == nil {
				chosenLogs[log.sourceIndex] = map[*shardTask]*storedLog{}
			}
			chosenLogs[log.sourceIndex][task] = log
		}
	}
	for index, logs := range chosenLogs {
		if logs == nil {
			continue
		}
		err := offline.VisitStore(sources[index], func(store *offline.Store) error {
			for _, task := range tasks {
				if log := logs[task]; log != nil {
					task.loadRecords(store, log)
				}
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("store %s: %w", sources[index].Name, err)
		}
	}
	return nil
}

// loadRecords leaves t.records unknown after damage.
func (t *shardTask) loadRecords(store *offline.Store, log *storedLog) {
	if !log.usesTransactions {
		t.records = finalRecords{table: &transaction.Table{}, isBehind: log.sharedIndex < t.logs[0].sharedIndex}
		return
	}
	group, _ := store.LoadGroup(t.shard)
	if group == nil {
		return
	}
	if batch := store.State.NewBatch(); log.appliedIndex < log.sharedIndex {
		if errors.Join(batch.Apply(t.shard, group.GetEntries(log.appliedIndex+1, log.sharedIndex, math.MaxInt), nil), batch.Commit()) != nil {
			return
		}
	}
	openReplica{t, log, group, store.State}.captureRecords()
	t.records.isBehind = log.sharedIndex < t.logs[0].sharedIndex
}
