package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// The shorter log is complete below epoch 9. A command of an earlier epoch that only the chosen log has never committed.
func TestPartnerCompletesChosenLogOnlyUpToUncommittedCommand(t *testing.T) {
	for tailEpoch, expected := range map[base.Epoch]uint64{5: 5, 9: 9, 12: 9} {
		logs := []ReplicaLog{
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
