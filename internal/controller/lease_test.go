package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/test/sim"
)

func setAsyncAfter(t *testing.T, c *sim.Cluster, asyncAfter time.Duration) {
	_, err := callAdmin(c, c.GetSiteNodes(east)[0], &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{
		AsyncAfterMs: asyncAfter.Milliseconds(), MaxWriteStallMs: (asyncAfter + 6*time.Second).Milliseconds(),
	}})
	require.NoError(t, err)
	c.RunFor(2 * time.Second)
}

// joinAlarmDetails returns the details of all alarms of kind.
func joinAlarmDetails(status *twinkvv1.Status, kind string) string {
	var details []string
	for _, raised := range status.Alarms {
		if raised.Kind == kind {
			details = append(details, raised.Detail)
		}
	}
	return strings.Join(details, "\n")
}

// A node that is down during the whole change was never granted a long lease, so it delays nothing.
func TestRevertedAsyncAfterTakesEffectAtOnce(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		c.GetSiteNodes(west)[0].Kill()
		setAsyncAfter(t, c, 24*time.Hour)
		require.EqualValues(t, 24*time.Hour, c.GetSiteNodes(west)[1].InspectDisk().GetAgentRecord().LeaseNs)
		setAsyncAfter(t, c, 4*time.Second)
		require.EqualValues(t, 4000, fetchStatus(t, c, c.GetSiteNodes(east)[0]).LongestLeaseMs)
		lease := c.GetSiteNodes(west)[1].GetNode().GetAgent().GetLease()
		require.LessOrEqual(t, lease.Remaining, 4*time.Second)
		c.Network.CutLink()
		waitForState(c, 2, 4200*time.Millisecond)
	})
}

func TestLongLeaseOfUnreachableNodeIsHonoredAndShown(t *testing.T) {
	for name, endLease := range map[string]func(t *testing.T, c *sim.Cluster, holder *sim.Process){
		"release": func(t *testing.T, c *sim.Cluster, holder *sim.Process) {
			holder.Start()
			waitForState(c, 2, 2*time.Second)
			lease := holder.GetNode().GetAgent().GetLease()
			require.Negative(t, lease.Remaining)
			require.True(t, lease.Deadline.Before(c.GetWallTime()))
		},
		"expiry after a removal": func(t *testing.T, c *sim.Cluster, holder *sim.Process) {
			c.HasChangedNodes = true
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: holder.Spec.Name})
			require.Greater(t, waitForState(c, 2, 45*time.Second), 30*time.Second)
		},
		"expiry": func(t *testing.T, c *sim.Cluster, _ *sim.Process) {
			require.Greater(t, waitForState(c, 2, 45*time.Second), 30*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
				holder := c.GetSiteNodes(west)[0]
				setAsyncAfter(t, c, time.Minute)
				holder.Kill()
				setAsyncAfter(t, c, 4*time.Second)
				c.GetControllerLeader().Kill()
				_, err := callAdmin(c, c.GetSiteNodes(east)[0], &twinkvv1.SetMaintenanceRequest{Enabled: true})
				require.NoError(t, err)
				c.RunFor(20 * time.Second)
				status := fetchStatus(t, c, c.GetSiteNodes(east)[0])
				require.EqualValues(t, 1, status.StateId)
				require.EqualValues(t, 60_000, status.LongestLeaseMs)
				require.Regexp(t, "up to 1m0s instead of async_after=4s.*: "+holder.Spec.Name+"$", joinAlarmDetails(status, "long-lease"))
				endLease(t, c, holder)
			})
		})
	}
}
