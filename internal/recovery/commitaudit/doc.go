// Package commitaudit finds the multi-tag transactions that a recovery has left in only some shards, from the commit records
// in their histories. It performs no I/O, and repairs nothing.
//
// An audit reads one snapshot, so no earlier intent is still to be resolved. It has two passes over all shards:
//
//  1. Each shard returns one checksum for each commit epoch (Checksums). Those of all shards cancel if its transactions are whole.
//  2. Each shard lists its parts of the other epochs, which a Join matches by attempt.
//
// Guarantees:
//   - The Join lists each attempt with a written part that lacks another, or has one twice, unless 64-bit checksums collide.
//   - It lists no attempt whose commit epoch precedes the history of some shard, because a missing part may have expired.
//   - The memory of the first pass does not depend on the number of transactions.
package commitaudit
