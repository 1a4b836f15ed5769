// Package delta transfers one image chunk to a receiver that has a basis: a copy of the shard from before its last
// forced recovery. Chunk is the sender, and Rebuilder is the receiver.
//
//  1. The summary holds the records that were written after the recovery, the first sketch symbols of all others, and
//     the checksum of the chunk.
//  2. The receiver requests more symbols until it knows how the older records differ from those of its basis.
//  3. It requests the records that its basis lacks, such as those that a dropped write replaced.
//
// The result is the sender's chunk, byte for byte. The basis affects only the cost.
package delta
