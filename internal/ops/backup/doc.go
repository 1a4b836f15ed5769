// Package backup copies the keys and request IDs of a running cluster into a directory, and from there into any cluster.
//
// A backup is one snapshot of all shards, which holds every write acknowledged before the backup started. An
// incremental backup holds the changes since the snapshot of another backup. A directory with a manifest is complete and
// durable. Restore checks every file that it needs before its first write. Revert returns keys to a snapshot in place.
//
// # Restores and reverts
//
//   - staged: shards store the data where no reader sees it. Clients: Unaffected. If the command dies: Shards delete the
//     data within 10 minutes.
//   - validated: shards check that no client has changed those keys, or repeated a request of the backup. Clients: The
//     prefix is unavailable. If the command dies: The keys return unchanged after about 5 s.
//   - One entry commits, and shards install the data. Clients: A shard refuses requests for about 50 ms (1 MB) to 2 s (200
//     MB), or 7 s with a request ID for each key. If the command dies: The cluster finishes the change, also after a
//     promotion.
//
// With --overwrite or --prefix, the command keeps the target's keys in memory for the shards in progress: "1 / gcd(source
// count, target count)" of all keys, if the shard counts differ. It counts keys that the backup lacks as extra. The
// highest_state_id of a restore or a revert tells whether a later promotion's report concerns it.
//
//   - "revert --prefix": keys of one tag inside and outside the prefix changed in the same snapshot interval, by restores,
//     reverts or "dr reconcile apply", or before the shard's oldest request ID. Action: Use a shorter prefix, or
//     --all-keys.
//   - "restore --prefix": a restored key shares its tag with a key outside the prefix, in the backup or the target. Action:
//     Use a shorter prefix, or none.
//   - "restore --overwrite": a key that would stay shares a tag with a restored one. Action: Pass --delete-extra-keys.
//   - --prefix, skipped shards, or --overwrite that leaves extra keys, if the backup or the shards have had a multi-tag
//     transaction. Action: Restore or revert all keys.
//   - The snapshot has a restore or a revert of those keys in only some shards (a shard remembers 32), or part of a
//     transaction. Action: Choose another time.
//
// The last case includes a write to a key that a salvage lost, or to an extra key that --overwrite kept. Without
// --delete-extra-keys, it includes every write that may have been replaced, once a shard exceeds 128 KiB of extra keys, or
// 10,000 of both kept and restored tags.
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
