package operations

import (
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

type shardRoles struct {
	Leader         string   `json:"leader"`
	PrimaryVoter   string   `json:"primary_voter"`
	SecondaryVoter string   `json:"secondary_voter"`
	Learner        string   `json:"learner"`
	CurrentLeader  string   `json:"current_leader"`
	Voters         []string `json:"voters"`
	Learners       []string `json:"learners"`
	LogOnlyMembers []string `json:"log_only_members"`
}

func fetchFirstShard(f *e2e.Fixture) shardRoles {
	return e2e.RunJSON[[]shardRoles](f, "shard", "list")[0]
}

func TestShardListShowsActualMembers(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 6})
	f.WaitUntilSettled()
	intended := fetchFirstShard(f)
	require.Equal(t, intended.Leader, intended.CurrentLeader)
	require.ElementsMatch(t, []string{intended.Leader, intended.PrimaryVoter, intended.SecondaryVoter}, intended.Voters)
	require.Equal(t, []string{intended.Learner}, intended.Learners)

	require.NoError(t, f.Cluster.TerminateProcesses(f.Context, intended.Leader))
	actual := fetchFirstShard(f)
	require.Equal(t, intended.Leader, actual.Leader)
	require.Equal(t, intended.PrimaryVoter, actual.CurrentLeader)
	require.Len(t, actual.LogOnlyMembers, 1)
	require.ElementsMatch(t, []string{intended.PrimaryVoter, intended.SecondaryVoter, actual.LogOnlyMembers[0]}, actual.Voters)
	require.ElementsMatch(t, []string{intended.Leader, intended.Learner}, actual.Learners)

	require.NoError(t, f.Cluster.KillProcesses(f.Context, intended.PrimaryVoter, intended.SecondaryVoter))
	leaderless := fetchFirstShard(f)
	require.Empty(t, leaderless.CurrentLeader)
	require.ElementsMatch(t, actual.Voters, leaderless.Voters)
}

// realFaults are those of test/sim/pairs. Each hits primaryNode, or the secondary voter of its shard.
var realFaults = map[string]func(f *e2e.Fixture, primaryNode, secondaryNode string) error{
	"primary-node":   func(f *e2e.Fixture, name, _ string) error { return f.Cluster.KillProcesses(f.Context, name) },
	"secondary-node": func(f *e2e.Fixture, _, name string) error { return f.Cluster.KillProcesses(f.Context, name) },
	"restart": func(f *e2e.Fixture, name, _ string) error {
		if err := f.Cluster.TerminateProcesses(f.Context, name); err != nil {
			return err
		}
		time.Sleep(2 * time.Second)
		return f.Cluster.StartProcesses(f.Context, name)
	},
	"drain": func(f *e2e.Fixture, name, _ string) error {
		_, err := f.Cluster.RunCommand(f.Context, "node", "drain", name, "--no-wait")
		return err
	},
	"controller-leader": func(f *e2e.Fixture, _, _ string) error {
		status, err := f.Cluster.GetStatus(f.Context)
		if err != nil {
			return err
		}
		return f.Cluster.KillProcesses(f.Context, status.Source)
	},
	"link-drop": func(f *e2e.Fixture, _, _ string) error {
		if err := f.Cluster.CutLink(f.Context, link.Cut{}); err != nil {
			return err
		}
		time.Sleep(3 * time.Second)
		return f.Cluster.HealLink(f.Context)
	},
	"link-cut": func(f *e2e.Fixture, _, _ string) error { return f.Cluster.CutLink(f.Context, link.Cut{}) },
	"switchover": func(f *e2e.Fixture, _, _ string) error {
		_, err := f.Cluster.RunCommand(f.Context, "dr", "switchover", "--to", "west")
		return err
	},
}

// runFaultPair starts the second fault 1 s after the first, and waits for both.
func runFaultPair(f *e2e.Fixture, first, second string) {
	shard := fetchFirstShard(f)
	var faults sync.WaitGroup
	faults.Go(func() { assert.NoError(f.T, realFaults[first](f, shard.Leader, shard.SecondaryVoter)) })
	time.Sleep(time.Second)
	assert.NoError(f.T, realFaults[second](f, shard.PrimaryVoter, shard.SecondaryVoter))
	faults.Wait()
}

var printedCommandPattern = regexp.MustCompile("`twinkv ([^`]+)`")

// This is a sample of the pairs that docs/operating/fault-pairs.md marks with a command.
func TestFaultPairsNeedOnlyThePrintedCommand(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"primary-node", "link-cut"} {
		t.Run("primary-node,"+second, func(t *testing.T) {
			t.Parallel()
			f := e2e.Start(t, devcluster.Options{NodeCount: 8})
			f.WaitUntilSettled()
			load := f.StartLoad(200)
			runFaultPair(f, "primary-node", second)
			// The advice names a node after ColdStartGrace, and `dr recover` omits a site after its leases have expired.
			time.Sleep(timing.ColdStartGrace + topology.MakeDefaultSettings().AsyncAfter)
			advice := f.WaitForStatus(func(status *twinkvv1.Status) bool { return !status.Stale && status.UnavailableShardCount > 0 }).Advice
			require.Regexp(t, printedCommandPattern, advice)
			f.RunCommand(strings.Fields(printedCommandPattern.FindStringSubmatch(advice)[1])...)
			f.WaitForStatus(func(status *twinkvv1.Status) bool { return !status.Stale && status.UnavailableShardCount == 0 })
			load.VerifyHistory()

			load = f.StartLoad(200)
			time.Sleep(2 * time.Second)
			report, _ := load.VerifyHistory()
			require.Zero(t, report.ErrorCount, report.Errors)
		})
	}
}

// This is a sample of the pairs that docs/operating/fault-pairs.md marks as failing no write.
func TestFaultPairsFailNoWrite(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{
		{"restart", "link-cut"}, {"link-cut", "restart"}, {"link-drop", "secondary-node"}, {"drain", "primary-node"},
		{"switchover", "controller-leader"}, {"controller-leader", "link-cut"},
	} {
		t.Run(pair[0]+","+pair[1], func(t *testing.T) {
			t.Parallel()
			f := e2e.Start(t, devcluster.Options{NodeCount: 8})
			f.WaitUntilSettled()
			load := f.StartLoad(200)
			runFaultPair(f, pair[0], pair[1])
			time.Sleep(6 * time.Second)
			report, _ := load.VerifyHistory()
			require.Zero(t, report.ErrorCount, report.Errors)
		})
	}
}
