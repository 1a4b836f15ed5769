package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

// S reboots before it receives the entry that returns its vote. A needs that vote, and S withholds it without B (I9).
func TestAlarmNamesLearnerThatWithholdsVote(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		a, b, s := layout[0], layout[1], layout[2]
		heal := c.Network.CutLink()
		c.waitForThirdVoter()
		layout[3].Kill()
		heal()
		c.WaitUntil("the return of the vote", time.Minute, func() bool { return isVoterIn(a.GetGroup(0), s) })
		s.CutPower()
		b.CutPower()
		c.RunFor(10 * time.Second)
		c.startAllExcept(b)
		c.PollUntil("the alarm of S", 20*time.Second, func() bool {
			return slices.ContainsFunc(c.GetSummary().GetAlarms(), func(raised *twinkvv1.Alarm) bool {
				return raised.Kind == "disk-unverified" && raised.Node == s.Spec.Name && strings.Contains(raised.Detail, b.Spec.Name)
			})
		})
		require.False(t, s.GetGroup(0).CanCampaign())
		require.Nil(t, c.FindLeader(0))
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: s.Spec.Name, ClusterName: ClusterName})
		c.RunOperations(availabilityTimeout, c.NewPut(0, 0))
		b.Start()
	})
}

func TestFenceNamesNodesWithEmptyDirectories(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		evidence := c.DestroySite(east)
		for _, p := range c.GetSiteNodes(west) {
			p.UnmountDisk()
			p.Start()
		}
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(evidence)
		require.ErrorIs(t, err, failover.ErrUnreachable)
		require.ErrorContains(t, err, "the data directories of n3, n4 are empty")
	})
}
