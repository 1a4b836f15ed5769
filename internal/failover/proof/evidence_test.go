package proof

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
)

func makeTime(milliseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(1_800_000_000_000 + milliseconds))
}

// makeSurvivor returns a node whose lease of 4 s was requested at requestedAt, in milliseconds.
func makeSurvivor(activeID, leaseID uint64, requestedAt int64) *failoverpb.NodeState {
	return &failoverpb.NodeState{
		Name: "west-1", ActiveStateId: activeID, DiskCurrent: true,
		Lease: &failoverpb.Lease{StateId: leaseID, RequestedAt: makeTime(requestedAt), Deadline: makeTime(requestedAt + 4000)},
	}
}

// makeEvidence treats the clocks of all survivors as exact.
func makeEvidence(fence *twinkvv1.Fence, states []*failoverpb.NodeState) *evidence {
	view := &failover.ClusterView{
		Topology: &topology.Topology{}, Settings: topology.Settings{ClockMargin: 250 * time.Millisecond},
		Clocks: map[base.NodeID]failover.ClockReading{},
	}
	var survivors []failover.NodeResponse
	for index, state := range states {
		node := topology.Node{ID: base.NodeID(index + 1), Site: lineagetest.SecondarySite}
		survivors, view.Clocks[node.ID] = append(survivors, failover.NodeResponse{Node: node, State: state}), failover.ClockReading{Lease: state.Lease}
	}
	NoteClocks(view, fence, survivors)
	return collectEvidence(view, fence, survivors)
}

// The lease truly ends at 4 s, and the probe is sent at 10 s. Each offset is a clock's error in milliseconds.
func TestLeaseEndsOnClockThatIsFurthestBehind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offsets := rapid.Int64Range(-60_000, 60_000)
		node, grantor, local := offsets.Draw(t, "node"), offsets.Draw(t, "grantor"), offsets.Draw(t, "local")
		reading := failover.AlignLease(&failoverpb.Lease{
			RequestedAt: makeTime(node), Deadline: makeTime(4000 + node),
			RemainingNs: int64(-6 * time.Second), GrantorOffsetNs: (node - grantor) * int64(time.Millisecond),
		}, makeTime(10_000+local).AsTime())
		require.Equal(t, makeTime(4000+min(node, grantor, local)).AsTime(), reading.Lease.Deadline.AsTime())
		require.Equal(t, max(node, grantor, local)-min(node, grantor, local), reading.Offset.Milliseconds())
	})
}

