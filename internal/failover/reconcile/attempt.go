package reconcile

import (
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// shardTask exports one shard from the store with its best log. If that store is damaged, it continues with
// the next best.
type shardTask struct {
	// template is copied for each attempt.
	template shardExport
	// logs are ranked, the best first.
	logs []failover.ReplicaLog
	// emittedVersions holds the highest exported version of each key, until the task is done.
	emittedVersions map[string]base.Version
	writeCount      int
	isCompacted     bool
	isDone          bool
	// hasCommittedWrite is set if a store knew that an exported write had committed.
	hasCommittedWrite bool
	// failure is set while writes of the best log may be missing.
	failure error
}

// runTasks opens each store once for each rank at which an unfinished task needs it.
func runTasks(tasks []*shardTask, sources []offline.Source, sourceIndexes map[base.StoreID]int) error {
	for rank := range sources {
		tasksBySource := make([][]*shardTask, len(sources))
		for _, task := range tasks {
			if !task.isDone && rank < len(task.logs) && !task.template.isRetained(task.logs[rank].GetLastID()) {
				index := sourceIndexes[task.logs[rank].ID.GetStore()]
				tasksBySource[index] = append(tasksBySource[index], task)
			}
		}
		for index, dueTasks := range tasksBySource {
			if len(dueTasks) == 0 {
				continue
			}
			err := offline.VisitStore(sources[index], func(store *offline.Store) (err error) {
				for i := 0; i < len(dueTasks) && err == nil; i++ {
					err = dueTasks[i].runAttempt(store, sources[index].Name, rank)
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("store %s: %w", sources[index].Name, err)
			}
		}
	}
	return nil
}

// runAttempt emits the writes that earlier attempts have not. It returns only an error of the output.
func (t *shardTask) runAttempt(store *offline.Store, storeName string, rank int) (outputError error) {
	earlierVersions := maps.Clone(t.emittedVersions)
	export := t.template
	export.emit = func(write *Write) error {
		if write.Version > earlierVersions[string(write.Key)] {
			t.emittedVersions[string(write.Key)] = write.Version
			t.writeCount++
			t.hasCommittedWrite = t.hasCommittedWrite || write.Committed
			outputError = t.template.emit(write)
		}
		return outputError
	}
	err := export.run(store)
	t.isCompacted = t.isCompacted || export.isCompacted
	if err != nil {
		t.failure = fmt.Errorf("shard=%d is exported only in part: store %s: %w", export.shard, storeName, err)
		return outputError
	}
	t.isDone, t.emittedVersions = true, nil
	if t.logs[rank].GetLastID() == t.logs[0].GetLastID() {
		t.failure = nil
	}
	return nil
}

func (s *Summary) addTask(task *shardTask) {
	s.WriteCount += task.writeCount
	if task.writeCount > 0 {
		s.ShardCount++
	}
	if task.isCompacted {
		s.CompactedShards = append(s.CompactedShards, task.template.shard)
	}
	if task.failure != nil {
		s.Unreadable = append(s.Unreadable, task.failure)
		s.ExportedStores = slices.DeleteFunc(s.ExportedStores, func(store base.StoreID) bool {
			return slices.ContainsFunc(task.logs, func(log failover.ReplicaLog) bool { return log.ID.GetStore() == store })
		})
	}
}
