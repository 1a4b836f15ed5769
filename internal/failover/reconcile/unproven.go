package reconcile

import (
	"errors"
	"math"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// truncateLogs implements shardrecovery.StoppedStore.TruncateLogs.
func truncateLogs(source offline.Source, lastIndexes map[base.ShardID]base.LogIndex) (shardrecovery.StoppedStore, []*twinkvv1.UnprovenWrite, error) {
	var omitted []*twinkvv1.UnprovenWrite
	err := offline.VisitStore(source, func(store *offline.Store) error {
		for _, shard := range store.ListShards() {
			lastIndex, isLimited := lastIndexes[shard]
			if !isLimited {
				continue
			}
			group, err := store.LoadGroup(shard)
			if group == nil {
				return errors.Join(errChosenLogMissing, err)
			}
			omitted = append(omitted, listUnprovenWrites(shard, group.GetEntries(lastIndex+1, group.GetLastID().Index, math.MaxInt))...)
		}
		return nil
	})
	if err != nil {
		return shardrecovery.StoppedStore{}, nil, err
	}
	source.LastIndexes = lastIndexes
	truncated, err := ReadStoppedStore(source)
	if len(truncated.Logs) > 0 {
		err = nil // The first reading has reported the damage of other shards.
	}
	return truncated, omitted, err
}

// listUnprovenWrites returns the transactions of clients among entries.
func listUnprovenWrites(shard base.ShardID, entries []raft.Entry) (writes []*twinkvv1.UnprovenWrite) {
	for _, entry := range entries {
		var decoded command.Command
		if entry.Kind == raft.EntryNormal && command.DecodeCommand(entry.Data, &decoded) == nil && len(decoded.Writes) > 0 {
			version := base.ComputeVersion(entry.Term, entry.Index)
			writes = append(writes, &twinkvv1.UnprovenWrite{Shard: uint32(shard), Version: uint64(version), Transaction: encodeTransaction(&decoded)})
		}
	}
	return writes
}

func encodeTransaction(decoded *command.Command) *twinkvv1.Transaction {
	transaction := &twinkvv1.Transaction{RequestId: decoded.RequestID}
	for _, condition := range decoded.Conditions {
		transaction.Conditions = append(transaction.Conditions, &twinkvv1.Condition{Key: condition.Key, Version: uint64(condition.Version)})
	}
	for _, write := range decoded.Writes {
		encoded := &twinkvv1.Write{Key: write.Key, Value: write.Value, Delete: write.Delete}
		if write.Add != nil {
			encoded.Add, encoded.Min, encoded.Max = &write.Add.Amount, &write.Add.Min, &write.Add.Max
		}
		if write.Expiry.IsSet() {
			encoded.Ttl = write.Expiry.GetTTL().String()
		}
		transaction.Writes = append(transaction.Writes, encoded)
	}
	return transaction
}
