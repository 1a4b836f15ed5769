package sim

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// RestartHistory deletes every key and starts a new workload, because a salvage has deleted keys outside the clients'
// history. The earlier operations remain without outcomes, since their count makes request IDs unique.
func (c *Cluster) RestartHistory() {
	c.Counts["history after a salvage"]++
	for shard := range base.ShardID(c.Options.ShardCount) {
		for index := range KeyCount {
			c.deleteKeyAfterSalvage(shard, index)
		}
	}
	for _, operation := range c.Operations {
		operation.Response, operation.Attempts = nil, nil
	}
	c.earlierLosses, c.confirmedLosses = append(c.earlierLosses, c.confirmedLosses...), nil
	c.StartClients(2, 100*time.Millisecond)
	c.RunFor(2 * time.Second)
}

// deleteKeyAfterSalvage waits for the end of the refusals if the shard has lost every request ID.
func (c *Cluster) deleteKeyAfterSalvage(shard base.ShardID, keyIndex int) {
	const maxRefusalDuration = 20 * time.Minute
	for startedAt := c.now; ; c.RunFor(20 * time.Second) {
		deletion := c.NewWrite(shard, command.Command{Writes: []command.Write{{Key: c.GetKey(shard, keyIndex), Delete: true}}})
		c.RunOperations(time.Minute, deletion)
		status := deletion.Response.Result.Status
		if status == command.StatusApplied {
			return
		}
		if status != command.StatusPartlyReverted || !c.isRequestIDLost(shard, deletion.Command.RequestID) || deletion.StartedAt-startedAt > maxRefusalDuration {
			c.Failf("expected an applied deletion: %s", deletion)
		}
	}
}
