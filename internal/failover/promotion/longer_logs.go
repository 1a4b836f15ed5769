package promotion

import (
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// During a switchover, the promoted site can have log-only voters. A shard continues only from a replica with data, so the
// promotion deletes their later entries, which can be the last copy of an acknowledged write (I11).

// ErrLongerLogsDropped is the ErrShardsUncovered of shards whose best log is on a log-only voter.
var ErrLongerLogsDropped = fmt.Errorf("%w or a replica with their last writes", ErrShardsUncovered)

func checkLongerLogs(coverage SiteCoverage) error {
	if len(coverage.longerLogNodes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the promotion would delete the writes that site %s has only in the logs of the third voters on %s",
		ErrLongerLogsDropped, coverage.Site, strings.Join(coverage.longerLogNodes, ", "))
}

// findLongerLogNodes returns the names of the nodes with a log-only voter that is ahead of every replica with data.
func findLongerLogNodes(view *failover.ClusterView, logsByShard [][]lineage.ReplicaLog) (names []string) {
	for _, logs := range logsByShard {
		if len(logs) > 0 {
			for _, log := range lineage.ListLongerLogs(logs) {
				names = append(names, view.GetNodeName(log.ID.GetNode()))
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
