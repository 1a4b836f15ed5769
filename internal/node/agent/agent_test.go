package agent

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

var testNodes = []topology.Node{
	{ID: 1, Role: topology.RoleStorage, Site: 1, StoreSerial: 1},
	{ID: 2, Role: topology.RoleController, StoreSerial: 1},
}

// testNode is the Host and the Environment of an Agent. Records become durable only in syncRecords.
type testNode struct {
	env.Environment
	agent    *Agent
	now      env.Instant
	identity Identity
	shards   ShardReport
	records  map[string][]byte
	unsynced []func()
	sent     []*controlpb.Envelope
	calls    []string
}

func (n *testNode) RaiseVersion(version.Version) {}
func (n *testNode) GetInstant() env.Instant      { return n.now }
func (n *testNode) GetWallTime() time.Time       { return time.Unix(0, int64(n.now)) }
func (n *testNode) GetRandom() *rand.Rand        { return rand.New(rand.NewPCG(1, 1)) }
func (n *testNode) SetPeer(topology.Node)        {}

func (n *testNode) SendFrame(_ base.NodeID, _ env.Lane, frame []byte) {
	envelope := &controlpb.Envelope{}
	if err := proto.Unmarshal(frame[wire.HeaderSize:], envelope); err != nil {
		panic(err)
	}
	n.sent = append(n.sent, envelope)
}

func (n *testNode) GetIdentity() Identity                            { return n.identity }
func (n *testNode) MakeHeader(kind wire.Kind) wire.Header            { return wire.Header{Kind: kind} }
func (n *testNode) IsRolledBack(witness base.Witness) bool           { return witness.Sequence > 10 }
func (n *testNode) SetServingDeadline(env.Instant)                   {}
func (n *testNode) DescribeStoredState() StoredState                 { return StoredState{} }
func (n *testNode) MakeDiskReport() *controlpb.DiskReport            { return nil }
func (n *testNode) ReceiveDiskDirective(*controlpb.DiskDirective)    {}
func (n *testNode) HandleRollback(base.Witness)                      {}
func (n *testNode) Rebuild(string)                                   { n.calls = append(n.calls, "rebuild") }
func (n *testNode) Retire()                                          { n.calls = append(n.calls, "retire") }
func (n *testNode) AdoptStateID(id base.StateID)                     { n.identity.StateID = id }
func (n *testNode) SetTopology(*topology.Topology, []base.ShardID)   {}
func (n *testNode) SetSettings(topology.Settings)                    {}
func (n *testNode) SetLease(base.StateID, env.Instant, base.StateID) {}
func (n *testNode) StoreFloor(base.Snapshot, func())                 {}
func (n *testNode) ConfirmFloor(base.StateID, base.Epoch)            {}
func (n *testNode) RaiseFeedFloor(base.Epoch)                        {}
func (n *testNode) SetSecondaryEpoch(base.Epoch)                     {}
func (n *testNode) SetCatchUpBudget(int64, int64)                    {}
func (n *testNode) CollectReport() ShardReport                       { return n.shards }
func (n *testNode) ListShardConditions() []*controlpb.ConditionGroup { return nil }

func (n *testNode) GetAlarms() *alarm.Set        { return &alarm.Set{} }
func (n *testNode) LoadRecord(key string) []byte { return n.records[key] }

func (n *testNode) Admit(admission Admission) {
	n.calls = append(n.calls, "admit")
	n.identity.ClusterID, n.identity.Generation, n.identity.StateID = admission.ClusterID, admission.Generation, admission.StateID
}

func (n *testNode) SaveRecord(key string, value []byte, done func()) {
	n.calls = append(n.calls, key)
	n.unsynced = append(n.unsynced, func() {
		if n.records[key] = value; done != nil {
			done()
		}
	})
}

func (n *testNode) syncRecords() {
	for _, finish := range n.unsynced {
		finish()
	}
	n.unsynced = nil
}

func (n *testNode) restart() {
	n.identity.Incarnation++
	n.agent = New(n, n, Options{Self: testNodes[0], Nodes: testNodes, Logger: slog.New(slog.DiscardHandler)})
}

func newTestNode() *testNode {
	n := &testNode{now: 1, identity: Identity{Node: 1, DiskID: 7}, records: map[string][]byte{}}
	n.restart()
	return n
}

func (n *testNode) receiveDirective(generation base.Generation, stateID base.StateID, directive *controlpb.Directive) {
	directive.Incarnation = uint64(n.identity.Incarnation)
	header := wire.Header{ClusterID: 9, Generation: generation, From: base.MakeStoreID(2, 1), StateID: stateID}
	n.agent.ReceiveFrame(header, controlpb.Marshal(&controlpb.Envelope{Directive: directive}))
}

// takeReport advances by 250 ms and returns the report that is then due.
func (n *testNode) takeReport() *controlpb.Report {
	n.now, n.sent = n.now.Add(250*time.Millisecond), nil
	n.agent.Advance()
	return n.sent[0].Report
}

func makeTopology(generation base.Generation) *topology.Topology {
	return &topology.Topology{ClusterVersion: version.Latest, ClusterID: 9, Generation: generation, Version: 1, Nodes: testNodes, Layouts: make([]topology.Layout, 3)}
}

