package leader

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueVersion3PromotionCountsLastStoreAsReplaced(t *testing.T) {
	lastStore := base.MakeStoreID(1, 1)
	// The node got one store at its return, and another after it lost that one.
	node := &topology.Node{ID: 1, StoreSerial: 1 + base.StoreSerialGap + 2}
	event := &twinkvv1.AuditEvent{
		Kind: controlpb.EventPromotion, Generation: 2, CurrentStores: []uint32{uint32(lastStore) + uint32(base.StoreSerialGap)},
	}
	leader := &Leader{state: &metadata.State{Stored: &controlpb.ClusterState{Generation: 2, Audit: []*twinkvv1.AuditEvent{event}}}}
	require.False(t, leader.mayBeReplacedStore(node, lastStore))
	event.CurrentStores = nil // A controller of cluster version 3 records none.
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, leader.mayBeReplacedStore(node, lastStore)) })
}
