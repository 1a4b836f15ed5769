package sim

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// restartHistory deletes every key and starts a new workload, because a salvage has deleted keys outside the clients'
// history. The earlier operations remain without outcomes, since their count makes request IDs unique.
func (c *Cluster) restartHistory() {
	c.counts["history after a salvage"]++
	for shard := range base.ShardID(c.Options.ShardCount) {
		for index := range KeyCount {
			deletion := command.Command{Writes: []command.Write{{Key: c.GetKey(shard, index), Delete: true}}}
			c.RunOperations(time.Minute, c.NewWrite(shard, deletion))
		}
	}
	for _, operation := range c.Operations {
		operation.Response, operation.Attempts = nil, nil
	}
	c.earlierLosses, c.confirmedLosses = append(c.earlierLosses, c.confirmedLosses...), nil
	c.StartClients(2, 100*time.Millisecond)
	c.RunFor(2 * time.Second)
}
