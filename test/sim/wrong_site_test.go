package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// storeWrongSite gives leader a configuration that lists member in the other site, and demoted, if any, as a learner.
func storeWrongSite(leader, member, demoted *Process) {
	group := leader.GetGroup(0)
	config := group.GetConfig().Clone()
	config.FindNode(member.Spec.ID).Site = member.Spec.Site.GetOther()
	if demoted != nil {
		config.FindNode(demoted.Spec.ID).Voter = false
	}
	leader.Call(func() {
		group.ForceConfig(group.GetTerm()+1, config, nil)
		group.StartElectionInTerm(group.GetTerm() + 1)
	})
}

// B is recorded in the secondary site, so A and B alone would satisfy the two-site rule behind a cut link.
func TestMemberInWrongSiteIsCorrected(t *testing.T) {
	for name, hasSecondaryVoter := range map[string]bool{"secondary voter": true, "no secondary voter": false} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(c *Cluster, a, b, s, _ *Process) {
				heal := c.Network.CutLink()
				if hasSecondaryVoter {
					storeWrongSite(a, b, nil)
				} else {
					storeWrongSite(a, b, s)
				}
				commit := a.GetGroup(0).GetCommitIndex()
				c.RunFor(time.Second)
				require.Same(t, a, c.FindLeader(0))
				require.Equal(t, commit, a.GetGroup(0).GetCommitIndex(), "one site committed in sync mode")
				heal()
				c.RunOperations(10*time.Second, c.NewPut(0, 1))
				c.WaitUntilSettled()
				c.RunFor(time.Second)
				require.Equal(t, b.Spec.Site, s.InspectDisk().recoverGroup(0).GetConfig().FindNode(b.Spec.ID).Site)
			})
		})
	}
}
