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

func TestVersion3PromotionDoesNotCountLastStoreAsReplaced(t *testing.T) {
	lastStore := base.MakeStoreID(1, 2)
	// The node got one store at its return, and another after it lost that one.
	node := &topology.Node{ID: 1, Name: "west-1", StoreSerial: 2 + base.StoreSerialGap + 2}
	event := &twinkvv1.AuditEvent{
		Kind: controlpb.EventPromotion, Generation: 2, CurrentStores: []uint32{uint32(lastStore) + uint32(base.StoreSerialGap)},
	}
	leader := &Leader{state: &metadata.State{Stored: &controlpb.ClusterState{Generation: 2, Audit: []*twinkvv1.AuditEvent{event}}}}
	require.False(t, leader.mayBeReplacedStore(node, lastStore))
	event.CurrentStores = nil // A controller of cluster version 3 records none.
	appendNodeEvent := func(generation uint32, detail string) {
		leader.state.Stored.Audit = append(leader.state.Stored.Audit, &twinkvv1.AuditEvent{Kind: controlpb.EventNode, Generation: generation, Detail: detail})
	}
	appendNodeEvent(1, "west-1 joined with a new disk, epoch 2")
	appendNodeEvent(2, "west-11 joined with a new disk, epoch 10")
	require.True(t, leader.mayBeReplacedStore(node, lastStore), "no event has the node's first store of generation 2")
	appendNodeEvent(2, "west-1 joined with a new disk, epoch 11")
	appendNodeEvent(2, "west-1 joined with a new disk, epoch 12")
	require.False(t, leader.mayBeReplacedStore(node, lastStore))
	require.True(t, leader.mayBeReplacedStore(node, lastStore-1))
}

func TestKnownIssueTrimmedAuditLogCountsLastStoreAsReplaced(t *testing.T) {
	lastStore := base.MakeStoreID(1, 1)
	node := &topology.Node{ID: 1, Name: "west-1", StoreSerial: 1 + base.StoreSerialGap + 1}
	leader := &Leader{state: &metadata.State{Stored: &controlpb.ClusterState{Generation: 2}}}
	require.False(t, leader.mayBeReplacedStore(node, lastStore))
	node.StoreSerial++
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, leader.mayBeReplacedStore(node, lastStore)) })
}
