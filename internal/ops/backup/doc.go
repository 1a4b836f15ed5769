// Package backup copies the keys and request IDs of a running cluster into a directory, and from there into any cluster.
//
// A backup is one snapshot of all shards, which holds every write acknowledged before the backup started. An
// incremental backup holds the changes since the snapshot of another backup. A directory with a manifest is complete and
// durable. Restore checks every file that it needs before its first write. Revert returns keys to a snapshot in place.
//
// # Incremental backups
//
// Only the manifest of the base is read. If the base is within history_retention, the nodes read the changed keys and the
// recent request IDs, and the backup holds each changed key at each snapshot. With an older base, the nodes read
// everything, and the backup holds the changed values and the names of the other keys. That also applies to shards after
// low disk space, a salvage or a forced recovery, which scanned_shard_count counts. If no reachable node knows the base,
// the backup holds everything. A node knows the last 4,096 backups that started while it was up. Nodes read blocks of about
// 4 KiB, so a few scattered changes cost many times their size.
//
// # Restores and reverts
//
//  1. Shards stage the data where no reader sees it. If the command dies, they delete it within 10 minutes.
//  2. Shards validate that no client has changed those keys, or repeated a request of the backup. The prefix is unavailable
//     from here on. If the command dies, the keys return unchanged after about 5 s.
//  3. One entry commits, and shards install the data. The cluster finishes this without the command, also after a
//     promotion.
//
// With --overwrite or --prefix, the command keeps the target's keys in memory for the shards in progress: "1 / gcd(source
// count, target count)" of all keys, if the shard counts differ. It counts keys that the backup lacks as extra. The
// highest_state_id of a restore or a revert tells whether a later promotion's report concerns it.
//
// A change is refused if it could split a transaction:
//
//   - For "revert --prefix", keys of one tag inside and outside the prefix changed in the same snapshot interval, by
//     restores, reverts or "dr reconcile apply", or before the shard's oldest request ID.
//   - For "restore --prefix", a restored key shares its tag with a key outside the prefix, in the backup or the target.
//   - For "restore --overwrite", a key that would stay shares a tag with a restored one.
//   - Some keys or shards would stay, and the backup or the shards have had a multi-tag transaction.
//   - The snapshot has a part of a transaction, or has a restore or a revert of those keys in only some shards. A shard
//     remembers 32 of those.
//
// A retry also fails with partly_reverted after a write to a key that a salvage lost, or to an extra key that --overwrite
// kept. Without --delete-extra-keys, so does that of every write that may have been replaced, once a shard exceeds 128 KiB
// of extra keys, or 10,000 of both kept and restored tags.
//
// With another shard count, each ID is copied to "target count / gcd(source count, target count)" shards. A restore that
// needs more than 16 copies of each and 50 million in total is refused: choose counts with a large common divisor, or pass
// --discard-request-ids.
//
// # Reading
//
// At most 4 shards are read from each node at a time. A shard is read from the primary site only if the secondary lacks the
// snapshot after 2 s, which primary_shard_count counts. The nodes keep the snapshot until a minute after the command is
// killed or suspended. "backup list" searches four levels below its directories.
//
// A restore into the backup's own cluster continues its versions. It raises them instead if the target has lower versions,
// or never had the snapshot, as after a start from copied disks. The last two phases of a restore or a revert pause
// snapshots, so outside sync, requests that require both sites wait too. A restore writes each byte at least twice on every
// replica, and sends it across the link once. An idle node, or any node with --unthrottled, uses up to four processors for
// each backup.
package backup
