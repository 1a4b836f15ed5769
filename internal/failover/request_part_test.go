package failover

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// limitedNode is the Host of one Participant, and a Caller that enforces a node's limit for one message.
type limitedNode struct {
	Host
	t           *testing.T
	participant *Participant
	isFenced    bool
	forcedCount int
}

func newLimitedNode(t *testing.T) (*limitedNode, *Coordinator, *clusterView) {
	node := &limitedNode{t: t}
	node.participant, _ = NewParticipant(node)
	coordinator := &Coordinator{Caller: node, Seeds: []topology.Node{{ID: 3}}, GetWallTime: time.Now}
	view, err := coordinator.probeCluster()
	require.NoError(t, err)
	return node, coordinator, view
}

func (n *limitedNode) DescribeNode() *failoverpb.NodeState {
	cluster := &topology.Topology{
		ClusterID: 1, Generation: 1, ClusterVersion: version.Latest, Nodes: []topology.Node{{ID: 3, Role: topology.RoleStorage, StoreSerial: 1}},
	}
	return &failoverpb.NodeState{
		ClusterId: 1, Generation: 1, Store: uint32(makeReplica(3).GetStore()), Admitted: true, DiskCurrent: true, Fenced: n.isFenced,
		Membership: failoverpb.EncodeMembership(cluster, config.MaxShardCount, topology.Settings{}),
	}
}

func (n *limitedNode) RaiseVersion(version.Version)               {}
func (n *limitedNode) LoadRecord(string) []byte                   { return nil }
func (n *limitedNode) SaveRecord(_ string, _ []byte, done func()) { done() }
func (n *limitedNode) IsRolledBack(base.Witness) bool             { return false }
func (n *limitedNode) FindHighestEpoch() base.Epoch               { return 1 }

func (n *limitedNode) ForceShards(choices []*Choice, done func(error)) {
	for _, choice := range choices {
		if choice != nil {
			n.forcedCount++
		}
	}
	done(nil)
}

func (n *limitedNode) CallNodes(_ []topology.Node, request *failoverpb.Request, _ time.Duration) (replies []Reply) {
	require.LessOrEqual(n.t, proto.Size(request), command.MaxRequestSize+1<<10)
	n.participant.SubmitRequest(request, func(reply Reply) { replies = append(replies, reply) })
	return replies
}

func TestPlanAboveMessageLimitIsAccepted(t *testing.T) {
	node, coordinator, view := newLimitedNode(t)
	node.isFenced, node.participant.record.Fence = true, &twinkvv1.Fence{Generation: 1}
	proposal := &failoverpb.Proposal{Generation: 2, PackedPlan: bytes.Repeat([]byte("123"), command.MaxRequestSize)}
	_, err := coordinator.runStep(view, view.listIntact(0), &failoverpb.Request{Step: &failoverpb.Request_Accept{Accept: proposal}})
	require.NoError(t, err)
	require.True(t, proto.Equal(proposal, node.participant.proposal))
}

func TestRecoveryOfEveryShardStaysBelowMessageLimits(t *testing.T) {
	node, coordinator, view := newLimitedNode(t)
	choices := make([]Choice, config.MaxShardCount)
	for shard := range choices {
		choices[shard].Log = makeLog(3, 0, raft.Entry{Term: 1}, raft.Entry{Term: 1})
		choices[shard].Log.Shard = base.ShardID(shard)
	}
	options := RecoverOptions{PlaceShards: func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
		require.Less(t, proto.Size(request), 2*maxLogBatchSize)
		logs, err := DecodeLogs(request.ForcedLogs, config.MaxShardCount)
		return &twinkvv1.OperationResponse{RecoveryEpochs: make([]uint32, len(logs))}, err
	}}
	require.NoError(t, coordinator.forceChoices(view, choices, options, ""))
	require.Equal(t, len(choices), node.forcedCount)
}

func TestRepeatedImportDoesNotGrowPromotionRecord(t *testing.T) {
	record := &controlpb.PromotionRecord{Report: &twinkvv1.PromotionReport{Generation: 2}}
	first, second := makeLog(3, 0), makeLog(4, 0, raft.Entry{Term: 1})
	for _, log := range []ReplicaLog{first, first, second, second} {
		RecordResumedLogs(record, []ReplicaLog{log})
	}
	require.Equal(t, EncodeLogs(second), record.ResumedLogs)
	require.EqualValues(t, 2, record.ResumedShardCount)
}
