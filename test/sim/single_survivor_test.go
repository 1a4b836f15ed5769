package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/wire"
)

func TestShardPromotedFromOneReplicaRaisesAlarmAndGainsVoter(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, s, l *Process) {
		hasAlarm := func() bool {
			status := c.RunAdmin(&twinkvv1.GetStatusRequest{}).(*twinkvv1.Status)
			return slices.ContainsFunc(status.Alarms, func(raised *twinkvv1.Alarm) bool {
				return raised.Kind == "single-disk" && raised.Node == s.Spec.Name
			})
		}
		spare := c.findSpareSecondary(s, l)
		l.CutPower()
		c.Network.Filter = func(frame *Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
		c.Promote(c.DestroySite(east))
		c.RunOperations(time.Second, c.NewPut(0, 1))
		// The copy must not wait for repair_after.
		c.PollUntil("the new member", 3*time.Second, func() bool { return s.GetGroup(0).GetConfig().FindNode(spare.Spec.ID) != nil })
		require.True(t, hasAlarm())

		c.Network.Filter = nil
		c.PollUntil("the end of the alarm", 20*time.Second, func() bool { return !hasAlarm() })
		require.True(t, spare.GetGroup(0).CanCampaign())
	})
}
