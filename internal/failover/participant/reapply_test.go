package participant

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// pendingCommandHost leaves each call of ReapplyCommands unanswered.
type pendingCommandHost struct {
	Host
	callbacks []func(*failoverpb.ReapplyResult)
}

func (*pendingCommandHost) LoadRecord(string) []byte { return nil }

func (*pendingCommandHost) DescribeNode() *failoverpb.NodeState {
	cluster := &topology.Topology{ClusterID: 1, Generation: 2, ClusterVersion: version.Latest}
	return &failoverpb.NodeState{ClusterId: 1, Generation: 2, Membership: failoverpb.EncodeMembership(cluster, 1, topology.Settings{})}
}

func (h *pendingCommandHost) ReapplyCommands(_ []*failoverpb.ShardCommand, done func(*failoverpb.ReapplyResult)) {
	h.callbacks = append(h.callbacks, done)
}

func TestReapplyRequestsRunConcurrently(t *testing.T) {
	host := &pendingCommandHost{}
	participant, err := New(host)
	require.NoError(t, err)
	replies := make([]failoverpb.Reply, 2)
	for index := range replies {
		request := &failoverpb.Request{ClusterId: 1, Generation: 2, Step: &failoverpb.Request_Reapply{Reapply: &failoverpb.Reapply{}}}
		participant.SubmitRequest(request, func(reply failoverpb.Reply) { replies[index] = reply })
	}
	require.Len(t, host.callbacks, len(replies))

	for _, index := range []int{1, 0} {
		require.Zero(t, replies[index])
		result := &failoverpb.ReapplyResult{}
		host.callbacks[index](result)
		require.Same(t, result, replies[index].Response.GetReapplied())
	}
}
