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
package promotion
