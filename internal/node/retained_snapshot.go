package node

import "github.com/puvela/twinkv/internal/core/base"

// FindRetainedSnapshot returns the last snapshot of the previous generation at or before unixMilli, or zero if the node
// does not know it, and the shards in which the promotion may have dropped one of its writes.
func (n *Node) FindRetainedSnapshot(unixMilli int64) (_ base.Snapshot, laggingShards []uint32, _ error) {
	found := n.GetSnapshotLineage().FindInPreviousGeneration(unixMilli)
	if found.IsZero() {
		return found, nil, nil
	}
	laggingShards, isKnown, err := n.recovery.ListLaggingShards(found)
	if !isKnown {
		return base.Snapshot{}, nil, err
	}
	return found, laggingShards, nil
}
