package leader

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/env/envtest"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// testTerm is the Proposer and Group of a leader that reaches no other controller and needs none for a quorum.
type testTerm struct {
	// Group is nil. It supplies the methods that no test reaches.
	Group
	t           *testing.T
	leader      *Leader
	environment *envtest.Environment
	state       *metadata.State
	grantor     *mode.Grantor

	appliedIndex base.LogIndex
	// proposed is the change in flight, or nil.
	proposed *controlpb.Change
	evidence consensus.NodeEvidence
	peers    []consensus.PeerView
	// lastSent has the last envelope for each node.
	lastSent map[base.NodeID]*controlpb.Envelope
}

func (*testTerm) GetTerm() base.Term                { return 2 }
func (*testTerm) IsCurrent() bool                   { return true }
func (*testTerm) IsConfirmedAfter(env.Instant) bool { return true }
func (*testTerm) TakeGrants() []mode.Grant          { return nil }
func (*testTerm) MayLackCommittedChange() bool      { return false }

func (*testTerm) IsGenerationConfirmed() bool                   { return true }
func (f *testTerm) ListPeers() []consensus.PeerView             { return f.peers }
func (*testTerm) ComputeRoundTripP99(base.SiteID) time.Duration { return 0 }
func (*testTerm) ReconcileMembers(env.Instant)                  {}
func (f *testTerm) GetAppliedIndex() base.LogIndex              { return f.appliedIndex }
func (f *testTerm) IsFullyApplied() bool                        { return f.proposed == nil }
func (f *testTerm) CanPropose() bool                            { return f.proposed == nil }
func (f *testTerm) GetGrantor() *mode.Grantor                   { return f.grantor }
func (f *testTerm) GetNodeEvidence() consensus.NodeEvidence     { return f.evidence }

func (*testTerm) GetPeer(base.NodeID) consensus.PeerView {
	return consensus.PeerView{Message: &controlpb.PeerMessage{}}
}

func (f *testTerm) Propose(change *controlpb.Change) {
	require.Nil(f.t, f.proposed, "at most one change is in flight")
	f.proposed = change
}

func startTestTerm(t *testing.T) *testTerm {
	f := &testTerm{
		t: t, environment: envtest.NewEnvironment(), state: metadatatest.NewState(t), appliedIndex: 1,
		grantor:  mode.NewGrantor(1, 0, func(test func(base.NodeID) bool) bool { return test(1) }),
		lastSent: map[base.NodeID]*controlpb.Envelope{},
	}
	f.state.Stored.StateKey = []byte("key") // Otherwise the leader proposes one first.
	logger, alarms := slog.New(slog.DiscardHandler), &alarm.Set{}
	f.leader = New(f.environment.Now, f.state, f, f, Options{
		Self: f.state.Topology.Nodes[0], Environment: f.environment, Logger: logger, ProcessAlarms: alarms, LearnedRevokedNames: new(topology.NameList),
		Drift:        drift.NewMonitor(drift.File{}, version.GetSupported(), alarms, logger),
		SendEnvelope: func(to base.NodeID, envelope *controlpb.Envelope) { f.lastSent[to] = envelope },
	})
	require.False(t, f.leader.IsReady())
	f.leader.ObserveApplied(f.environment.Now)
	require.True(t, f.leader.IsReady())
	f.environment.Now = f.environment.Now.Add(timing.ReportInterval)
	return f
}

func (f *testTerm) commitChange() {
	require.NotNil(f.t, f.proposed)
	require.NoError(f.t, f.state.ApplyChange(f.proposed))
	f.proposed = nil
	f.appliedIndex++
	f.leader.ObserveApplied(f.environment.Now)
}

// exchangeReport returns the answer to a report from a process of node 7, and then lets the leader decide.
func (f *testTerm) exchangeReport(incarnation base.IncarnationID, report *controlpb.Report) *controlpb.Directive {
	header := &wire.Header{From: base.MakeStoreID(7, 0), Generation: 1, Incarnation: incarnation}
	report.DiskId = 99
	f.leader.ReceiveReport(f.environment.Now, f.state.Topology.FindNode(7), header, report)
	directive := f.lastSent[7].Directive
	f.leader.Advance(f.environment.Now, false)
	return directive
}

// submitRequest forwards request through node 5, and then lets the leader decide.
func (f *testTerm) submitRequest(id uint64, request proto.Message) {
	packed, err := anypb.New(request)
	require.NoError(f.t, err)
	f.leader.ReceiveAdminRequest(f.environment.Now, 5, &controlpb.AdminRequest{Id: id, Request: packed})
	f.leader.Advance(f.environment.Now, false)
}

