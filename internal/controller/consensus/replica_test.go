package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/env/envtest"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// testProcess is a Host without decisions.
type testProcess struct {
	*Replica
	environment *envtest.Environment
	directory   disk.FS
	isIsolated  bool
}

func (*testProcess) BeginLeadership(env.Instant, *Leadership) {}
func (*testProcess) EndLeadership()                           {}
func (*testProcess) GetChallenge(base.NodeID) (uint64, bool)  { return 0, false }
func (*testProcess) CompleteHeartbeat(*controlpb.PeerMessage) {}
func (*testProcess) CheckMembership(*topology.Topology) error { return nil }

// testGroup runs the three controllers of the primary site.
type testGroup struct {
	t *testing.T
	// processes is indexed by node ID less one.
	processes []*testProcess
	// nodeClusterID is what the secondary site's storage nodes report.
	nodeClusterID base.ClusterID
}

func startTestGroup(t *testing.T, nodeClusterID base.ClusterID) *testGroup {
	g := &testGroup{t: t, nodeClusterID: nodeClusterID}
	for index := range 3 {
		p := &testProcess{environment: envtest.NewEnvironment()}
		// Each process needs its own disk ID and incarnation.
		*p.environment.GetRandom() = *rand.New(rand.NewPCG(1, uint64(index)))
		p.directory = disk.NewMemory(p.environment.GetRandom())
		g.processes = append(g.processes, p)
		g.openReplica(index)
	}
	g.runFor(timing.FailoverInterval)
	return g
}

func (g *testGroup) openReplica(index int) {
	spec, p := metadatatest.MakeSpec(), g.processes[index]
	var err error
	p.Replica, err = Open(p.environment, p.directory, p, Options{
		Self: spec.Nodes[index], Spec: spec, Versions: version.GetSupported(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(g.t, err)
}

func (g *testGroup) runFor(duration time.Duration) {
	const stepsPerTick = 5
	for step := range stepsPerTick * int(duration/timing.TickInterval) {
		for _, p := range g.processes {
			p.environment.Now = p.environment.Now.Add(timing.TickInterval / stepsPerTick)
			p.ReadClock()
		}
		for _, p := range g.processes {
			if p.environment.StopCause == nil {
				g.advanceProcess(p, step%stepsPerTick == 0)
			}
		}
	}
}

func (g *testGroup) advanceProcess(p *testProcess, isTick bool) {
	if isTick {
		p.ObserveClusterID(&wire.Header{From: base.MakeStoreID(7, 0), ClusterID: g.nodeClusterID})
		p.ObserveClusterID(&wire.Header{From: base.MakeStoreID(8, 0), ClusterID: g.nodeClusterID})
		p.Tick()
	}
	if p.GetState() != nil {
		p.ApplyCommitted()
	}
	p.Flush()
	for p.environment.RunNextTask() {
	}
	for _, frame := range p.environment.Frames {
		if p.isIsolated || int(frame.To) > len(g.processes) || g.processes[frame.To-1].isIsolated {
			continue
		}
		header, payload, err := wire.DecodeFrame(frame.Data)
		require.NoError(g.t, err)
		var envelope controlpb.Envelope
		require.NoError(g.t, proto.Unmarshal(payload, &envelope))
		require.NoError(g.t, g.processes[frame.To-1].ReceivePeerMessage(&header, envelope.Peer))
	}
	p.environment.Frames = nil
}

func (g *testGroup) requireLeader() *testProcess {
	leaders := slices.DeleteFunc(slices.Clone(g.processes), func(p *testProcess) bool { return p.leadership == nil })
	require.Len(g.t, leaders, 1)
	return leaders[0]
}

func makeModeChange(id uint64) *controlpb.Change {
	return &controlpb.Change{Mode: &controlpb.ModeState{ActiveId: id}}
}

func TestCommittedChangeSurvivesRestartOfAll(t *testing.T) {
	g := startTestGroup(t, 0)
	leadership := g.requireLeader().leadership
	leadership.ConfirmGeneration()
	leadership.Propose(makeModeChange(5))
	require.False(t, leadership.CanPropose())
	g.runFor(timing.FailoverInterval)
	for index, p := range g.processes {
		require.True(t, p.isGenerationConfirmed)
		require.NoError(t, p.Close())
		g.openReplica(index)
	}
	// Voters that start at the same instant split the first vote, because only known peers stagger a campaign.
	g.runFor(2 * timing.FailoverInterval)
	for _, p := range g.processes {
		require.EqualValues(t, 5, p.GetState().Mode.ActiveID)
	}
	require.False(t, g.requireLeader().leadership.IsGenerationConfirmed(), "a promotion may have taken place")
}

func TestEmptyControllersCreateNoSecondCluster(t *testing.T) {
	g := startTestGroup(t, 77)
	g.runFor(2 * timing.BootstrapRetryTimeout)
	for _, p := range g.processes {
		require.Nil(t, p.GetState())
	}
}

func TestSuccessorOfIsolatedLeaderKnowsItsLastGrant(t *testing.T) {
	g := startTestGroup(t, 0)
	first := g.requireLeader()
	leadership, requestedAt := first.leadership, first.now
	leadership.GetGrantor().RequestLease(requestedAt, mode.Grant{Node: 7})
	g.runFor(2 * timing.TickInterval)
	require.Len(t, leadership.TakeGrants(), 1)

	first.isIsolated = true
	leadership.GetGrantor().RequestLease(first.now, mode.Grant{Node: 8})
	leadership.Propose(makeModeChange(5))
	g.runFor(timing.FailoverInterval)
	require.Empty(t, leadership.TakeGrants())
	require.False(t, leadership.IsCurrent())
	require.Equal(t, base.InitialStateID, first.GetState().Mode.ActiveID)

	lastGrant, isKnown := g.requireLeader().leadership.GetGrantor().GetLastGrant()
	require.True(t, isKnown)
	require.GreaterOrEqual(t, lastGrant, requestedAt)
	require.Less(t, lastGrant, requestedAt.Add(timing.TickInterval))
}

func TestRolledBackDiskStopsItsProcess(t *testing.T) {
	g := startTestGroup(t, 0)
	victim := g.processes[2]
	backup := victim.directory.(*disk.Memory).Clone()
	g.requireLeader().leadership.Propose(makeModeChange(5))
	g.runFor(timing.FailoverInterval)
	victim.directory = backup
	g.openReplica(2)
	g.runFor(timing.FailoverInterval)
	require.ErrorIs(t, victim.environment.StopCause, ErrRebuildRequired)
	require.False(t, victim.IsActive())
}
