// Package lineage compares the logs of one shard across promotions, forced recoveries and imports, and chooses the log from
// which the shard continues. It performs no I/O. The operator's process, the nodes and the controllers share it.
//
// Guarantees:
//   - The result of RankLogs does not depend on the order of its input. Its first log holds every entry that any log with the
//     same recovery number knows to be committed.
//   - A forced term exceeds every earlier term of the shard, so no version is issued twice.
//   - The retained versions of DescribeShard contain that of an acknowledged write exactly if the log holds that write.
//
// # The record of recoveries
//
// A promotion, a forced recovery and an import each continue a shard from one log. They drop the entries that it lacks, and
// reuse their indexes. internal/recovery/lineage compares logs and versions across them.
//
//   - The recovery number, in the upper bits of each term. Stored in: Every entry. Used by: The ranking of logs, before any
//     index.
//   - The log from which each of a shard's last 32 recoveries continued. Stored in: Its Raft configuration, and so each
//     image and stopped store. Used by: Retained versions, exports, and the report of a repeated command.
//   - The stores whose replicas the last recovery has detached. Stored in: The same. Used by: "node remove".
//   - The last recovery number of each shard. Stored in: The controllers. Used by: Recoveries, which never reuse one, and
//     imports, which count no earlier store.
//   - The recovery token: the generation, and the sum of those numbers in it. Stored in: The topology; each shard keeps the
//     highest with which it has rejected a write. Used by: Leaders, through core/recoverytoken. A write with an outdated
//     token becomes an entry that can only replay its request ID.
//   - The missing writes and retired stores of each recovery. Stored in: The controllers (controller/losses). Used by: The
//     status, the next step (controller/nextstep) and "node purge".
//   - Whether the fenced site has rejoined, and the layouts. Stored in: Each storage node. Used by: The commands that work
//     without a controller.
//
// A forced entry skips a sixteenth of the unused epochs of its state, because the dead nodes may have published snapshots
// that no survivor knows.
package lineage
