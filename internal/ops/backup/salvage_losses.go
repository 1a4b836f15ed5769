package backup

import (
	"maps"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// executionID is equal in all copies of a command.RequestRecord.
type executionID struct {
	requestID   string
	fingerprint uint64
	version     base.Version
}

func makeExecutionID(record *command.RequestRecord) executionID {
	return executionID{string(record.RequestID), record.Fingerprint, record.Result.Version}
}

// salvagedCopy is a record that shard stored in epoch, before a salvage.
type salvagedCopy struct {
	shard int
	epoch base.Epoch
}

// salvageLosses applies the salvages in a backup to all copies of a request ID. An earlier restore to another shard count
// has copied each record to several shards, but a salvage stores its command.Rewind in only one. A copy from another
// shard would acknowledge the write of a lost key once a restore imports it into that key's shard.
type salvageLosses struct {
	// mutex serializes addShard. All its calls precede those of the other methods.
	mutex   sync.Mutex
	rewinds map[int]command.Rewinds
	copies  map[executionID][]salvagedCopy
}

// addShard indexes those of the records of shard that a salvage covers.
func (s *salvageLosses) addShard(shard int, records []command.RequestRecord) {
	losses := slices.DeleteFunc(command.CollectRewinds(records), func(r *command.Rewind) bool { return len(r.Bounds) == 0 || r.IsKeyList() })
	if len(losses) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rewinds == nil {
		s.rewinds, s.copies = map[int]command.Rewinds{}, map[executionID][]salvagedCopy{}
	}
	s.rewinds[shard] = losses
	for _, record := range records {
		if record.Rewind == nil && slices.ContainsFunc(losses, func(r *command.Rewind) bool { return r.CoversEpoch(record.Epoch) }) {
			id := makeExecutionID(&record)
			s.copies[id] = append(s.copies[id], salvagedCopy{shard, record.Epoch})
		}
	}
}

// restrictScopes adds the losses of the other shards to the Scope of each of the records of shard. It returns the
// rewinds whose key lists it may have added.
func (s *salvageLosses) restrictScopes(shard int, records []command.RequestRecord) (applied command.Rewinds) {
	isApplied := map[int]bool{}
	for index := range records {
		record := &records[index]
		for _, other := range s.copies[makeExecutionID(record)] {
			if other.shard == shard {
				continue
			}
			losses := s.rewinds[other.shard]
			record.Scope = losses.ComputeScope(&command.RequestRecord{Result: record.Result, Scope: record.Scope, Epoch: other.epoch}, nil)
			isApplied[other.shard] = true
		}
	}
	for _, other := range slices.Sorted(maps.Keys(isApplied)) {
		applied = append(applied, s.rewinds[other]...)
	}
	return applied
}
