package proof

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// epochSurvey is what the survivors know about the epochs of the chosen logs.
type epochSurvey struct {
	// chosen has the epochs of each shard's chosen replica, or nil if there is none. Their Complete and HasLeaseProof
	// include what the other replicas prove about that log.
	chosen []*failoverpb.ReplicaEpochs
	// equalPartners has the epochs of each Choice.Partner whose log equals the chosen one. Such a partner can supply the
	// export, and then repairs a chosen replica that fails at the undo command.
	equalPartners map[base.ShardID]*failoverpb.ReplicaEpochs
	// emptyLogs have only the ID of each replica that has never held an entry.
	emptyLogs map[uint32][]lineage.ReplicaLog
	// hasIntactCopy is set for each shard whose committed entries are all on a survivor without known damage.
	hasIntactCopy map[uint32]bool
	// nextEpochs has a lower bound of the epoch of each chosen replica's next entry.
	nextEpochs map[uint32]uint64
	// hasTransactions is set if any survivor has had a step of a transaction across shards.
	hasTransactions bool
	// floorEpoch is the highest floor of any survivor. Requests that required both sites have returned entries below it.
	floorEpoch base.Epoch
	// findSnapshot returns the newest snapshot up to maxEpoch, or the zero value.
	findSnapshot func(maxEpoch base.Epoch) (base.Snapshot, error)
}

// surveyEpochs asks for the lease proofs of the async state asyncID.
func surveyEpochs(
	c *failover.Coordinator, view *failover.ClusterView, survivors []failover.NodeResponse, logsByShard [][]lineage.ReplicaLog, asyncID base.StateID,
) (*epochSurvey, error) {
	runSurvey := func(step *failoverpb.Survey) ([]failover.NodeResponse, error) {
		return c.RunRead(view, survivors, &failoverpb.Request{Step: &failoverpb.Request_Survey{Survey: step}})
	}
	survey := &epochSurvey{
		chosen:        make([]*failoverpb.ReplicaEpochs, len(logsByShard)),
		equalPartners: map[base.ShardID]*failoverpb.ReplicaEpochs{},
		emptyLogs:     map[uint32][]lineage.ReplicaLog{},
		hasIntactCopy: map[uint32]bool{},

		nextEpochs: map[uint32]uint64{},
	}
	// The epoch of an abandoned round is no snapshot, so only a catalog can name one.
	survey.findSnapshot = func(maxEpoch base.Epoch) (newest base.Snapshot, err error) {
		if maxEpoch == 0 {
			return newest, nil
		}
		nodes, err := runSurvey(&failoverpb.Survey{MaxSnapshotEpoch: uint64(maxEpoch)})
		for _, node := range nodes {
			if found, parseError := base.ParseSnapshot(node.Survey.GetSnapshot()); parseError == nil && found.Epoch > newest.Epoch {
				newest = found
			}
		}
		return newest, err
	}
	nodes, err := runSurvey(&failoverpb.Survey{AsyncStateId: uint64(asyncID)})
	for _, node := range nodes {
		survey.floorEpoch = max(survey.floorEpoch, base.Epoch(node.Survey.GetFloorEpoch()))
		for _, empty := range node.Survey.GetEmptyReplicas() {
			survey.emptyLogs[empty.Shard] = append(survey.emptyLogs[empty.Shard], lineage.ReplicaLog{ID: base.ReplicaID(empty.Id)})
		}
		newest, _ := base.ParseSnapshot(node.Survey.GetSnapshot()) // It is zero without a snapshot.
		for _, epochs := range node.Survey.GetReplicas() {
			survey.hasTransactions = survey.hasTransactions || epochs.HasTransactions
			if int(epochs.Shard) < len(logsByShard) {
				survey.addReplica(epochs, node.GetStore(), logsByShard[epochs.Shard])
				survey.noteIntactCopy(epochs, node.GetStore(), logsByShard[epochs.Shard])
				if survey.chosen[epochs.Shard] == epochs {
					survey.nextEpochs[epochs.Shard] = max(uint64(newest.Epoch), epochs.LastCommand)
				}
			}
		}
	}
	return survey, err
}

