package adminclient

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// makeSyncStatus returns a healthy cluster whose Nodes are east-1 to east-3, and then west-1 to west-3.
func makeSyncStatus() *twinkvv1.Status {
	current := &twinkvv1.Status{Mode: "sync", PrimarySite: "east", SecondarySite: "west", CatchUp: &twinkvv1.CatchUpStatus{}}
	for name := range strings.FieldsSeq("east-1 east-2 east-3 west-1 west-2 west-3") {
		current.Nodes = append(current.Nodes,
			&twinkvv1.NodeStatus{Name: name, Site: name[:4], Role: controlpb.RoleStorage, State: "active", Health: controlpb.HealthUp})
	}
	return current
}

// simulateWait waits for condition in simulated time, while changeStatus turns a healthy status into the current one.
func simulateWait(t *testing.T, condition Condition, changeStatus func(*twinkvv1.Status)) (elapsed time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		start := time.Now()
		err = condition.pollUntilMet(ctx, func(string) {}, func() (*twinkvv1.Status, error) {
			current := makeSyncStatus()
			changeStatus(current)
			return current, nil
		})
		elapsed = time.Since(start)
	})
	return elapsed, err
}

func TestWaitEndsWithTheCauseIfOnlyAnOperatorCanHelp(t *testing.T) {
	const down = controlpb.HealthDown
	rejoin := MakeRejoinCondition(&ExportWatch{})
	for cause, test := range map[string]struct {
		condition    Condition
		changeStatus func(*twinkvv1.Status)
	}{
		"no controller leader":   {rejoin, func(s *twinkvv1.Status) { s.Stale = true }},
		"twinkv maintenance end": {rejoin, func(s *twinkvv1.Status) { s.Mode, s.Maintenance = "async", true }},
		"2 shards unavailable":   {rejoin, func(s *twinkvv1.Status) { s.UnavailableShardCount = 2 }},
		"only 1 of the 3":        {rejoin, func(s *twinkvv1.Status) { s.Mode, s.Nodes[3].Health, s.Nodes[4].Health = "async", down, down }},
		"twinkv dr rejoin":       {SyncCondition, func(s *twinkvv1.Status) { s.Mode, s.AwaitingRejoin = "async", true }},
		"waits for the arbiter":  {AsyncCondition, func(s *twinkvv1.Status) { s.AsyncBlocked, s.WaitingFor = true, "the arbiter" }},
		"no switch is pending":   {AsyncCondition, func(*twinkvv1.Status) {}},
		"no longer draining":     {MakeDrainCondition("east-1"), func(*twinkvv1.Status) {}},
		"start or remove east-2": {MakeDrainCondition("east-1"), func(s *twinkvv1.Status) { s.Nodes[0].State, s.Nodes[1].Health = "draining", down }},
		"none can take the third vote from east-1: add a node to it, or run 'twinkv dr rejoin'": {MakeDrainCondition("east-1"), func(s *twinkvv1.Status) {
			s.Nodes[0].State, s.ThirdVoterShardCount, s.AwaitingRejoin = "draining", 8, true
			s.Nodes[3].Health, s.Nodes[4].Health, s.Nodes[5].Health = down, down, down
		}},
		"none can take the third vote from east-1: add a node to it, or wait until site west is back": {MakeDrainCondition("east-1"), func(s *twinkvv1.Status) {
			s.Nodes[0].State, s.ThirdVoterShardCount = "draining", 8
		}},
		"start or remove east-3": {MakeDrainCondition("east-1"), func(s *twinkvv1.Status) {
			s.Nodes[0].State, s.ThirdVoterShardCount, s.Nodes[2].Health = "draining", 8, down
		}},
		"free disk space on west-3": {MakeDrainCondition("west-1"), func(s *twinkvv1.Status) {
			s.Nodes[3].State, s.Alarms = "draining", []*twinkvv1.Alarm{{Kind: "catch-up-blocked", Node: "west-3"}}
		}},
		"start west-1": {MakeSwitchoverCondition("west"), func(s *twinkvv1.Status) { s.SwitchoverRunning, s.Nodes[3].Health = true, down }},
	} {
		elapsed, err := simulateWait(t, test.condition, test.changeStatus)
		require.ErrorContains(t, err, cause)
		require.LessOrEqual(t, elapsed, blockerTimeout, cause)
	}
}

func TestRejoinBesideDeadNodeWaitsOnlyForTheCatchUp(t *testing.T) {
	const pollCount = 3000
	remainingSize := uint64(pollCount)
	elapsed, err := simulateWait(t, MakeRejoinCondition(&ExportWatch{}), func(current *twinkvv1.Status) {
		current.Nodes[1].Health, current.UnsettledShardCount = controlpb.HealthDown, 40
		current.CatchUp.RemainingBytes, current.CatchUp.ReplicaCount = remainingSize, uint32(min(remainingSize, 1))
		remainingSize--
	})
	require.NoError(t, err)
	require.Equal(t, pollCount*progressInterval, elapsed)
}

func TestWaitEndsDespiteShortGapsOfBlocker(t *testing.T) {
	for _, test := range []struct {
		period          time.Duration
		hasProgress     bool
		expectedElapsed time.Duration
	}{{4 * time.Second, false, blockerTimeout}, {4 * time.Second, true, time.Hour}, {10 * time.Second, false, time.Hour}} {
		condition := Condition{isMet: func(*twinkvv1.Status) (bool, error) { return false, nil }, findBlocker: findMoveBlocker}
		elapsed, err := simulateWait(t, condition, func(s *twinkvv1.Status) {
			s.Operation = "rebalancing"
			if time.Since(time.Now().Truncate(test.period)) < time.Second {
				s.UnavailableShardCount = 1
			}
			if test.hasProgress {
				s.Operation = time.Now().Truncate(2 * time.Second).String()
			}
		})
		require.Error(t, err)
		require.InDelta(t, test.expectedElapsed, elapsed, float64(test.period), "%+v", test)
	}
}

func TestSwitchoverWaitOutlastsStatusWithoutOperation(t *testing.T) {
	elapsed, err := simulateWait(t, MakeSwitchoverCondition("west"), func(s *twinkvv1.Status) { s.SwitchoverRunning = true })
	require.Error(t, err)
	require.InDelta(t, blockerTimeout, elapsed, float64(progressInterval))
}

func TestSwitchoverWaitEndsWithoutProgress(t *testing.T) {
	elapsed, err := simulateWait(t, MakeSwitchoverCondition("west"), func(s *twinkvv1.Status) {
		s.PrimarySite, s.SecondarySite = "west", "east"
		s.SwitchoverRunning, s.Operation = true, "switchover: 0 shards remain"
		if time.Now().Second()%20 == 3 { // A fault that comes and goes is no progress.
			s.UnavailableShardCount = 1
		}
	})
	require.ErrorContains(t, err, "switchover: 0 shards remain")
	require.Less(t, elapsed, 2*blockerTimeout)
}
