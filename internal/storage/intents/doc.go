// Package intents is the replicated state machine of transactions across shards. It applies the steps of package
// transaction, whose documentation states their guarantees, to one Shard.
//
// Further guarantees:
//   - An entry reads all its inputs before its first change. So if a record is unreadable, the shard is unchanged, and can
//     apply the entry later.
//   - The transaction.Table equals the stored records after each entry, and the transaction.Summary describes it.
//   - A request ID has at most one Intent, and gets no other result while it has one.
//   - A rejection holds for every outcome of the intents. It has command.Result.HasAbortedAttempt if a promotion could commit
//     another attempt of its request.
//   - A shard with the transaction.Receipt of a part does not prepare that part again after a recovery of the home, a restore
//     or a revert.
package intents