// addReplica adds the epochs of the replica on store. logs are the ranked logs of its shard.
func (s *epochSurvey) addReplica(epochs *failoverpb.ReplicaEpochs, store base.StoreID, logs []lineage.ReplicaLog) {
	rank := slices.IndexFunc(logs, func(log lineage.ReplicaLog) bool { return log.ID.GetStore() == store })
	if rank < 0 {
		return
	}
	last, chosen := logs[rank].GetLastID(), cmp.Or(s.chosen[epochs.Shard], &failoverpb.ReplicaEpochs{})
	isEqual := last == logs[0].GetLastID()
	complete := max(chosen.Complete, uint64(logs[0].Committed.Epoch))
	hasLeaseProof := chosen.HasLeaseProof || isEqual && epochs.HasLeaseProof
	// What is known about a prefix of the chosen log holds for that log too. But a command after that prefix, and below its
	// complete epoch, is from a deposed leader and belongs to no snapshot.
	if logs[0].HoldsEntry(last) || len(logs[rank].Tail) == 0 {
		complete = max(complete, min(epochs.Complete, uint64(logs[0].FindCommandEpochAfter(last.Index))))
	}
	if rank == 0 {
		chosen = epochs
	} else if rank == 1 && isEqual {
		s.equalPartners[base.ShardID(epochs.Shard)] = epochs
	}
	chosen.Complete, chosen.HasLeaseProof, s.chosen[epochs.Shard] = complete, hasLeaseProof, chosen
}

// noteIntactCopy takes the arguments of addReplica.
func (s *epochSurvey) noteIntactCopy(epochs *failoverpb.ReplicaEpochs, store base.StoreID, logs []lineage.ReplicaLog) {
	isComplete := func(log lineage.ReplicaLog) bool {
		return log.ID.GetStore() == store && log.HoldsEntry(logs[0].Committed.EntryID)
	}
	if !epochs.Damaged && slices.ContainsFunc(logs, isComplete) {
		s.hasIntactCopy[epochs.Shard] = true
	}
}

// listDamagedShards returns the shards that survive, but not on an intact replica, in ascending order.
func (s *epochSurvey) listDamagedShards() (shards []base.ShardID) {
	for _, epochs := range s.chosen {
		if epochs != nil && !s.hasIntactCopy[epochs.Shard] {
			shards = append(shards, base.ShardID(epochs.Shard))
		}
	}
	return shards
}

// findCompleteEpoch returns the highest epoch below which each of shards has all committed entries.
func findCompleteEpoch(shards []*failoverpb.ReplicaEpochs) base.Epoch {
	lowest := base.MaxEpoch
	for _, epochs := range shards {
		lowest = min(lowest, base.Epoch(epochs.Complete))
	}
	return lowest
}

func (s *epochSurvey) listShards(matches func(*failoverpb.ReplicaEpochs) bool) (shards []*failoverpb.ReplicaEpochs) {
	for _, epochs := range s.chosen {
		if matches(epochs) {
			shards = append(shards, epochs)
		}
	}
	return shards
}

// listLaterShards returns the shards with a command from epoch on.
func (s *epochSurvey) listLaterShards(epoch base.Epoch) []*failoverpb.ReplicaEpochs {
	return s.listShards(func(epochs *failoverpb.ReplicaEpochs) bool { return base.Epoch(epochs.LastCommand) >= epoch })
}

// FindRetainedSnapshots returns the snapshots that each chosen log holds completely.
func (a *Assessment) FindRetainedSnapshots() *failoverpb.RetainedSnapshots {
	s := a.survey
	retained := &failoverpb.RetainedSnapshots{First: make([]uint64, len(s.chosen)), Last: make([]uint64, len(s.chosen))}
	for shard, epochs := range s.chosen {
		if epochs != nil {
			retained.First[shard], retained.Last[shard] = epochs.Recovered+1, min(epochs.Complete, s.nextEpochs[epochs.Shard])
		}
	}
	return retained
}

// CountShardsBelowFloor returns the number of shards whose chosen log may lack entries of the floor.
func (a *Assessment) CountShardsBelowFloor() int {
	return len(a.survey.listShards(func(epochs *failoverpb.ReplicaEpochs) bool {
		return base.Epoch(epochs.GetComplete()) < a.survey.floorEpoch
	}))
}

// FindRetainedFloor returns an epoch up to which the promotion with choices keeps every snapshot, or zero. It is at most the floor,
// because a promotion can change the outcome of a multi-tag transaction in a later snapshot.
func (a *Assessment) FindRetainedFloor(choices []lineage.Choice) base.Epoch {
	if slices.Contains(a.survey.chosen, nil) {
		return 0
	}
	retained := min(a.survey.floorEpoch, findCompleteEpoch(a.survey.chosen))
	for index := range choices {
		retained = min(retained, cmp.Or(choices[index].Undo.Target, base.MaxEpoch))
	}
	return retained
}
