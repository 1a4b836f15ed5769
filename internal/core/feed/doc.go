// Package feed defines what a storage node and a consumer of the change feed exchange. It performs no I/O.
//
// A consumer is at a snapshot. It asks any node for the later ones (BoundsRequest), chooses one, and reads the Window between
// the two from one replica of each shard (ReadRequest). A node keeps no state for a consumer.
//
// Guarantees:
//   - The Records and Sums of all shards in a Window turn the state at Window.From into that at Window.To, except for the
//     keys of a KindReset. Each applied transaction is in exactly one of a series of adjacent windows, with all its parts.
//   - A ShardReader has the records in log order, which orders the writes of each key. Additions with OperationDelta commute.
//   - Within a generation, every replica of a shard returns the same items, so a ShardReader may continue at another one.
//   - A replica that may lack an item of a Window refuses it.
//   - No promotion takes back a snapshot up to Bounds.SafeEpoch while the disks of the secondary site survive. Otherwise
//     the consumer gets StatusDropped.
//   - A node lists no snapshot after one that the cluster's history lacks, in whichever generation.
package feed
