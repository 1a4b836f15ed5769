package disks

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func requireRecoveryVerdict(c *sim.Cluster, t *testing.T, expected string, deadNodes ...string) *twinkvv1.ShardRecoveryReport {
	report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
	require.NoError(t, err)
	require.Equal(t, expected, report.Verdict, report.Summary)
	require.Len(t, report.Shards, 1)
	require.Equal(t, expected == verdict.NoDataLoss, report.Shards[0].Complete)
	return report
}

func TestLossOfBothPrimaryVotersInSyncLosesNoWrite(t *testing.T) {
	for name, prepare := range map[string]func(*sim.Cluster, simtest.ShardLayout){
		"first state": func(*sim.Cluster, simtest.ShardLayout) {},
		"idle since an outage": func(c *sim.Cluster, _ simtest.ShardLayout) {
			simtest.CutLinkUntilAsync(c)()
			c.WaitUntilSettled()
		},
		"learner has been down": func(c *sim.Cluster, layout simtest.ShardLayout) {
			layout[topology.SlotLearner].HoldDown()
			c.RunFor(4 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				prepare(c, layout)
				simtest.HoldDownNodes(layout[:topology.SlotSecondaryVoter]...)
				c.RunFor(time.Minute)
				deadNodes := c.MakeImportOptions().DeadNodes
				require.Contains(t, simtest.FetchStatusThrough(layout[topology.SlotSecondaryVoter]).Advice,
					fmt.Sprintf("`twinkv dr recover --dead-nodes %s --confirm-nodes-dead %s`", strings.Join(deadNodes, ","), sim.ClusterName))
				require.Empty(t, requireRecoveryVerdict(c, t, verdict.NoDataLoss, deadNodes...).Shards[0].MissingMembers)
				simtest.RunPuts(c, 1)
				require.Contains(t, requireRecoveryVerdict(c, t, verdict.NoDataLoss, deadNodes...).Summary, "An earlier run")
				require.Empty(t, simtest.FetchStatusThrough(layout[topology.SlotSecondaryVoter]).MissingWrites)
			})
		})
	}
}

// In each case, the last acknowledged write is only on the dead nodes.
func TestRecoveryProvesNothingAboutLostWrite(t *testing.T) {
	for name, loseWrite := range map[string]func(c *sim.Cluster, a, b, s, l *sim.Process) (dead []*sim.Process){
		"one voter in each site": func(c *sim.Cluster, a, b, s, l *sim.Process) []*sim.Process {
			simtest.DropEntriesTo(c, b, l)
			simtest.RunPuts(c, 1)
			return []*sim.Process{a, s}
		},
		"learner has just become the voter": func(c *sim.Cluster, a, b, s, l *sim.Process) []*sim.Process {
			c.Network.Block([]*sim.Process{s}, c.GetNodes())
			c.RunOperations(5*time.Second, c.NewPut(0, 0))
			return []*sim.Process{a, b, l}
		},
		"async that the secondary site has not heard of": func(c *sim.Cluster, a, b, _, _ *sim.Process) []*sim.Process {
			simtest.CutLinkUntilAsync(c)
			simtest.RunPuts(c, 1)
			return slices.DeleteFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return p.GetGroup(0) == nil })
		},
		"uncommitted marker of a deposed leader": func(c *sim.Cluster, a, _, _, _ *sim.Process) []*sim.Process {
			healLink := simtest.CutLinkUntilAsync(c)
			simtest.WaitForThirdVoter(c)
			c.RunFor(2 * time.Second)
			dead := slices.DeleteFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return p == a || p.GetGroup(0) == nil })
			healPartition := c.Network.Block([]*sim.Process{a}, c.SelectProcesses(func(p *sim.Process) bool { return p != a }))
			c.RunFor(2 * time.Second)
			c.RunOperations(30*time.Second, c.NewPut(0, 0))
			simtest.HoldDownNodes(dead...)
			c.RunFor(2 * sim.MaxRetransmissionTime)
			healLink()
			simtest.WaitForState(c, 3)
			healPartition()
			c.RunFor(10 * time.Second)
			return dead
		},
		"async that has ended": func(c *sim.Cluster, a, b, s, l *sim.Process) []*sim.Process {
			simtest.DropReplicationTo(c, s, l)
			c.RunOperations(20*time.Second, c.NewPut(0, 0))
			dead := slices.DeleteFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return p.GetGroup(0) == nil })
			simtest.HoldDownNodes(dead...)
			c.Network.Filter = nil
			simtest.WaitForState(c, 3)
			return dead
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				deadNodes := simtest.HoldDownNodes(loseWrite(c, layout[0], layout[1], layout[2], layout[3])...)
				c.RunFor(2 * time.Second)
				requireRecoveryVerdict(c, t, verdict.PossibleDataLoss, deadNodes...)
			})
		})
	}
}

