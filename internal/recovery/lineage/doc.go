// Package lineage compares the logs of one shard across promotions, forced recoveries and imports, and chooses the log from
// which the shard continues. It performs no I/O. The operator's process, the nodes and the controllers share it.
//
// Guarantees:
//   - The result of RankLogs does not depend on the order of its input. Its first log holds every entry that any log with the
//     same recovery number knows to be committed.
//   - A forced term exceeds every earlier term of the shard, so no version is issued twice.
//   - The retained versions of DescribeShard contain that of an acknowledged write exactly if the log holds its entry.
//     The log can also hold another attempt of that request, or its abort, which the old site has replaced.
//
// # The record of recoveries
//
// A promotion, a forced recovery and an import each continue a shard from one log. They drop the entries that it lacks, and
// reuse their indexes. This package compares logs and versions across them.
//
//   - The recovery number is in the upper bits of each entry's term. It ranks logs before any index does.
//   - A shard's Raft configuration, and so each image and stopped store, has the logs from which its last 32 recoveries
//     continued. Retained versions, exports and the report of a repeated command use them. It also has the stores whose
//     replicas the last recovery has detached, for "node remove".
//   - The controllers store the last recovery number of each shard. Recoveries never reuse one, and imports count no
//     earlier store.
//   - The recovery token (core/recoverytoken) is the generation, and the sum of those numbers in it. The topology carries
//     it, and each shard keeps the highest with which it has rejected a write. A write with an outdated token becomes an
//     entry that can only replay its request ID.
//   - The controllers store the missing writes and retired stores of each recovery (controller/losses), for the status and
//     "node purge".
//   - Each storage node stores the layouts, and whether the fenced site has rejoined, for the commands that work without a
//     controller.
//
// A forced entry skips a sixteenth of the unused epochs of its state, because the dead nodes may have published snapshots
// that no survivor knows.
package lineage
