package datadir

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
)

// LogOwner is the process that has written a write-ahead log. A field is zero if the log does not show it.
type LogOwner struct {
	NodeID    base.NodeID
	ClusterID base.ClusterID
}

// CheckNodeID fails if the log belongs to another process than expected.
func (o LogOwner) CheckNodeID(expected base.NodeID) error {
	if o.NodeID != 0 && o.NodeID != expected {
		return fmt.Errorf("the data directory belongs to another process: its log has id=%d, expected %d",
			o.NodeID, expected)
	}
	return nil
}
