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
//   - Both sites can be promoted until the new one has the majority of every shard, unless that would prevent sync.
//
// In steps 2 and 3, a link cut stops each shard whose majority is not in the site of the controllers' majority.
// journal/design/switchover.md shows why no order of the steps avoids that.
package switchover
