package proof

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// The shorter log is complete below epoch 9. A command of an earlier epoch that only the chosen log has never committed.
func TestPartnerCompletesChosenLogOnlyUpToUncommittedCommand(t *testing.T) {
	for tailEpoch, expected := range map[base.Epoch]uint64{5: 5, 9: 9, 12: 9} {
		logs := []lineage.ReplicaLog{
			{ID: base.MakeReplicaID(base.MakeStoreID(1, 1), 1), Tail: []raft.Entry{{Index: 1, Term: 1, Kind: raft.EntryNormal, Epoch: tailEpoch}}},
			{ID: base.MakeReplicaID(base.MakeStoreID(2, 1), 2)},
		}
		for _, ranks := range [][]int{{0, 1}, {1, 0}} {
			survey := &epochSurvey{chosen: make([]*failoverpb.ReplicaEpochs, 1)}
			for _, rank := range ranks {
				survey.addReplica(&failoverpb.ReplicaEpochs{Complete: []uint64{2, 9}[rank]}, logs[rank].ID.GetStore(), logs)
			}
			require.Equal(t, expected, survey.chosen[0].Complete)
		}
	}
}

// A leader of cluster version 2 pins the writes that it has reported as in both sites, and stores no floor.
func TestRemovalOfPinnedWriteIsRefused(t *testing.T) {
	point := &ConsistentPoint{Epoch: base.StateID(2).GetFirstEpoch() + 5, asyncID: 2}
	for pinnedEpoch, expected := range map[base.Epoch]error{point.Epoch - 1: nil, point.Epoch: ErrBelowFloor} {
		survey := &epochSurvey{chosen: []*failoverpb.ReplicaEpochs{{LastCommand: uint64(point.Epoch), Pinned: uint64(pinnedEpoch)}}}
		_, err := survey.listRemovals(point)
		require.ErrorIs(t, err, expected)
	}
}
