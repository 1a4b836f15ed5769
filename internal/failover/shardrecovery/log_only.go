package shardrecovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// ErrLogDisconnected refuses a recovery that would delete such entries from a running node without a confirmation (I11).
var ErrLogDisconnected = errors.New("a third voter's log does not connect to any surviving replica with data")

// describeDisconnectedLogs returns a clause about the entries that choices delete from running nodes, or "" if there are none.
func describeDisconnectedLogs(view *failover.ClusterView, choices []lineage.Choice, logsByShard [][]lineage.ReplicaLog) string {
	var names []string
	shardCount := 0
	for _, choice := range choices {
		nodes := choice.ListDisconnectedVoters(logsByShard[choice.Log.Shard])
		for _, id := range nodes {
			names = append(names, view.GetNodeName(id))
		}
		shardCount += min(len(nodes), 1)
	}
	if shardCount == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf("the recovery also deletes any later writes of %d shards from the third voters on %s, which lack the entries before them",
		shardCount, strings.Join(slices.Compact(names), ", "))
}

// readLogStarts sets the PreviousTerm of the log-only logs.
func readLogStarts(c *failover.Coordinator, view *failover.ClusterView, logsByShard [][]lineage.ReplicaLog) error {
	nodes, err := c.RunStep(view, view.ListIntact(0, 1),
		&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{LogStarts: true}}})
	for _, node := range nodes {
		for _, start := range node.LogStarts {
			for index := 0; int(start.Shard) < len(logsByShard) && index < len(logsByShard[start.Shard]); index++ {
				if log := &logsByShard[start.Shard][index]; log.ID.GetStore() == node.GetStore() && log.Committed.IsLogOnly {
					log.FirstIndex, log.PreviousTerm = base.LogIndex(start.Index)+1, base.Term(start.Term)
				}
			}
		}
	}
	return err
}