func TestAdmissionIsSentOnlyAfterItsCommit(t *testing.T) {
	f := startTestTerm(t)
	challenge := f.exchangeReport(1, &controlpb.Report{}).Challenge
	require.Nil(t, f.proposed, "the challenge has not been returned")
	f.exchangeReport(1, &controlpb.Report{Challenge: challenge})
	require.Nil(t, f.exchangeReport(1, &controlpb.Report{Challenge: challenge}).Admission)
	f.commitChange()
	require.EqualValues(t, 1, f.lastSent[7].Directive.Admission.GetStoreSerial())

	require.Nil(t, f.exchangeReport(3, &controlpb.Report{Challenge: challenge}).Admission)
	require.Nil(t, f.proposed, "a challenge admits one process")
}

func TestResentOperationRunsOnce(t *testing.T) {
	f := startTestTerm(t)
	request := &twinkvv1.RecordBackupEventRequest{Detail: "started"}
	f.submitRequest(1, request)
	f.submitRequest(1, request)
	require.Nil(t, f.lastSent[5].AdminResponse, "the change is not committed")
	f.commitChange()
	require.NotNil(t, f.lastSent[5].AdminResponse)
	delete(f.lastSent, 5)
	f.submitRequest(1, request)
	require.NotNil(t, f.lastSent[5].GetAdminResponse())
	require.Nil(t, f.proposed)
}

func TestFenceStopsAdmissionsAndOperations(t *testing.T) {
	f := startTestTerm(t)
	challenge := f.exchangeReport(1, &controlpb.Report{Fenced: true}).Challenge
	f.commitChange()
	require.Contains(t, f.exchangeReport(1, &controlpb.Report{Challenge: challenge}).Refusal, "fenced")
	f.submitRequest(1, &twinkvv1.SetMaintenanceRequest{Enabled: true})
	require.EqualValues(t, codes.FailedPrecondition, f.lastSent[5].AdminResponse.GetCode())
	require.Nil(t, f.proposed)
}

func TestLeaderBehindNodesIsNotReady(t *testing.T) {
	for _, evidence := range []consensus.NodeEvidence{{StateID: base.InitialStateID + 1}, {TopologyVersion: 2}, {SettingsVersion: 2}, {CopyVersion: 1}} {
		f := startTestTerm(t)
		f.evidence = evidence
		require.False(t, f.leader.IsReady(), "evidence=%+v", evidence)
	}
}

// returnRemovalOfAdmittedNode has a controller of the fenced generation report the removal of the node with ID 100, which is down.
func returnRemovalOfAdmittedNode(t *testing.T, role string) *testTerm {
	f := startTestTerm(t)
	stored := f.state.Encode()
	added := proto.CloneOf(stored.Nodes[len(stored.Nodes)-1])
	added.Node.Spec.Id, added.Node.Spec.Name, added.DiskId, added.StoreSerialUnused = 100, "unassigned", 99, false
	added.Node.Spec.Site = uint32(f.state.Topology.PrimarySite.GetOther())
	added.Node.Spec.Role = role
	stored.Generation, stored.Nodes = 2, append(stored.Nodes, added)
	promoted, err := metadata.DecodeState(stored)
	require.NoError(t, err)
	*f.state = *promoted
	removed := proto.CloneOf(added.Node)
	removed.State = uint32(topology.NodeRemoved)
	f.peers = []consensus.PeerView{{
		Node: f.state.Topology.Nodes[1], Header: wire.Header{ClusterID: f.state.Topology.ClusterID, Generation: 1}, IsLive: true,
		Message: &controlpb.PeerMessage{FinalNodes: []*controlpb.Node{removed}},
	}}
	for f.leader.Advance(f.environment.Now, true); f.proposed != nil; f.leader.Advance(f.environment.Now, true) {
		f.commitChange()
	}
	return f
}

// Only a survey could prove that no shard needs the node, and only an operation can wait for one.
func TestRemovalOfFencedGenerationIsNotRepeatedForAdmittedNodeThatIsDown(t *testing.T) {
	f := returnRemovalOfAdmittedNode(t, controlpb.RoleStorage)
	require.Equal(t, topology.NodeDraining, f.state.Topology.FindNode(100).State)
	surveyID, _ := f.leader.roster.GetRemovalSurvey()
	require.Zero(t, surveyID)
}

func TestRemovalOfFencedGenerationIsRepeatedForAdmittedController(t *testing.T) {
	f := returnRemovalOfAdmittedNode(t, controlpb.RoleController)
	require.Equal(t, topology.NodeRemoved, f.state.Topology.FindNode(100).State)
}

func TestMaintenanceEndAloneResetsRecoverDelay(t *testing.T) {
	f := startTestTerm(t)
	f.state.Mode.UnplannedAsyncCount = 3
	f.submitRequest(1, &twinkvv1.SetMaintenanceRequest{})
	require.NotNil(t, f.proposed)
	f.commitChange()
	require.Zero(t, f.state.Mode.UnplannedAsyncCount)
	require.False(t, f.state.Mode.Maintenance)
	f.submitRequest(2, &twinkvv1.SetMaintenanceRequest{})
	require.Nil(t, f.proposed)
}
