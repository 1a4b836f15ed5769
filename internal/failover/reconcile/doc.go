// Package reconcile lists the writes that a promotion dropped, from the stores of stopped nodes, and puts them back.
// It also reads whole shards from such stores for an import.
//
// For each shard, the export follows the best log among the stores, from the last entry that the promoted log shares
// with it. If the stores include a member of every majority of the shard's voters, that log has every acknowledged write
// that the shard lost. It may also have writes that were never acknowledged. No store is modified.
//
// One store may not suffice: a rebuilt replica lacks the older entries, a log-only voter lacks the keys that decide
// what its entries wrote, and any record may be damaged. A store whose applied state cannot be opened counts as
// log-only. task.go combines the stores.
//
// # What the disks yield
//
//   - The dropped log entries, also on a third voter, and a replica that can execute them. The export has: Each
//     transaction, in order.
//   - Such entries in the write-ahead log of a store whose applied state does not open. The export has: The same, for the
//     entries since its last checkpoint. The store still counts as unreadable, and a shard as incomplete if that log shows
//     later entries than any disk supplies.
//   - Only the keys and their history, because replicas were rebuilt or the archive was full. The export has: If there are
//     additions, transactions across shards or a revert, the transactions in the history. Otherwise one merged transaction
//     with the last write or delete of each key, and the request IDs of about the last 10 minutes. A warning names the
//     shards.
//   - Such keys without their history, after low disk space. The export has: One merged transaction, which has only the
//     sums of additions. The deletes come from a comparison with the promoted shard, so it needs held writes.
//   - Entries without the keys that decide their outcome, or only damaged copies. The export has: The transactions up to
//     that point, and the rest as unproven.
//   - No replica of a majority of the shard's voters. The export has: What these disks know to have committed, and the rest
//     as unproven. A node stores that about 100 ms after it learns it. A warning names the shards, whose last writes may be
//     missing.
//   - A majority, but not every replica with data. The export has: Each transaction, unless "dr recover" or "dr import"
//     continued from the missing replica after the sites lost contact. Stderr names the shards.
//   - Other entries than those at the end of the promoted log. The export has: The same. A warning names the promoted
//     versions: the old site discarded those transactions, and may have rejected their retries.
//   - A log that "dr recover" or "dr import" continued without the promoted site. The export has: The transactions since.
//     If that command dropped entries which the promotion kept, a warning names their versions.
//   - Entries that such a command dropped. The export has: None of them. A warning names the shards.
package reconcile
