package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

func makeTime(milliseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(1_800_000_000_000 + milliseconds))
}

// makeSurvivor returns a node whose lease of 4 s was requested at requestedAt, in milliseconds.
func makeSurvivor(activeID, leaseID uint64, requestedAt int64) *failoverpb.NodeState {
	return &failoverpb.NodeState{
		Name: "west-1", ActiveStateId: activeID,
		Lease: &failoverpb.Lease{StateId: leaseID, RequestedAt: makeTime(requestedAt), Deadline: makeTime(requestedAt + 4000)},
	}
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
		"no evidence":                         {&twinkvv1.Fence{}, inSync, 5, 5, ""},
		"a prepared state":                    {&twinkvv1.Fence{}, states{{ActiveStateId: 2}, {ActiveStateId: 2, PreparedStateId: 3}}, 5, 5, ""},
		"a stop just before the margin":       {stoppedAt(4349), inSync, 5, 4, ""},
		"a stop within the margin":            {stoppedAt(4350), inSync, 5, 5, ""},
		"a whole second that may be too late": {stoppedAt(4000), inSync, 5, 5, ""},
		"a whole second before the request":   {stoppedAt(0), inSync, 5, 4, ""},
		"a stop before the last grant":        {stoppedAt(349), inSync, 0, 0, "granted a lease that node west-1 requested"},
		"a stop in the future":                {stoppedAt(60_251), inSync, 0, 0, "later than the current time"},
		"a lease from sync-recover":           {stoppedAt(700), states{makeSurvivor(4, 3, 600)}, 5, 4, ""},
		"one clock that is ahead":             {stoppedAt(9100), states{makeSurvivor(4, 4, 9000), inSync[0], inSync[1]}, 5, 5, ""},
		"a state that the lease excludes":     {stoppedAt(700), states{makeSurvivor(5, 4, 600)}, 0, 0, "cannot have started by then"},
		"clients saw only sync":               {&twinkvv1.Fence{HighestAckedStateId: 4}, inSync, 5, 4, ""},
		"clients saw the previous state":      {&twinkvv1.Fence{HighestAckedStateId: 3}, inSync, 5, 4, ""},
		"clients saw async":                   {&twinkvv1.Fence{HighestAckedStateId: 5}, inSync, 5, 5, ""},
		"clients saw an impossible state":     {&twinkvv1.Fence{HighestAckedStateId: 6}, inSync, 0, 0, "cannot have used one above 5"},
		"clients saw a much older state":      {&twinkvv1.Fence{HighestAckedStateId: 1}, inSync, 0, 0, "looks outdated"},
		"every primary node is fenced":        {&twinkvv1.Fence{PrimaryStateId: 4, PrimaryComplete: true}, inSync, 5, 4, ""},
		"some primary nodes are fenced":       {&twinkvv1.Fence{PrimaryStateId: 4}, inSync, 5, 5, ""},
	} {
		t.Run(name, func(t *testing.T) {
			test.fence.ConfirmedAt = makeTime(60_000)
			bounds, err := evaluateEvidence(test.fence, test.survivors, 250*time.Millisecond)
			if test.refusal != "" {
				require.ErrorIs(t, err, ErrEvidenceRefused)
				require.ErrorContains(t, err, test.refusal)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.highestUsed, bounds.highestUsed)
			require.Equal(t, test.highestAcked, bounds.highestAcked)
		})
	}
}
