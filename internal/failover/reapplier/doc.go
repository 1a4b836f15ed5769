// Package reapplier sends the commands of `dr reconcile apply` to the shard leaders. The commands of one shard execute in
// order, and each is repeated until a leader answers it.
//
// # Transactions across shards
//
//   - Its keys get new versions, and so do the later exported writes of those keys.
//   - Transactions keep their order where it can affect a bound or a value. The others run concurrently.
//   - An addition follows the expiry of its counter. It starts from zero if the old site had expired the value, and writes
//     nothing if the promoted site has expired it since.
//   - The export also has a transaction that was prepared in all its shards when the site failed, because it may have been
//     acknowledged.
//   - The promoted site finishes a transaction whose prepares it has. If the old site had aborted that, later writes of its
//     keys can be conflicts even with held writes.
//   - A shard that has neither its entries nor its history cannot separate the parts from its other writes. Its export is
//     unproven.
//
// # Conflict reasons
//
//   - changed. Action: Compare the values. --apply takes the dropped one. Reason: key_changed: written or deleted since.
//     key_in_condition: a client's transaction has relied on it since. key_restored: a restore or revert has decided it
//     since. key_diverged: it has a version that the export warned of. restore_dropped: see below.
//   - out_of_bounds. Action: Fund the counter and --apply, or --discard. Reason: An addition would exceed its bounds.
//   - retried. Action: --discard, unless the client relies on the first result. Reason: request_repeated: a retry was
//     rejected, or is one of several requests in the transaction.
//   - uncertain. Action: Look the transaction up in the application. Reason: possibly_deleted, possibly_rejected: the shard
//     has had a salvage, or over 100,000 deletes or rejected writes. unproven, writes_not_held: see Export. parts_missing:
//     see above. progress_lost: after a salvage or an import, an earlier run may have applied it.
//   - dependent. Action: Decide as for the earlier conflict of the key. Reason: earlier_conflict.
//   - postponed. Action: Export or apply again. Only apply lists these. Reason: shard_unavailable: the shard has not
//     resumed. export_outdated: "dr recover" or "dr import" has shortened its log since the export. later_promotion: see
//     below.
//
// # Limits
//
// A transaction above 4 MiB or 10,000 keys is staged where no reader sees it. Its shard then refuses requests, which
// clients retry, for about a second per 200 MB or 200,000 keys.
//
// A shard finds key_in_condition only until a salvage or 100,000 such keys. A transaction's own conditions are checked
// regardless. A transaction whose retry has succeeded is skipped. After its request ID has expired, that needs an addition,
// and a retry within 20 minutes of the shard's first write after the promotion. The writes of each of two promotions'
// exports count as a client's for the other one.
//
// # Exports of earlier cluster versions
//
//   - Up to 4: a promotion. apply: Adds no addition to a changed counter. Run it again to put earlier conflicts on the work
//     list.
//   - Up to 4: a run that was interrupted within a large transaction or a revert. apply: Completes it. Until then the shard
//     shows the first parts and refuses writes, and "dr resume-writes" needs "--confirm-data-loss CLUSTER_NAME". If the
//     rest has a conflict, that is progress_lost.
//   - Up to 4: a revert of several transactions. apply: Puts them back as one, with the transactions between them, if one
//     run has them all. An unfinished revert is restore_dropped.
//   - Up to 3: transactions without their conditions. apply: Refuses to start without held writes, or after the export of a
//     later promotion. Export the disks again, or pass --ignore-missing-conditions to check only the written keys.
//   - Up to 3: a promotion. apply: Finds no key_in_condition, and lists a required value that has expired as
//     possibly_deleted. Once all its disks are replaced its report is gone, and apply finds no export_outdated.
//   - Up to 3: a second promotion. apply: Lists the transactions of a shard that the last report omits as earlier_export,
//     once the earlier export has reached that shard. No client was acknowledged for them.
package reapplier
