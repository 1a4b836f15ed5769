// Package schema defines the keys of the applied state, the encoding of a user's value, and the records of an image chunk.
// It has no state and does no I/O. Every encoding is a stored format: see kv.FormatVersion.
//
// # Keys
//
// Each item has the prefix byte and the fields of a key, and then its value:
//
//   - "d" shard, keyspace, user key: Version (8 bytes), the epoch that wrote it, its deadline and expires_at if it has a
//     ttl, then the value.
//   - "e" shard, keyspace, deadline, user key: Empty. Each replica derives this index from its values, and the leader finds
//     the due keys in it.
//   - "u" shard, keyspace, user key, epoch: The value that the first change of the key in that epoch replaced. With the
//     empty key, then a version and a key: a value that was written and replaced in one epoch, from its first recorded
//     transaction on.
//   - "l" shard, keyspace, user key, epoch: The writes of transactions across shards that this epoch made after their
//     commit epoch.
//   - "t" shard, keyspace, epoch, position: Each written part of such a transaction, and each decision that is forgotten
//     after its epoch.
//   - "c" shard, keyspace, epoch, index: Written, expired and condition keys, the request IDs of restores and reverts, and
//     a record of each transaction with an addition, in log order, for the expiry of history, differences between
//     snapshots, and the transactions of removed writes.
//   - "f" shard, keyspace, epoch, index, sequence: One write of the change feed, while that is enabled. It shares the address
//     of its value.
//   - "r" shard, keyspace, period, request ID: Hash of the command, and its first result. Period 0 never expires: it has
//     the conflicts of "dr reconcile apply", whose position is in the shard's record, and the tombstones of the deletes,
//     conditions and rejections since a promotion.
//   - "z" shard, keyspace, generation, part, index: The removed writes of that promotion. Index 0 lists the keys and
//     request IDs of the part, and each further record shares the address of one value.
//   - "x" shard, keyspace, namespace: The parts of jobs, and the keys that were deleted while a restore or a revert is
//     staged.
//   - "s" shard: Applied index, jobs, configuration, recovery marker, active keyspace, deduplication and expiry clocks,
//     archive and history bounds, the latest changed keys.
//   - "a" shard, index: A run of applied entries that a lagging replica still needs, up to that index.
//   - "n" shard, index: Marks a command that wrote nothing, for "dr reconcile".
//   - "p" shard, index: The part that a step has installed, for "dr reconcile". It is trimmed with the archive.
//   - "i" shard, keyspace: Marks an image in transfer. It is staged in the inactive keyspace, and installed by switching
//     keyspaces.
//   - "m": Format version, deduplication window.
package schema
