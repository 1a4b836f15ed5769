package availability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The first call precedes the node's detection of the outage, and the others follow it.
func TestShardAccessWithoutControllersIsAuditedLater(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, _ []*sim.Process) {
		node := c.GetSiteNodes(simtest.West)[0]
		for _, p := range c.GetControllers() {
			p.Kill()
		}
		for _, actor := range []string{"first@host:1", "second@host:1", "second@host:2"} {
			node.Call(func() {
				node.GetNode().GetAgent().RecordAuditEvent(actor, &twinkvv1.RecordBackupEventRequest{
					Action: twinkvv1.AuditAction_AUDIT_ACTION_SHARD_ACCESS, Method: "CopyShard", Detail: "called CopyShard",
				})
			})
			c.RunFor(10 * time.Second)
		}
		node.Kill()
		node.Start()
		sim.MakeGroupStart(c.GetControllers())()
		c.RunFor(15 * time.Second)
		events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
		events = slices.DeleteFunc(events, func(event *twinkvv1.AuditEvent) bool {
			return event.Action != twinkvv1.AuditAction_AUDIT_ACTION_SHARD_ACCESS
		})
		require.Len(t, events, 2)
		for index, expectedActor := range []string{"first@host:1", "second@host:1"} {
			require.Equal(t, expectedActor, events[index].Actor)
			require.Contains(t, events[index].Detail, "first at ")
		}
	})
}