func TestEvaluateEvidence(t *testing.T) {
	type states = []*failoverpb.NodeState
	stoppedAt := func(milliseconds int64) *twinkvv1.Fence {
		return &twinkvv1.Fence{PrimaryStoppedAt: makeTime(milliseconds)}
	}
	inSync := states{makeSurvivor(4, 4, 600), makeSurvivor(4, 4, 600), makeSurvivor(4, 4, 600)}
	for name, test := range map[string]struct {
		fence                     *twinkvv1.Fence
		survivors                 states
		highestUsed, highestAcked base.StateID
		refusal                   string
	}{
		"no evidence":                          {&twinkvv1.Fence{}, inSync, 5, 5, ""},
		"a prepared state":                     {&twinkvv1.Fence{}, states{{ActiveStateId: 2}, {ActiveStateId: 2, PreparedStateId: 3}}, 5, 5, ""},
		"a stop just before the margin":        {stoppedAt(4349), inSync, 5, 4, ""},
		"a stop within the margin":             {stoppedAt(4350), inSync, 5, 5, ""},
		"a whole second that may be too late":  {stoppedAt(4000), inSync, 5, 5, ""},
		"a whole second before the request":    {stoppedAt(0), inSync, 5, 4, ""},
		"a stop before the last grant":         {stoppedAt(349), inSync, 0, 0, "granted a lease after that"},
		"a stop in the future":                 {stoppedAt(60_251), inSync, 0, 0, "later than the current time"},
		"a lease from sync-recover":            {stoppedAt(700), states{makeSurvivor(4, 3, 600)}, 5, 4, ""},
		"one clock that is ahead":              {stoppedAt(9100), states{makeSurvivor(4, 4, 9000), inSync[0], inSync[1]}, 5, 5, ""},
		"a state that the lease excludes":      {stoppedAt(700), states{makeSurvivor(5, 4, 600)}, 0, 0, "node west-1 has activated a later state"},
		"a lease on an unverified disk":        {stoppedAt(700), states{{ActiveStateId: 4, Lease: inSync[0].Lease}}, 5, 5, ""},
		"idle clients last saw async":          {&twinkvv1.Fence{HighestAckedStateId: 2}, inSync, 5, 5, ""},
		"a client refutes an async ID":         {&twinkvv1.Fence{HighestAckedStateId: 2}, states{{ActiveStateId: 3, ClientStateId: 3}}, 0, 0, "a client"},
		"clients saw only sync":                {&twinkvv1.Fence{HighestAckedStateId: 4}, inSync, 5, 4, ""},
		"clients saw the previous state":       {&twinkvv1.Fence{HighestAckedStateId: 3}, inSync, 5, 4, ""},
		"clients saw async":                    {&twinkvv1.Fence{HighestAckedStateId: 5}, inSync, 5, 5, ""},
		"clients saw an impossible state":      {&twinkvv1.Fence{HighestAckedStateId: 6}, inSync, 0, 0, "never prepared"},
		"clients saw a much older state":       {&twinkvv1.Fence{HighestAckedStateId: 1}, inSync, 0, 0, "has activated a later state"},
		"a primary node refutes the clients":   {&twinkvv1.Fence{HighestAckedStateId: 4, PrimaryStateId: 5}, inSync, 0, 0, "node of the primary site"},
		"a controller refutes the clients":     {&twinkvv1.Fence{HighestAckedStateId: 4}, states{{ActiveStateId: 4, ControllerStateId: 5}}, 0, 0, "a controller"},
		"a client refutes the operator":        {&twinkvv1.Fence{HighestAckedStateId: 4}, states{{ActiveStateId: 4, ClientStateId: 5}}, 0, 0, "a client"},
		"a client reports an impossible state": {&twinkvv1.Fence{HighestAckedStateId: 4}, states{{ActiveStateId: 4, ClientStateId: 8, DiskCurrent: true}}, 5, 4, ""},
		"a client reports to an old disk":      {&twinkvv1.Fence{HighestAckedStateId: 4}, states{{ActiveStateId: 4, ClientStateId: 8}}, 0, 0, "a client"},
		"a client cannot refute a proof":       {&twinkvv1.Fence{PrimaryStateId: 4, PrimaryComplete: true}, states{{ActiveStateId: 4, ClientStateId: 5}}, 5, 4, ""},
		"both kinds agree":                     {&twinkvv1.Fence{PrimaryStoppedAt: makeTime(9000), HighestAckedStateId: 4}, inSync, 5, 4, ""},
		"both kinds disagree":                  {&twinkvv1.Fence{PrimaryStoppedAt: makeTime(700), HighestAckedStateId: 5}, inSync, 0, 0, "cannot have started by then"},
		"every primary node is fenced":         {&twinkvv1.Fence{PrimaryStateId: 4, PrimaryComplete: true}, inSync, 5, 4, ""},
		"some primary nodes are fenced":        {&twinkvv1.Fence{PrimaryStateId: 4}, inSync, 5, 5, ""},
	} {
		t.Run(name, func(t *testing.T) {
			test.fence.ConfirmedAt = makeTime(60_000)
			bounds, err := makeEvidence(test.fence, test.survivors).computeBounds()
			if test.refusal != "" {
				require.ErrorIs(t, err, ErrEvidenceRefused)
				require.ErrorContains(t, err, test.refusal)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.highestUsed, bounds.highestUsed)
			require.Equal(t, test.highestAcked, bounds.highestAcked)
			require.Equal(t, test.highestAcked < test.highestUsed && !test.fence.PrimaryComplete, bounds.isAttested)
		})
	}
}
