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
//   - With the dropped log entries, also from a third voter, and a replica that can execute them, the export has each
//     transaction in order.
//   - If the applied state of a store does not open, its log supplies the entries since its last checkpoint. The store
//     still counts as unreadable, and a shard as incomplete if that log shows later entries than any disk supplies.
//   - If replicas were rebuilt or the archive was full, only the keys and their history remain. With additions,
//     transactions across shards or a revert, the export has the transactions in the history. Otherwise it has one merged
//     transaction with the last write or delete of each key, and the request IDs of about the last 10 minutes.
//   - After low disk space, the history is gone too. The merged transaction then has only the sums of additions. Its
//     deletes come from a comparison with the promoted shard, so it needs held writes.
//   - If entries lack the keys that decide their outcome, or all copies are damaged, the transactions from there on are
//     unproven.
//   - Without a replica of a majority of the voters, the export has what these disks know to have committed, and the rest
//     is unproven. A node stores that about 100 ms after it learns it. The last writes may be missing.
//   - With a majority but not every replica with data, the export is complete unless "dr recover" or "dr import" continued
//     from the missing replica after the sites lost contact.
//   - If the disks have other entries than those at the end of the promoted log, a warning names the promoted versions. The
//     old site discarded those transactions, and may have rejected their retries.
//   - If "dr recover" or "dr import" continued a log without the promoted site, the export has the transactions since, and
//     none that the command dropped. A warning names the versions of dropped entries that the promotion kept.
package reconcile
