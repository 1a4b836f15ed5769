// Package switchover decides the changes that exchange the roles of the sites. A new controller leader derives the next
// one from the replicated state.
//
//	Step                                                            After stepTimeout without progress
//	1. Both sites get a node set and leases, so that either can be   The switchover is canceled, as it is if the
//	   promoted with a true verdict. Package pathcheck tests the     cluster leaves sync.
//	   routes across the link.
//	2. The primary site changes, and the controllers' voters and     The primary site changes back, as it does if the
//	   leader follow.                                                old site starts async.
//	3. All layouts are exchanged. The two-site rule is symmetric,    The status names the cause. Repairs run, and
//	   so the mode stays sync.                                       the switchover continues when they allow it.
//	4. The new primary site's node set is dropped.
//
// Guarantees:
//   - The primary site changes only in sync, with leases and both node sets in both sites, and no known fault of a route.
//   - While a site can be promoted, every majority of the other one has a node that knows it (node_sets.go).
//   - Both sites can be promoted until the new one has the majority of every shard, unless that would prevent sync.
//
// In steps 2 and 3, a link cut stops each shard whose majority is not in the site of the controllers' majority.
// journal/design/switchover.md shows why no order of the steps avoids that.
//
// # Failures during a switchover
//
//  1. Every process exchanges a large packet with the other site. The primary site's nodes get leases too, so either site
//     can be promoted. After 20 s without progress, the switchover is canceled. If the link or a site fails, it is canceled
//     too, and the cluster goes to async.
//  2. The controllers' voters and leader move. After 20 s without progress, the step is reversed. If the link or a site
//     fails, it is reversed if the old site still has the controllers' majority. Otherwise all writes fail.
//  3. Each shard makes its learner a voter, hands over its leadership, and makes one old voter the learner. After 20 s
//     without progress, the status names the cause. If the link or a site fails, the shards that have not moved fail their
//     requests.
//  4. The new primary site's nodes stop holding leases.
//
// The command fails after 30 s without progress, and "twinkv history" has the reason for a cancellation. The switchover
// itself continues after the failure of a node or of the controller leader. A slow node delays its end by 10 s, and gets
// its roles later. A failed node of the new primary site delays it until third voters give that site every majority. If the
// site has no node for them, start the failed one or add another. Should the cluster go to async meanwhile, the switchover
// ends without those majorities, because sync could not return otherwise.
package switchover
