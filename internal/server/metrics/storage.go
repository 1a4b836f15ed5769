package metrics

import "github.com/puvela/twinkv/internal/node/partition"

func emitStorage(output emitter, storage *partition.StorageMeasurements) {
	output.emitGauge("node_disk_bytes", "Size of the file system that holds the data directory.", float64(storage.Disk.TotalSize))
	output.emitGauge("node_disk_writable_bytes", "Free space that remains until puts are refused.", float64(storage.Disk.GetWritableSize()))
	output.emitGauge("node_damaged_replicas", "Replicas with unreadable data that wait for a repair.", float64(storage.DamagedReplicaCount))
	output.emitCounter("damaged_files_total", "Files of the applied state in which damage was found.", uint64(storage.DamagedFileCount))
	output.emitCounter("replica_repairs_total", "Damaged replicas that were replaced by an intact copy.", storage.RepairedReplicaCount)
}
