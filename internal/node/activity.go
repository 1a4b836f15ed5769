package node

import (
	"time"

	"github.com/puvela/twinkv/internal/node/maintenance"
)

// bulkReadRates give all backups and exports a quarter of one processor while the node applies writes, and half of that
// while those are late.
var bulkReadRates = maintenance.Rates{
	Min: maintenance.ProcessorRate / 8, Loaded: maintenance.ProcessorRate / 4, Idle: maintenance.ProcessorRate / 4,
}

// maxChargedBulkWork bounds the work that one step of such a read is charged for, and so the pause after it.
const maxChargedBulkWork = 25 * time.Millisecond

// IsApplyingWrites reports whether a replica has applied a command in the last one or two seconds.
func (n *Node) IsApplyingWrites() bool {
	return n.store.HasRecentCommand(n.GetSnapshotCatalog().GetNewest().Epoch)
}

// ChargeBulkRead takes the processor time of a step of a backup or an export, and returns the pause before its next one.
func (n *Node) ChargeBulkRead(workDuration time.Duration) time.Duration {
	if !n.IsApplyingWrites() {
		return 0
	}
	n.readClock()
	n.bulkReadPacer.QueueCost(n.now, maintenance.ComputeWorkCost(min(workDuration, maxChargedBulkWork)))
	return max(n.bulkReadPacer.GetStartAt().Sub(n.now), 0)
}
