package failover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// The retained writes are consistent (I12) if none of them was sent after a missing write had been acknowledged or
// read. There are two proofs: no such write is missing, or the retained writes equal a snapshot.

// ErrInconsistent refuses a consistent promotion that cannot return to a snapshot.
var ErrInconsistent = errors.New("a consistent promotion is impossible")

// errSurvivorLost reports a node that stopped answering between the two phases of Paxos.
var errSurvivorLost = errors.New("compare the replicas with the snapshots; nothing is promoted")

// epochSurvey compares the chosen logs with the newest snapshot that they all hold.
type epochSurvey struct {
	// chosen has the epochs of each shard's chosen replica, or nil if there is none.
	chosen []*failoverpb.ReplicaEpochs
	// equalPartners has the epochs of each Choice.Partner whose log equals the chosen one. Such a partner can supply the
	// export, and then repairs a chosen replica that fails at the undo command.
	equalPartners map[base.ShardID]*failoverpb.ReplicaEpochs
	// snapshot is zero if no snapshot is complete.
	snapshot base.Snapshot
	// syncEpoch is at least the epoch of every surviving write that was acknowledged in sync. It is base.MaxEpoch if
	// the survivors have not seen the end of that state.
	syncEpoch base.Epoch
	// minRemovableEpoch exceeds the epoch of every sync write that a missing disk confirmed, which syncEpoch may omit.
	minRemovableEpoch base.Epoch
}

// planConsistency adds the consistency to report. For a consistent promotion it also exports the writes after the
// snapshot, and records their removal in choices and report.
func (c *Coordinator) planConsistency(
	view *clusterView, survivors []nodeResponse, facts *siteFacts, logsByShard [][]ReplicaLog, choices []Choice,
	report *twinkvv1.PromotionReport, options PromoteOptions,
) error {
	survey, err := c.surveyEpochs(view, survivors, facts, logsByShard)
	if err != nil {
		return err
	}
	survey.describeConsistency(report, survey.countShards(survey.hasLaterCommand))
	isRequested := options.CreateExport != nil
	if !isRequested && !options.DryRun {
		return nil
	}
	report.Removal = &twinkvv1.Removal{}
	if report.Consistent || survey.syncEpoch == base.MaxEpoch {
		return nil
	}
	report.Removal.Refusal = survey.findObstacle()
	if report.Removal.Refusal != "" {
		if options.DryRun {
			return nil
		}
		return fmt.Errorf("%w: %s; nothing is promoted", ErrInconsistent, report.Removal.Refusal)
	}
	pinnedCount := survey.countShards(survey.hasLaterPin)
	if pinnedCount > 0 && !options.DryRun && !options.HoldWrites {
		return fmt.Errorf("%w: %d shards must keep writes after the snapshot that may have been acknowledged as in both "+
			"sites; nothing is promoted, unless writes are held", ErrInconsistent, pinnedCount)
	}
	report.Removal.SnapshotTime = timestamppb.New(time.UnixMilli(survey.snapshot.UnixMilli))
	report.Removal.ProtectedShardCount = uint32(pinnedCount)
	removals := survey.listRemovals(choices)
	err = c.exportRemovals(view, survivors, removals, report.Removal, options)
	if options.DryRun && errors.Is(err, ErrInconsistent) {
		report.Removal = &twinkvv1.Removal{Refusal: err.Error()}
		return nil
	}
	if err != nil || !isRequested {
		return err
	}
	stateIDs := facts.listRemovableStateIDs(choices)
	recordRemovals(report, removals, stateIDs)
	survey.describeConsistency(report, pinnedCount)
	report.Consistency += describeMissingPins(report, stateIDs)
	return nil
}

