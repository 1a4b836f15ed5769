package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A missing node moves the point below the floor, where the other shards have already expired their history.
func TestExpiredHistoryBelowFloorNamesMissingNode(t *testing.T) {
	point := &consistentPoint{epoch: 15, asyncID: 2, refusal: ErrMissingSyncWrite}
	epochs := &failoverpb.ReplicaEpochs{LastCommand: uint64(point.asyncID.GetFirstEpoch()), HistoryStart: 16}
	survey := epochSurvey{chosen: []*failoverpb.ReplicaEpochs{epochs}, floorEpoch: 19}
	_, err := survey.listRemovals(point, []Choice{{}})
	require.ErrorIs(t, err, ErrMissingSyncWrite)

	survey.floorEpoch = point.epoch
	_, err = survey.listRemovals(point, []Choice{{}})
	require.ErrorIs(t, err, ErrIncompleteShard)
}
