package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// errChosenLogMissing makes sendShards report a shard as corrupt, because a retry cannot import it either.
var errChosenLogMissing = errors.New("the store does not have the log that was chosen for the import")

// ReadStoppedStore reads the logs of source for an import. It holds no file open.
func ReadStoppedStore(source offline.Source) (shardrecovery.StoppedStore, error) {
	var stopped shardrecovery.StoppedStore
	stopped.SendShards = func(shards []base.ShardID, send shardrecovery.ChunkSender) ([]uint32, error) {
		return sendShards(source, &stopped, shards, send)
	}
	stopped.TruncateLogs = func(lastIndexes map[base.ShardID]base.LogIndex) (shardrecovery.StoppedStore, []*twinkvv1.UnprovenWrite, error) {
		return truncateLogs(source, lastIndexes)
	}
	stopped.Open = func() (shardrecovery.OpenStore, error) {
		store, err := offline.OpenStore(source)
		return reopenedStore{store, stopped.Logs}, err
	}
	err := offline.VisitStore(source, func(store *offline.Store) (err error) {
		stopped.ClusterID, stopped.Generation, stopped.ID = store.Identity.ClusterID, store.Identity.Generation, store.Identity.Store
		stopped.IsDamaged, stopped.IsRolledBack = store.LogDamage != nil, source.IsRolledBack
		stopped.History, stopped.LastSequence, stopped.Witnesses = store.Identity.History, store.GetLastSequence(), store.Witnesses
		stopped.ClusterVersion = store.ClusterVersion
		stopped.Logs, stopped.VoterLogs, err = listLogs(store)
		return errors.Join(store.StateDamage, err)
	})
	if err != nil {
		err = fmt.Errorf("store %s: %w", source.Name, err)
	}
	return stopped, err
}

// reopenedStore fails to load a replica whose log has changed since ReadStoppedStore read chosenLogs. No lock is held in between.
type reopenedStore struct {
	*offline.Store
	// chosenLogs are in shard order.
	chosenLogs []lineage.ReplicaLog
}

func (s reopenedStore) loadChosenGroup(shard base.ShardID) (*raft.Group, error) {
	index, isChosen := slices.BinarySearchFunc(s.chosenLogs, shard, func(log lineage.ReplicaLog, shard base.ShardID) int {
		return cmp.Compare(log.Shard, shard)
	})
	group, err := s.LoadGroup(shard)
	if group == nil || group.IsLogOnly() || !isChosen {
		return nil, cmp.Or(err, s.StateDamage, errChosenLogMissing)
	}
	log, _ := lineage.DescribeLog(shard, group)
	return group, checkChosenLog(&log, &s.chosenLogs[index])
}

// LoadReplica implements shardrecovery.OpenStore.
func (s reopenedStore) LoadReplica(shard base.ShardID) (kv.StoppedReplica, error) {
	if _, err := s.loadChosenGroup(shard); err != nil {
		return kv.StoppedReplica{}, fmt.Errorf("a store has changed during the import; repeat the command: %w", err)
	}
	return s.Store.LoadReplica(shard)
}

// checkChosenLog fails if log has another replica or last entry than chosen.
func checkChosenLog(log, chosen *lineage.ReplicaLog) error {
	if chosen.ID != log.ID || chosen.GetLastID() != log.GetLastID() {
		return fmt.Errorf("%w: replica=%s has last entry=%v, expected replica=%s and last entry=%v",
			errChosenLogMissing, log.ID, log.GetLastID(), chosen.ID, chosen.GetLastID())
	}
	return nil
}

// listLogs returns the readable logs of the replicas in store with data and without, and the errors of the others.
func listLogs(store *offline.Store) (logs, voterLogs []lineage.ReplicaLog, failure error) {
	for _, shard := range store.ListShards() {
		group, err := store.LoadGroup(shard)
		failure = errors.Join(failure, err)
		if group != nil && !group.IsLogOnly() {
			log, _ := lineage.DescribeLog(shard, group)
			log.ReadReappliedPositions(func(generation base.Generation) (base.Version, error) {
				return store.State.ReadReappliedPosition(shard, generation, offline.ListUnappliedEntries(group))
			})
			logs = append(logs, log)
		} else if group != nil && store.StateDamage == nil { // Otherwise the group lacks its configuration.
			if log, hasState := lineage.DescribeLog(shard, group); hasState {
				voterLogs = append(voterLogs, log)
			}
		}
	}
	return logs, voterLogs, failure
}

// sendShards implements shardrecovery.StoppedStore.SendShards. chosen is the earlier result of reading source.
// Damage since then makes all of shards corrupt, because their logs may be shorter than the chosen ones.
func sendShards(source offline.Source, chosen *shardrecovery.StoppedStore, shards []base.ShardID, send shardrecovery.ChunkSender) (corruptShards []uint32, err error) {
	if len(shards) == 0 {
		return nil, nil
	}
	isOpened := false
	err = offline.VisitStore(source, func(store *offline.Store) (failure error) {
		if store.StateDamage != nil || store.LogDamage != nil && !chosen.IsDamaged {
			return fmt.Errorf("store %s: %w", source.Name, errors.Join(store.StateDamage, store.LogDamage))
		}
		isOpened = true
		for _, shard := range shards {
			err := sendShard(reopenedStore{store, chosen.Logs}, shard, send)
			if err == nil {
				continue
			}
			failure = errors.Join(failure, fmt.Errorf("store %s: shard=%d: %w", source.Name, shard, err))
			if !errors.Is(err, kv.ErrCorrupt) && !errors.Is(err, errChosenLogMissing) { // Damage in one shard leaves the others readable.
				corruptShards = nil
				break
			}
			corruptShards = append(corruptShards, uint32(shard))
		}
		return failure
	})
	if !isOpened && isCorruption(err) {
		corruptShards = controlpb.ConvertIDs[uint32](shards)
	}
	return corruptShards, err
}

func isCorruption(err error) bool {
	return errors.Is(err, kv.ErrCorrupt) || errors.Is(err, wal.ErrCorrupt)
}

func sendShard(store reopenedStore, shard base.ShardID, send shardrecovery.ChunkSender) error {
	group, err := store.loadChosenGroup(shard)
	if err != nil {
		return err
	}
	log, _ := lineage.DescribeLog(shard, group)
	if err := offline.ApplyWholeLog(store.State, shard, group); err != nil {
		return err
	}
	image, err := store.State.OpenImage(shard)
	if err != nil {
		return err
	}
	defer image.Close()
	for cursor := []byte(nil); ; {
		chunk := &failoverpb.ImportChunk{Log: lineage.EncodeLogs(log), First: cursor == nil}
		chunk.Data, cursor, chunk.Last, err = image.ReadChunk(cursor, shardrecovery.ImportChunkSize)
		if err != nil {
			return err
		}
		if err := send(shard, chunk); err != nil || chunk.Last {
			return err
		}
	}
}