func (c *Coordinator) surveyEpochs(
	view *clusterView, survivors []nodeResponse, facts *siteFacts, logsByShard [][]ReplicaLog,
) (*epochSurvey, error) {
	uncoveredID := facts.findUncoveredSyncID(logsByShard)
	runSurvey := func(maxEpoch uint64) ([]nodeResponse, error) {
		step := &failoverpb.Survey{
			MaxSnapshotEpoch: maxEpoch, StateId: uint64(facts.active), UncoveredSyncId: uint64(uncoveredID),
		}
		return c.runRead(view, survivors, &failoverpb.Request{Step: &failoverpb.Request_Survey{Survey: step}})
	}
	nodes, err := runSurvey(0)
	if err != nil {
		return nil, err
	}
	survey := &epochSurvey{
		chosen:        make([]*failoverpb.ReplicaEpochs, len(logsByShard)),
		equalPartners: map[base.ShardID]*failoverpb.ReplicaEpochs{},
	}
	if facts.mayBeInSync(logsByShard) {
		survey.syncEpoch = base.MaxEpoch
	}
	completeEpoch := survey.addReplicas(nodes, logsByShard)
	if completeEpoch == 0 || slices.Contains(survey.chosen, nil) {
		return survey, nil
	}
	// The epoch of an abandoned round is no snapshot, so only a catalog can name one.
	nodes, err = runSurvey(completeEpoch)
	for _, node := range nodes {
		if found, parseError := base.ParseSnapshot(node.Survey.GetSnapshot()); parseError == nil && found.Epoch > survey.snapshot.Epoch {
			survey.snapshot = found
		}
	}
	if uncoveredID != 0 {
		survey.minRemovableEpoch = findEpochAfterSync(nodes)
	}
	if survey.countShards(survey.hasLaterRecovery) > 0 { // That recovery may have dropped entries of the snapshot.
		survey.snapshot = base.Snapshot{}
	}
	return survey, err
}

// runRead is runStep for a step that changes nothing and that every survivor must answer.
func (c *Coordinator) runRead(view *clusterView, survivors []nodeResponse, request *failoverpb.Request) ([]nodeResponse, error) {
	nodes, err := c.runStep(view, survivors, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSurvivorLost, err)
	}
	return nodes, nil
}

// addReplicas returns the highest epoch below which every chosen log has all committed entries.
func (s *epochSurvey) addReplicas(nodes []nodeResponse, logsByShard [][]ReplicaLog) uint64 {
	completeEpochs := make([]uint64, len(logsByShard))
	for _, node := range nodes {
		s.syncEpoch = max(s.syncEpoch, base.Epoch(node.Survey.GetSyncEpoch()))
		for _, epochs := range node.Survey.GetReplicas() {
			if int(epochs.Shard) >= len(logsByShard) {
				continue
			}
			logs := logsByShard[epochs.Shard]
			rank := slices.IndexFunc(logs, func(log ReplicaLog) bool { return log.ID.GetStore() == node.getStore() })
			if rank < 0 {
				continue
			}
			if rank == 0 {
				s.chosen[epochs.Shard] = epochs
			}
			if rank == 1 && logs[1].GetLastID() == logs[0].GetLastID() {
				s.equalPartners[base.ShardID(epochs.Shard)] = epochs
			}
			// What is known about a prefix of the chosen log holds for that log too.
			if last := logs[rank].GetLastID(); logs[0].HoldsEntry(last) || len(logs[rank].Tail) == 0 {
				completeEpochs[epochs.Shard] = max(completeEpochs[epochs.Shard], epochs.Complete)
			}
		}
	}
	return slices.Min(completeEpochs)
}

// findUncoveredSyncID returns the last sync state in which a disk that did not answer can have confirmed a write, or
// zero. The sync bound of a learner does not cover such a write, if it arrived there after the end of that state.
func (f *siteFacts) findUncoveredSyncID(logsByShard [][]ReplicaLog) base.StateID {
	for id := min(f.active, f.findCommonMarker(logsByShard)+1); id >= base.InitialStateID; id-- {
		if id.GetMode() == base.ModeSync && id < f.completeFrom {
			return id
		}
	}
	return 0
}

// findEpochAfterSync returns the lowest epoch that a node knows to follow the surveyed sync state, or base.MaxEpoch.
func findEpochAfterSync(nodes []nodeResponse) base.Epoch {
	lowest := base.MaxEpoch
	for _, node := range nodes {
		if found := base.Epoch(node.Survey.GetEpochAfterSync()); found != 0 {
			lowest = min(lowest, found)
		}
	}
	return lowest
}

// findCommonMarker returns the highest marker, up to the active state ID, that every shard can have in this site.
func (f *siteFacts) findCommonMarker(logsByShard [][]ReplicaLog) base.StateID {
	marker := f.active
	for _, logs := range logsByShard {
		if len(logs) == 0 {
			continue
		}
		if _, missing := f.findMissingMembers(logs); len(missing) == 0 {
			marker = min(marker, logs[0].computeLatest().Marker)
		}
	}
	return marker
}

