// Package promotion fences the primary site and makes the secondary site the primary of a new generation.
//
//  1. FencePrimary stores the fence on the secondary site's nodes, which stop their part in the generation.
//  2. PromoteSecondary reads their logs and builds the plan (plan.go): a replica for each shard, and the verdict of package
//     proof. A consistent promotion also exports the writes after the consistent point (consistency.go, removal.go).
//  3. Each node accepts the plan and starts the new generation (package participant). The controllers follow.
//
// Guarantees:
//   - Promotion needs a fence and a quorum, but no controller. That is a majority of the secondary node set, or every node
//     of the site that the operator has not named as dead (dead_nodes.go).
//   - One generation has one plan. A quorum agrees on it by single-decree Paxos before any node acts
//     on it, so a procedure can be rerun after a crash at any step, or concurrently.
//   - A plan removes surviving writes only if their shards store them, and none that may have been acknowledged in
//     sync or as in both sites. The undo is forced together with the configuration, so it precedes every write.
//   - Only a confirmation of data loss lets a promotion keep a transaction across shards in some of them.
//   - State IDs and key versions of the old generation are never reused.
//   - Only a confirmation of data loss lets a fence or a promotion leave a shard without a replica (coverage.go).
//     Such a shard never becomes empty. It is unavailable until it is imported from a stopped store.
//   - It also takes that confirmation to proceed without a replaced store that may be ahead of a shard's best log (earlier_stores.go).
//
// # The verdict and the new generation
//
// The verdict is no-data-loss only if all of these hold:
//
//  1. The last state that any surviving node persisted is sync.
//  2. The evidence rules out the async state that would follow it.
//  3. Every secondary member that can have voted answered with a current disk, and each shard's retained log holds that
//     state's recovery marker. Leaders suspend a learner that is unreachable for 2 s, and it then does not count.
//  4. Each shard's committed writes are on a surviving replica without known damage.
//
// During a switchover, conditions 1 and 2 apply to the lost site alone, if every surviving storage node answered with a
// current disk. The evidence must then be a stop time, or a fence on every node of the lost site.
//
// The last state on the survivors bounds what the primary site may have reached. For example:
//
//   - After state 4 (sync), it may have reached 5. The report names no state, or 5, and the new generation starts at 8.
//   - After state 5 (async), it reached no later one. The report names 5, and the new generation starts at 8.
//   - After state 6 (sync-recover), it may have reached 8. The report usually names 5, 6 and 8, and the new generation
//     starts at 11.
//
// The new generation starts at an async ID that the old primary cannot have used. If most disks are dead or may be old, and
// the fence has not stopped every primary storage node, it skips 99 more IDs, and a further 999,999 in a cluster's first
// 100 such promotions.
//
// A promotion takes these steps:
//
//  1. "dr fence" stops the generation on every storage node that it reaches, and stores the confirmation on a majority of
//     the secondary ones.
//  2. For each shard, "dr promote" chooses the surviving log with the highest (last term, last index) among those with the
//     highest committed entry.
//  3. A majority of the secondary storage nodes agrees on that plan by Paxos. Every later run completes the same plan.
//  4. Each chosen replica makes itself and the second survivor the voters, in a new term. The site's controllers start a
//     new group from the plan.
//
// A stop time proves something up to about 3.5 s after the last contact, less the clock offset. An outdated async or
// sync-recover ID, as an idle client has, is accepted as evidence unless a client contradicts it, but proves nothing. A
// false report of a client can cause possible-data-loss, but never no-data-loss, and never prevents a promotion with
// --no-evidence. --confirm-disks-intact does not cover a disk that is known to be rolled back.
package promotion