func makeAdmission() *controlpb.Directive {
	return &controlpb.Directive{
		Admission: &controlpb.Admission{StoreSerial: 1}, Topology: controlpb.EncodeTopology(makeTopology(1)),
		Settings: controlpb.EncodeSettings(topology.MakeDefaultSettings()), SettingsVersion: 1,
		Set: &controlpb.NodeSet{Version: 4, Nodes: []uint32{1}},
	}
}

func TestPreparedStateIsReportedOnlyWhenDurable(t *testing.T) {
	n, admission := newTestNode(), makeAdmission()
	admission.PreparedId = 3
	n.receiveDirective(1, 2, admission)
	require.Equal(t, []string{membershipRecordKey, modeRecordKey, "admit"}, n.calls)
	require.Zero(t, n.takeReport().PreparedId)
	n.syncRecords()
	report := n.takeReport()
	require.Equal(t, []uint64{3, 4}, []uint64{report.PreparedId, report.SetVersion})
	require.Equal(t, base.StateID(2), n.identity.StateID)
}

func TestLeaseCountsFromRequestAndSurvivesRestart(t *testing.T) {
	n := newTestNode()
	n.receiveDirective(1, 1, makeAdmission())
	request, requestedAt := n.takeReport().LeaseRequest, n.GetWallTime()
	n.takeReport()
	n.receiveDirective(1, 1, &controlpb.Directive{LeaseRequest: request + leaseRequestCount, LeaseNs: int64(time.Hour)})
	require.Zero(t, n.agent.GetLease(), "a grant of a request that was never sent")
	grantedAt := n.GetWallTime().Add(-time.Minute)
	n.receiveDirective(1, 1, &controlpb.Directive{LeaseRequest: request, LeaseNs: int64(4 * time.Second), LeaseGrantedUnixNs: grantedAt.UnixNano()})
	n.syncRecords()
	n.restart()
	deadline := requestedAt.Add(4 * time.Second)
	require.Equal(t, Lease{
		StateID: 1, RequestedAt: requestedAt, Deadline: deadline, Remaining: deadline.Sub(n.GetWallTime()), GrantorOffset: time.Minute,
	}, n.agent.GetLease())
	current, shardCount, secondaryNodes := n.agent.GetMembership()
	require.Equal(t, []any{testNodes, 3, []base.NodeID{1}}, []any{current.Nodes, shardCount, secondaryNodes})
}

func TestContradictingWitnessPreventsChallenge(t *testing.T) {
	n := newTestNode()
	n.receiveDirective(1, 1, &controlpb.Directive{Challenge: 5, Witness: &controlpb.Witness{DiskId: 8, Sequence: 11}})
	require.EqualValues(t, 5, n.takeReport().Challenge, "the witness is of another disk")
	n.receiveDirective(1, 1, &controlpb.Directive{Challenge: 6, Witness: &controlpb.Witness{DiskId: 7, Sequence: 11}})
	require.Equal(t, []string{"rebuild"}, n.calls)
	require.EqualValues(t, 5, n.takeReport().Challenge)
}

func TestFencedNodeAdoptsNothingFromItsGeneration(t *testing.T) {
	n := newTestNode()
	n.receiveDirective(1, 2, makeAdmission())
	n.identity.Fenced, n.calls = true, nil
	n.receiveDirective(1, 3, &controlpb.Directive{PreparedId: 3})
	n.receiveDirective(1, 3, &controlpb.Directive{RebuildReason: "replaced"})
	require.Empty(t, n.calls)
	require.Equal(t, base.StateID(2), n.identity.StateID)
	require.True(t, n.takeReport().Fenced)

	n.receiveDirective(2, 8, makeAdmission())
	require.Empty(t, n.calls, "a disk of an earlier generation is never admitted")
	n.receiveDirective(2, 8, &controlpb.Directive{RebuildReason: "rejoin"})
	require.Equal(t, []string{"rebuild"}, n.calls)
}

func TestPromotionIsOfferedUntilItsLeaderAnswers(t *testing.T) {
	n, admission := newTestNode(), makeAdmission()
	admission.PreparedId = 3
	n.receiveDirective(1, 2, admission)
	n.identity.Generation = 2
	n.agent.SetPromotion(&Promotion{Topology: makeTopology(2), StateID: 8})
	require.Zero(t, n.agent.GetPreparedID())
	countOffers := func() (count int) {
		for range 4 {
			n.takeReport()
			count += len(n.sent) - 1
		}
		return count
	}
	n.receiveDirective(1, 2, &controlpb.Directive{})
	require.Equal(t, 2, countOffers())
	n.receiveDirective(2, 8, &controlpb.Directive{})
	require.Zero(t, countOffers())
}

func TestRecoveredShardsAreResentToNewLeader(t *testing.T) {
	n := newTestNode()
	n.receiveDirective(1, 3, makeAdmission())
	n.shards = ShardReport{RecoveredStateID: 3, RecoveredShards: []base.ShardID{2, 0}}
	require.Equal(t, []uint32{2, 0}, n.takeReport().RecoveredShards)
	n.receiveDirective(1, 3, &controlpb.Directive{RecoveredCount: 2})
	n.shards.RecoveredShards = append(n.shards.RecoveredShards, 1)
	require.Equal(t, []uint32{1}, n.takeReport().RecoveredShards)
	n.receiveDirective(1, 3, &controlpb.Directive{Term: 1})
	require.Equal(t, []uint32{2, 0, 1}, n.takeReport().RecoveredShards)
}

func (n *testNode) SetBarrierPhase(base.StateID, mode.BarrierPhase) bool { return false }
