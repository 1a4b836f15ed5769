package node

import "github.com/puvela/twinkv/internal/core/base"

// FindRetainedSnapshot returns the previous generation's last snapshot at or before unixMilli. It returns the zero value
// unless the node knows that snapshot, and that the promotion has kept all its writes.
func (n *Node) FindRetainedSnapshot(unixMilli int64) (base.Snapshot, error) {
	found := n.GetSnapshotCatalog().FindInPreviousGeneration(unixMilli)
	if found.IsZero() {
		return found, nil
	}
	if isRetained, err := n.recovery.RetainsSnapshot(found); !isRetained {
		return base.Snapshot{}, err
	}
	return found, nil
}
