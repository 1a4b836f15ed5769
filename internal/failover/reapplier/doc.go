// Package reapplier sends the commands of `dr reconcile apply` to the shard leaders. The commands of one shard execute in
// order, and each is repeated until a leader answers it.
//
// # Transactions across shards
//
// The parts of such a transaction are joined, and executed again like the transaction of a client.
//
//   - Its keys get new versions, and so do the later exported writes of those keys.
//   - Transactions keep their order where it can affect a bound or a value. The others run concurrently.
//   - An addition follows the expiry of its counter. It starts from zero if the old site had expired the value, and its sum is
//     deleted in the same transaction if the promoted site has expired it since.
//   - The export also has a transaction that was prepared in all its shards when the site failed, because it may have been
//     acknowledged.
//   - The promoted site finishes a transaction whose prepares it has. If the old site had aborted that, later writes of its
//     keys can be conflicts even with held writes, unless it had repeated the transaction before any of them.
//   - A shard that has neither its entries nor its history cannot separate the parts from its other writes. Its export is
//     unproven.
//
// # Restores and reverts
//
// Their transactions in different shards are the jobs of one JobGroup, which locks those shards from the validation until the
// installation. A run reads its files once more for each, or twice if it exceeds 32 MiB. If one shard has merged two of them, the others do too.
//
// # Conflict reasons
//
// Each conflict has a kind, for which docs/operating/reconcile.md gives the action, and one of these reasons:
//
//   - key_changed: the key was written or deleted since the promotion.
//   - key_in_condition: a client's transaction has relied on the key since.
//   - key_restored: a restore or a revert has decided the key since.
//   - key_diverged: the key has a version that the export warned of. An addition is added to that value instead, unless
//     that entry has executed a later put or delete of the export. In a shard with such entries, a run first sends each put and delete as a dry run.
//   - restore_dropped: the transaction is a dropped restore, follows one that raised the versions of the shard, or belongs to a
//     revert that some shard cannot take back.
//   - request_repeated: a retry was rejected, or is one of several requests in the transaction.
//   - possibly_deleted, possibly_rejected: the shard has had a salvage, or over 100,000 deletes or rejected writes. The latter also
//     applies if the export of the next promotion came from the history or the keys, which lack the rejected retries.
//   - unproven: the disks do not show that the transaction committed, or that it is complete.
//   - writes_not_held: the export had no history, so it can be applied only while writes are held.
//   - parts_missing: the files of the run lack a part of a transaction across shards.
//   - possibly_applied: a retained entry or a retry may have executed the transaction, and the shard lacks the evidence.
//   - progress_lost: after a salvage or an import, an earlier run may have applied the transaction.
//   - value_unknown: a history or an export from before cluster version 6 does not tell whether the transaction deleted a key after its
//     put, or whether a resolved addition kept the ttl of its counter.
//   - earlier_conflict: an earlier transaction of the key has a conflict.
//   - shard_unavailable: the shard has not resumed, or has a transaction from before the promotion that waits for such a shard.
//   - export_outdated: "dr recover" or "dr import" has shortened the shard's log since the export.
//   - later_promotion: the export of a later promotion, whose report lists the shard, must be applied first.
//
// # Limits
//
// A transaction above 4 MiB or 10,000 keys is staged where no reader sees it. Its shard then refuses requests, which
// clients retry, for about a second per 200 MB or 200,000 keys.
//
// A shard finds key_in_condition only until a salvage or 100,000 such keys. A transaction's own conditions are checked
// regardless. The writes of each of two promotions' exports count as a client's for the other one.
//
// # Exports of earlier cluster versions
//
//   - After a promotion of version 5, the shards keep no expired request IDs, except those of additions and of transactions
//     across shards in the first 20 minutes. A part whose home is not in an export of version 5 lacks the fingerprint that
//     locates its receipt: export again if it is possibly_applied.
//   - After a promotion of version 4 or earlier, no addition is added to a changed counter.
//   - A run of those versions that was interrupted within a large transaction or a revert is completed. Until then the
//     shard shows the first parts and refuses writes, and "dr resume-writes" needs --confirm-data-loss. If the rest has a
//     conflict, that is progress_lost.
//   - A revert of those versions has several transactions. They are put back as one, with the transactions between them, if
//     one run has them all. An unfinished revert is restore_dropped.
//   - An export of version 3 or earlier lacks conditions. It is refused without held writes, or after the export of a later
//     promotion. --ignore-missing-conditions checks only the written keys.
//   - After a promotion of version 3 or earlier, there is no key_in_condition, and a required value that has expired is
//     possibly_deleted. Once all its disks are replaced, its report is gone, and there is no export_outdated.
//   - After a second promotion of those versions, the transactions of a shard that the last report omits are
//     earlier_export, once the earlier export has reached that shard. No client was acknowledged for them.
package reapplier
