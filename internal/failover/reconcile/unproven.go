package reconcile

import (
	"errors"
	"math"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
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
			table, _ := store.State.LoadTransactions(shard) // The first reading has reported the damage.
			entries := group.GetEntries(group.GetFirstIndex(), group.GetLastID().Index, math.MaxInt)
			omitted = append(omitted, listUnprovenWrites(shard, table, entries, lastIndex)...)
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

// unprovenLister collects the result of listUnprovenWrites.
type unprovenLister struct {
	shard base.ShardID
	// table is nil if it is unreadable.
	table *transaction.Table
	// provenVersion is below that of every unproven entry, and at least that of every other.
	provenVersion base.Version
	// intents has those of the prepares in the log, and isListed the attempts in writes.
	intents  map[transaction.AttemptID]*transaction.Intent
	isListed map[transaction.AttemptID]bool
	writes   []*twinkvv1.UnprovenWrite
}

// listUnprovenWrites returns what the entries after lastIndex may have written for a client or an operator. table is that of
// the applied state, or nil. A result has no writes if its entry does not name them.
func listUnprovenWrites(shard base.ShardID, table *transaction.Table, entries []raft.Entry, lastIndex base.LogIndex) []*twinkvv1.UnprovenWrite {
	l := unprovenLister{shard: shard, table: table, intents: map[transaction.AttemptID]*transaction.Intent{}, isListed: map[transaction.AttemptID]bool{}}
	for _, entry := range entries {
		isUnproven := entry.Index > lastIndex
		if entry.Index == lastIndex+1 {
			l.provenVersion = base.ComputeVersion(entry.Term, entry.Index) - 1
		}
		if entry.Kind != raft.EntryNormal || !isUnproven && !command.HasSteps(entry.Data) {
			continue
		}
		var decoded command.Command
		version, err := base.ComputeVersion(entry.Term, entry.Index), command.DecodeCommand(entry.Data, &decoded)
		if err == nil && len(decoded.Steps) > 0 {
			err = l.addSteps(decoded.Steps, version, isUnproven)
		} else if err == nil {
			l.addCommand(&decoded, version)
		}
		if err != nil && isUnproven {
			l.addWrite(&command.Command{}, version)
		}
	}
	return l.writes
}

func (l *unprovenLister) addWrite(decoded *command.Command, version base.Version) {
	l.writes = append(l.writes, &twinkvv1.UnprovenWrite{Shard: uint32(l.shard), Version: uint64(version), Transaction: encodeTransaction(decoded)})
}

func (l *unprovenLister) addCommand(decoded *command.Command, version base.Version) {
	isRepeatedByLeader := decoded.IsExpiration || decoded.RemovalStep != nil || decoded.Job != nil && decoded.Job.Operation == command.JobStep
	if footprint := decoded.ComputeFootprint(); isRepeatedByLeader || len(footprint.WrittenKeys) == 0 && !footprint.IsUnbounded {
		return
	}
	if exported := decoded.Reapplication; exported != nil {
		for _, write := range exported.Writes {
			if !write.IsCondition {
				decoded.Writes = append(decoded.Writes, write.Write)
			}
		}
		if len(exported.Requests) == 1 {
			decoded.RequestID = exported.Requests[0].RequestID
		}
	}
	l.addWrite(decoded, version)
}

// addSteps lists a part for its prepare or its commit. Without the commit, the protocol may commit or abort the retained intent.
func (l *unprovenLister) addSteps(data []byte, version base.Version, isUnproven bool) error {
	steps, err := transaction.DecodeSteps(data, nil)
	if err != nil {
		return err
	}
	for _, step := range steps {
		intent := l.intents[step.Attempt]
		if step.Kind == transaction.StepPrepare && intent == nil {
			if intent, err = transaction.NewIntent(step.Attempt, &step.Prepare); err != nil {
				return err
			}
			intent.Version, l.intents[step.Attempt] = version, intent
		} else if intent == nil && l.table != nil {
			intent = l.table.FindIntent(step.Attempt)
		}
		switch footprint := step.ComputeFootprint(intent); {
		case !isUnproven || l.isListed[step.Attempt]:
		case len(footprint.WrittenKeys)+len(footprint.ReadKeys) > 0:
			l.isListed[step.Attempt] = true
			l.addWrite(&command.Command{RequestID: intent.RequestID, Conditions: intent.Conditions, Writes: intent.Writes}, intent.Version)
			l.writes[len(l.writes)-1].Undecided = intent.Version <= l.provenVersion
		case intent == nil && l.table == nil && step.Outcome == transaction.OutcomeCommit:
			l.addWrite(&command.Command{}, version)
			l.writes[len(l.writes)-1].Undecided = true
		}
	}
	return nil
}

func encodeTransaction(decoded *command.Command) *twinkvv1.Transaction {
	encodedCommand := &twinkvv1.Transaction{RequestId: decoded.RequestID}
	for _, condition := range decoded.Conditions {
		encodedCommand.Conditions = append(encodedCommand.Conditions, &twinkvv1.Condition{Key: condition.Key, Version: uint64(condition.Version)})
	}
	for _, write := range decoded.Writes {
		encoded := &twinkvv1.Write{Key: write.Key, Value: write.Value, Delete: write.Delete}
		if write.Add != nil {
			encoded.Add, encoded.Min, encoded.Max = &write.Add.Amount, &write.Add.Min, &write.Add.Max
		}
		if write.Expiry.IsSet() {
			encoded.Ttl = write.Expiry.GetTTL().String()
		}
		encodedCommand.Writes = append(encodedCommand.Writes, encoded)
	}
	return encodedCommand
}
