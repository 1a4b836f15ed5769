// Package diskhealth describes the disk of a storage node to its peers and operators, and decides which writes and how
// much catch-up the free space of the cluster admits. It does no I/O and reads no clock.
//
// # Levels of free space
//
//   - Below 3 reserves, the alarm is disk-low. History shrinks to a minute, and to nothing at the next level. The archive
//     shrinks, so lagging replicas may need snapshots. Deleted data is compacted sooner.
//   - Below 2.5 reserves, the alarm is disk-low. The node fills no empty replica, and raises catch-up-blocked if it has
//     one. Its backup reads, snapshot transfers and verifications end if they retain over a quarter of a reserve of
//     replaced data. A backup or transfer then tries again, also on other replicas.
//   - Below 2 reserves, the alarm is disk-full. The node withdraws if its site can replace it. Otherwise every shard with a
//     replica on it refuses puts with disk_full and not-applied, while gets, scans and deletes continue.
//   - Below 1 reserve, the alarm is disk-full. The node's catch-up and repairs are limited. Shards whose replica is behind
//     accept puts without it.
//
// A node that has withdrawn has the health disk-full, and counts as failed: its shards accept puts without it, and its
// replicas are rebuilt elsewhere after repair_after. It receives no deletes, so free its disk in another way, or replace
// it. It does not withdraw in two cases:
//
//   - Fewer than two other nodes of its site have space, or they cannot hold all its replicas. Puts are then refused.
//   - A shard needs it: the other primary replica is down, or the shard was unavailable without it for 1.5 s within the
//     last 15 s. It then stays at disk-low, and accepts puts down to one reserve.
//
// Below one reserve, a node catches up only on those shards whose whole backlog, or else whose image, fits. Catch-up may
// take 40% of the remaining space, which includes the ballast, and it reuses what the deletes in the backlog free. Each
// pulled byte counts twice.
//
// If no shard has fit for 15 s, the alarm catch-up-blocked names the node, the number of shards and their size. Add space,
// or delete keys. An image includes the history, so deletes in those shards help only after history_retention.
//
// The reserve cannot stop other programs. For that case, the file ballast in the data directory occupies up to 512 MiB (du
// shows that, while ls shows a length of zero). A running node frees half of it when the disk fills up, keeps the rest for
// its next start, and allocates it again later.
package diskhealth