// describeMissingPins returns a sentence, after a space, if a missing member can have confirmed a read of removed writes.
// That read has lost a replica in each site, so it was promised nothing, and it does not prevent the removal.
func describeMissingPins(report *twinkvv1.PromotionReport, stateIDs []uint64) string {
	shardCount := 0
	for _, affected := range report.Shards {
		if affected.RemovedVersions != nil && len(affected.MissingMembers) > 0 {
			shardCount++
		}
	}
	if shardCount == 0 {
		return ""
	}
	return fmt.Sprintf(" In %d shards with a missing member, a read that required both sites may have returned "+
		"a removed write with state ID %s. The export has those writes.", shardCount, describeMissingStates(report, stateIDs))
}

// mayBeInSync reports whether the last writes that the survivors received can have been acknowledged in sync. The
// primary site leaves sync-recover without their consent, once every shard has the marker on a voter of this site.
func (f *siteFacts) mayBeInSync(logsByShard [][]ReplicaLog) bool {
	mode := f.active.GetMode()
	return mode == base.ModeSync || mode == base.ModeSyncRecover && f.findCommonMarker(logsByShard) == f.active
}

// listRemovableStateIDs returns the state IDs that a removed write can carry. The sync bounds of the nodes cover the
// writes up to the last marker that all shards have.
func (f *siteFacts) listRemovableStateIDs(choices []Choice) (ids []uint64) {
	marker := f.active
	for index := range choices {
		marker = min(marker, choices[index].Log.Committed.Marker)
	}
	for id := marker + 1; id <= f.highestAcked; id++ {
		if id.GetMode() != base.ModeSync {
			ids = append(ids, uint64(id))
		}
	}
	return ids
}

func (s *epochSurvey) hasLaterCommand(epochs *failoverpb.ReplicaEpochs) bool {
	return base.Epoch(epochs.GetLastCommand()) >= s.snapshot.Epoch
}

// hasLaterPin also needs a command, because a log can end between a leading pin and its write.
func (s *epochSurvey) hasLaterPin(epochs *failoverpb.ReplicaEpochs) bool {
	return s.hasLaterCommand(epochs) && base.Epoch(epochs.GetPinned()) >= s.snapshot.Epoch
}

func (s *epochSurvey) hasLaterRecovery(epochs *failoverpb.ReplicaEpochs) bool {
	return base.Epoch(epochs.GetRecovered()) >= s.snapshot.Epoch
}

func (s *epochSurvey) lacksHistory(epochs *failoverpb.ReplicaEpochs) bool {
	partner := s.equalPartners[base.ShardID(epochs.GetShard())]
	if partner != nil && base.Epoch(partner.HistoryStart) <= s.snapshot.Epoch {
		return false
	}
	return s.hasLaterCommand(epochs) && base.Epoch(epochs.GetHistoryStart()) > s.snapshot.Epoch
}

func (s *epochSurvey) countShards(matches func(*failoverpb.ReplicaEpochs) bool) (count int) {
	for _, epochs := range s.chosen {
		if matches(epochs) {
			count++
		}
	}
	return count
}

// findObstacle returns why the shards cannot return to the snapshot, or the empty string.
func (s *epochSurvey) findObstacle() string {
	switch expiredCount := s.countShards(s.lacksHistory); {
	case s.snapshot.IsZero():
		return "the surviving replicas hold no complete snapshot"
	case s.syncEpoch >= s.snapshot.Epoch:
		return "the newest complete snapshot may lack writes that were acknowledged in sync"
	case expiredCount > 0:
		return fmt.Sprintf("%d shards lack the history back to the newest complete snapshot", expiredCount)
	default:
		return ""
	}
}

// describeConsistency takes the number of shards that retain a command after the snapshot.
func (s *epochSurvey) describeConsistency(report *twinkvv1.PromotionReport, laterShardCount int) {
	const risk = ", so a retained write may depend on a missing one."
	takenAt := time.UnixMilli(s.snapshot.UnixMilli).UTC().Format(time.RFC3339)
	switch {
	case !s.snapshot.IsZero() && laterShardCount == 0:
		report.Consistent, report.Snapshot = true, s.snapshot.String()
		report.Consistency = fmt.Sprintf("The retained writes are the snapshot of %s.", takenAt)
	case report.Verdict == VerdictNoDataLoss:
		report.Consistent, report.Consistency = true, "No write that was acknowledged or read is missing."
	case s.syncEpoch == base.MaxEpoch:
		report.Consistency = "Any surviving write may be a sync write, and cannot be removed. Writes may be missing" + risk
	case s.snapshot.IsZero():
		report.Consistency = "The surviving replicas hold no complete snapshot" + risk
	default:
		report.Consistency = fmt.Sprintf("%d shards retain writes after the snapshot of %s%s", laterShardCount, takenAt, risk)
	}
}
