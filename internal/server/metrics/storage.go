package metrics

import "github.com/puvela/twinkv/internal/node/diskhealth"

func emitStorage(output emitter, storage *diskhealth.Measurements) {
	output.emitGauge("node_disk_bytes", "Size of the file system that holds the data directory.", float64(storage.Disk.TotalSize))
	output.emitGauge("node_disk_writable_bytes", "Free space that remains until puts are refused.", float64(storage.Disk.GetWritableSize()))
	output.emitGauge("node_state_bytes", "Size of the files of the applied state.", float64(storage.Engine.FileSize))
	output.emitGauge("node_compaction_debt_bytes", "Estimated data that compactions have yet to rewrite.", float64(storage.Engine.CompactionDebt))
	output.emitGauge("node_sublevels", "The highest number of sorted runs that a lookup may have to test.", float64(storage.Engine.RunCount))
	output.emitGauge("node_damaged_replicas", "Replicas with unreadable data that wait for a repair.", float64(storage.DamagedReplicaCount))
	output.emitCounter("damaged_files_total", "Files of the applied state in which damage was found.", uint64(storage.DamagedFileCount))
	output.emitCounter("replica_repairs_total", "Damaged replicas that were replaced by an intact copy.", storage.RepairedReplicaCount)
}
