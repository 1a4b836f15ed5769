package proof

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// A missing node moves the point below the floor, where the other shards have already expired their history.
func TestExpiredHistoryBelowFloorNamesMissingNode(t *testing.T) {
	point := &ConsistentPoint{Epoch: 15, asyncID: 2, refusal: ErrMissingSyncWrite}
	epochs := &failoverpb.ReplicaEpochs{LastCommand: uint64(point.asyncID.GetFirstEpoch()), HistoryStart: 16}
	survey := epochSurvey{chosen: []*failoverpb.ReplicaEpochs{epochs}, floorEpoch: 19}
	_, err := survey.listRemovals(point)
	require.ErrorIs(t, err, ErrMissingSyncWrite)

	point.refusal = ErrUnprovenOrder
	_, err = survey.listRemovals(point)
	require.ErrorIs(t, err, ErrUnprovenOrder)

	survey.floorEpoch = point.Epoch
	_, err = survey.listRemovals(point)
	require.ErrorIs(t, err, ErrIncompleteShard)
}

func TestPointWithoutOrderProofIsNotReportedConsistent(t *testing.T) {
	voter := base.MakeReplicaID(1, 1)
	logs := [][]lineage.ReplicaLog{{{ID: voter, Committed: raft.ImageMeta{Config: &raft.Config{Members: []raft.Member{{ID: voter, Voter: true}}}}}}}
	assessment := Assessment{
		logsByShard: logs, syncID: 1,
		facts: &siteFacts{stateBounds: stateBounds{last: 1, consentedSyncID: 1}, stores: map[base.StoreID]bool{1: true}, completeFrom: noBound},
		survey: &epochSurvey{
			chosen:       []*failoverpb.ReplicaEpochs{{Complete: 5, LastCommand: 5}},
			findSnapshot: func(maxEpoch base.Epoch) (base.Snapshot, error) { return base.Snapshot{Epoch: maxEpoch}, nil },
		},
	}
	_, _, err := assessment.FindRemovals()
	require.ErrorIs(t, err, ErrUnprovenOrder)

	assessment.survey.chosen[0].LastCommand = uint64(base.StateID(2).GetFirstEpoch())
	point, removals, err := assessment.FindUnorderedRemovals()
	require.NoError(t, err)
	require.Len(t, removals, 1)
	require.NoError(t, point.CheckRemovable(base.StateID(2).GetFirstEpoch()))
	require.Equal(t, base.StateID(2).GetFirstEpoch(), point.Epoch)
	var report twinkvv1.PromotionReport
	point.DescribeConsistency(&report)
	require.False(t, report.Consistent)
}

// A learner without a log may have voted and been removed since. One that still has its empty replica has not.
func TestEmptyLearnerHoldsNoSyncWrite(t *testing.T) {
	voter, learner := base.MakeReplicaID(1, 1), base.MakeReplicaID(2, 2)
	config := &raft.Config{Members: []raft.Member{{ID: voter, Voter: true}, {ID: learner}}}
	logs := [][]lineage.ReplicaLog{{{ID: voter, Committed: raft.ImageMeta{Config: config}}}}
	facts := &siteFacts{
		stateBounds: stateBounds{last: 1, consentedSyncID: 1}, stores: map[base.StoreID]bool{1: true, 2: true}, completeFrom: noBound,
	}
	survey := epochSurvey{
		chosen:       []*failoverpb.ReplicaEpochs{{Complete: 5, LastCommand: 5, HasLeaseProof: true}},
		findSnapshot: func(maxEpoch base.Epoch) (base.Snapshot, error) { return base.Snapshot{Epoch: maxEpoch}, nil },
	}
	point, err := survey.choosePoint(facts, logs, 1, true)
	require.NoError(t, err)
	require.ErrorIs(t, point.CheckRemovable(5), ErrMissingSyncWrite)

	survey.emptyLogs = map[uint32][]lineage.ReplicaLog{0: {{ID: learner}}}
	point, err = survey.choosePoint(facts, logs, 1, true)
	require.NoError(t, err)
	require.Equal(t, point.asyncID.GetFirstEpoch(), point.Epoch)
}
