// Package failovertest provides a storage node for the unit tests of the recovery procedures.
package failovertest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/participant"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
)

// LimitedNode is the Host of one Participant, and a Caller that enforces a node's limit for one message.
type LimitedNode struct {
	participant.Host
	t           *testing.T
	participant *participant.Participant
	shardCount  int
	isFenced    bool
	ForcedCount int
}

// NewLimitedNode returns a node, a coordinator that calls it, and the result of a probe.
func NewLimitedNode(t *testing.T, shardCount int) (*LimitedNode, *failover.Coordinator, *failover.ClusterView) {
	node := &LimitedNode{t: t, shardCount: shardCount}
	node.participant, _ = participant.New(node)
	coordinator := &failover.Coordinator{Caller: node, Seeds: []topology.Node{{ID: 3}}, GetWallTime: func() time.Time { return time.Unix(0, 0) }}
	view, err := coordinator.ProbeCluster()
	require.NoError(t, err)
	return node, coordinator, view
}

func (n *LimitedNode) DescribeNode() *failoverpb.NodeState {
	cluster := &topology.Topology{
		ClusterID: 1, Generation: 1, ClusterVersion: version.Latest, Nodes: []topology.Node{{ID: 3, Role: topology.RoleStorage, StoreSerial: 1}},
	}
	return &failoverpb.NodeState{
		ClusterId: 1, Generation: 1, Store: uint32(lineagetest.MakeReplica(3).GetStore()), Admitted: true, DiskCurrent: true, Fenced: n.isFenced,
		Membership: failoverpb.EncodeMembership(cluster, n.shardCount, topology.Settings{}),
	}
}

func (n *LimitedNode) Fence(done func()) {
	n.isFenced = true
	done()
}

func (n *LimitedNode) RaiseVersion(version.Version) {}

func (n *LimitedNode) LoadRecord(string) []byte { return nil }

func (n *LimitedNode) SaveRecord(_ string, _ []byte, done func()) { done() }

func (n *LimitedNode) IsRolledBack(base.Witness) bool { return false }

func (n *LimitedNode) FindHighestEpoch() base.Epoch { return 1 }

func (n *LimitedNode) ForceShards(choices []*lineage.Choice, done func(error)) {
	for _, choice := range choices {
		if choice != nil {
			n.ForcedCount++
		}
	}
	done(nil)
}

func (n *LimitedNode) CallNodes(_ []topology.Node, request *failoverpb.Request, _ time.Duration) (replies []failoverpb.Reply) {
	require.LessOrEqual(n.t, proto.Size(request), command.MaxRequestSize+1<<10)
	n.participant.SubmitRequest(request, func(reply failoverpb.Reply) { replies = append(replies, reply) })
	return replies
}
