package moveplanner

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// computeReplicaSize returns the mean size of a replica on the nodes that report their disks.
func computeReplicaSize(sessions *session.Table) int64 {
	var storedSize, replicaCount int64
	for _, s := range sessions.IterateStorageNodes {
		if load := s.Report.Load; load.GetDisk() != nil {
			storedSize, replicaCount = storedSize+load.Disk.StoredBytes, replicaCount+int64(countCurrentReplicas(load))
		}
	}
	return storedSize / max(replicaCount, 1)
}

func countCurrentReplicas(load *controlpb.Load) int {
	return int(load.GetReplicaCount()) - int(load.GetTemporaryCount()) - int(load.GetCatchUpCount())
}

// setDiskSpace adds the disk of load to node.
func setDiskSpace(node *placement.Node, load *controlpb.Load, replicaSize int64, shardCount int) {
	if reported := load.GetDisk(); reported != nil {
		disk := placement.Disk{ReplicaCount: node.CurrentCount, StoredSize: reported.StoredBytes, SpareSize: reported.SpareBytes}
		node.HasReplicaLimit, node.ReplicaLimit = true, disk.ComputeReplicaLimit(replicaSize, shardCount)
	}
	node.IsWithdrawn = load.GetWithdrawn()
}