func TestRecoveryFromDamagedReplicasProvesNothing(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.CheckReplicas()
		deadNodes := simtest.HoldDownNodes(layout[:topology.SlotSecondaryVoter]...)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			p.DamageValue(0, 0)
			p.Storage.State.StartScrub()
		}
		c.RunFor(5 * time.Second)
		options := c.MakeRecoverOptions(deadNodes...)
		options.DryRun = true
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
	})
}

// The operator's machine reaches both sites.
func TestRecoveryOmitsSiteBehindCutLink(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		deadNodes := append(simtest.HoldDownNodes(layout[0]), sim.SiteNames[simtest.West])
		_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
		require.ErrorContains(t, err, "answers with an intact disk")
		heal := c.Network.CutLink()
		c.RunFor(15 * time.Second)
		require.Contains(t, simtest.FetchStatusThrough(layout[1]).Advice, "--dead-nodes "+strings.Join(deadNodes, ","))
		requireRecoveryVerdict(c, t, verdict.PossibleDataLoss, deadNodes...)
		simtest.RunPuts(c, 1)
		heal()
		c.RestoreSite(simtest.East)
		c.Converge()
	})
}

// The shard's only secondary replica is behind the cut link, and the removed node has never had one.
func TestRemovalAfterRecoveryNeedsNoConfirmation(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		recoverFromSecondaryReplicas(c, t, layout)
		c.RunFor(30 * time.Second)
		simtest.CutLinkUntilAsync(c)
		c.RunFor(5 * time.Second)
		spare := simtest.FindSpareSecondary(c, layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner])
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: layout[topology.SlotLearner].Spec.Name}), "--confirm-data-loss")
		require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: spare.Spec.Name}))
	})
}

// The nodes return on new disks, and fail again before any log names their new stores.
func TestLossOfNewDiskListsNoRecoveryOfFormerDisk(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := simtest.LoseWriteBehindCutLink(c)
		deadNodes := simtest.HoldDownNodes(layout[:topology.SlotSecondaryVoter]...)
		heal()
		c.RunFor(3 * time.Second)
		requireRecoveryVerdict(c, t, verdict.PossibleDataLoss, deadNodes...)
		simtest.RunPuts(c, 1)
		requireRecoveryVerdict(c, t, verdict.PossibleDataLoss, deadNodes...) // A rerun lists the first run.

		returned := layout[:topology.SlotSecondaryVoter]
		c.Network.Block(returned, c.GetNodes()) // They reach only the controllers, and get no replica.
		for _, p := range returned {
			p.WipeDisk()
			simtest.Release(p)
			c.WaitUntil("the admission", time.Minute, func() bool { return p.GetNode() != nil && p.GetNode().IsServing() })
		}
		c.RunFor(time.Second)
		simtest.HoldDownNodes(returned...)
		c.RunFor(3 * time.Second)
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
		require.NoError(t, err)
		require.Equal(t, verdict.NoDataLoss, report.Verdict, report.Summary)
		require.Empty(t, report.Shards)
		require.Contains(t, report.Summary, "former disks")
		require.Len(t, c.GetSummary().MissingWrites, 1)
	})
}
