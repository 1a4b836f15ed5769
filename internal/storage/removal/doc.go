// Package removal is the replicated state of the removals in one shard. A removal returns the shard to the consistent
// point of a promotion, and keeps the later writes where no reader sees them.
//
// The forced configuration of the promotion starts it, and locks the shard. The promoting command has no further role:
// whoever leads the shard plans steps from its history, and appends them (command.RemovalStep, package removaldriver).
//
//	forced configuration → RemovalStoring → RemovalUndoing → RemovalDone ─release→ deleted
//
// Guarantees:
//   - The State and the stored writes are a function of the log. Images and checksums include them, so every replica has
//     them, also after a repair, an import or another promotion.
//   - No key changes before all removed writes are stored. They share the space of the values in the history.
//   - No command changes or reads a key from the forced configuration until the last step. A job that is running at the
//     promotion ends first (package staging), so it is kept or removed whole.
//   - A step reads all its inputs before it writes. After each, a key has its last write or its state at the point.
//   - A new leader repeats the current phase from its start, because the histories of two replicas differ in their encoding.
//   - Only a release deletes stored writes. It follows their reapplication, or the acceptance of their loss.
//
// A salvage drops the history, and so abandons a running removal. Writes that were stored completely remain stored.
//
// # Transactions in the export
//
// A conflict stops only the later transactions that build on its keys. Expirations are omitted.
//
//   - A transaction with an addition, or one that "apply" or a resolution has executed, is exported by itself, with its
//     deltas, bounds and request ID.
//   - Any other is exported together with those of its epoch, normally a second, that wrote a common key or a key of its
//     conditions. The shard has only the last value of each key.
//   - A restore, a revert or a large transaction that "apply" has executed is exported together with the adjacent ones of
//     the second kind in its epoch.
//   - One that precedes cluster version 4, and may be part of a revert whose request IDs have expired, is merged with all
//     later ones up to the upgrade.
//
// # Large removals
//
// "dr promote" writes the export after it has started the shards if the removed writes exceed 8 MiB in one shard or 32 MiB in
// total, where each key and each request ID counts for 256 bytes more. If the removed keys alone exceed the total, it reads
// only one shard before the plan. The report lists the shards that it has not counted in
// removal.large_shards. Only the dry run counts all keys, and finds unknown damage in advance. A replica with known damage is
// read completely before anything is promoted.
//
// The export needs about 1.4 times the size of the removed values, up to 6 times for text with control characters, plus 250
// bytes for each write. The command waits for --shard-timeout for a replica that has completed the removal, and "dr
// promote" for 10 minutes.
//
// The report lists each shard's removed_versions. Writes in its removed_version_gaps never reached the promoted log. Before
// the rejoin, "dr promote" also recreates a missing removal.export_path. The stored writes keep their disk space, and a
// rejoin copies them.
package removal
