// Package clusterstatus builds the status of the cluster from what the controller leader knows. It decides nothing.
//
// The result is a function of an Input, and never claims more safety than that shows (I13): only the loads of nodes
// that are up count, and a shard that none of them serves is unavailable.
//
// # Degraded
//
// degraded is true whenever degraded_reasons is not empty. It changes no mode.
//
//   - The mode is not sync.
//   - Shards are blocked, or have no leader with a majority.
//   - Replicas are unreachable, behind or catching up: also learners, and the new replicas of a move.
//   - Nodes or controllers are not up: no report for 750 ms, not admitted yet, stopping, or a stalled disk or network.
//   - Both replicas of a shard in one site share a rack: a repair found no node in another rack. The replicas move apart
//     once one is added.
//   - The secondary site is slow: its p99 round trip over about 8 s, its median round trip or its median disk sync exceeds
//     twice the primary's by 15 ms.
//   - The controllers admit no node: after a cold start, or a fence.
//
// # Readiness for a promotion
//
// The controller continuously checks that the secondary site could take over alone, and reports the result as
// promotion_ready in the status:
//
//   - A majority of the site's storage nodes is up, and a majority of its controllers.
//   - Those controllers reach each other and the site's storage nodes, which they probe twice a second.
//   - Every shard has a leader that reaches a replica there, and no shard is lagging.
//
// When a condition has failed for 3 s, the alarm promotion-not-ready names it. The check does not cover the path from an
// operator's machine to the site.
//
// # Counts of writes
//
//   - single_site_write_count is null while a shard is unavailable or unconfirmed: an unreachable node may have lost its
//     disk. Behind a cut link, unreplicated_write_count bounds what a promotion of intact disks would lose.
//
//   - Both count log entries, so they can be far too high. A new leader counts its shard's whole history until the other
//     site answers, and so does a leader whose secondary replicas are being refilled.
//
// # Catch-up
//
//   - replica_count: Replicas that are pulling, from either site.
//   - remaining_bytes: Estimate of what must still cross the link, after compression and without what a rejoining node
//     already has. A replica that waits for its turn updates its estimate every 6 s. On a node that pulls more than 1,200
//     replicas, the interval is 5 ms for each of them.
//   - bytes_per_second, budget_bytes_per_second: The current rate, and the rate that catch-up may use now.
//   - estimated_seconds, estimated_finish: Outside sync mode, from the net decrease of remaining_bytes, which allows for
//     new writes, or from that of the slowest node if it needs longer.
//   - outpaced: Outside sync mode, remaining_bytes has not decreased for 5 to 10 s. The link or the nodes cannot keep up:
//     reduce the writes.
//   - archive_bytes: Log retained on all nodes, as of each node's last checkpoint.
package clusterstatus
