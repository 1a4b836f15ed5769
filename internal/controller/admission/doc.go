// Package admission decides which process and which disk represent each node.
//
// It guarantees that:
//
//   - a disk that was replaced, retired or rolled back is never admitted (I9; admission.go, disk_evidence.go);
//   - a new disk displaces an earlier one only if no shard needs that (I11; disk_replacement.go);
//   - outside sync, the displaced disk remains a source for a promotion until the next sync state (I11; retirement.go);
//   - a copy of a store votes only once no promotion can report no-data-loss from its original (I8; move.go);
//   - a site that has stopped admits no storage node until a promotion is ruled out (cold_start.go);
//   - a retirement is confirmed only once every promotion would learn of it (retirement.go).
//
// # New disks
//
// The admission of an empty directory retires the node's earlier store. The controller first asks all nodes which shards
// have a leader and a majority without that node, counting only voters that answer after the question. It admits the
// directory when that holds for every shard, because a repair removes the node from the layouts before it stops voting. If
// the node has quarantined its own store, only the shards of its layouts count. A shard without a majority could not add a
// new replica anyway. If the other replica of the node's site is catching up, the directory also waits for that. An empty
// controller likewise waits until a majority of the others has answered since its start.
//
// Outside sync, the new disk may be the only one that can give its site a copy again. The earlier store then stays
// promotable until the next sync state or an operator's retirement: a promotion reads it like a rolled-back disk, and asks
// for it if it may be ahead of a shard's best log.
//
// A surveyed, retired or removed store takes no vote, although it runs until it hears a controller. A leader may hear no
// controller either, so heartbeats list those stores, and the question counts only voters that list them. Every later
// majority then has a voter that tells its leader.
//
// A suspended learner normally votes again only after its site's voter has stored the end of the suspension. A majority
// suffices once that voter's retirement is confirmed: every majority of its site has a node that stores it, so no promotion
// can rely on the retired disk.
//
// # Rolled-back controllers
//
// A rolled-back controller is exposed by a reachable controller or storage node that has seen the lost change. While it may
// lack one, leases need every shard to be current in both sites.
//
// # Cold start
//
// When all storage nodes of the primary site were down together, or most of its controllers and half of its nodes, the
// secondary site may have been promoted meanwhile. The controllers then admit no storage node until a majority of the
// secondary storage nodes, on their original disks, reports no fence. Half of them suffice if all others answer and none
// was ever removed. After their own restart they accept no operator action either. With a working link this takes well
// under a second. Meanwhile the status is stale, unless a shard is serving.
//
// A confirmation by "dr confirm-no-promotion" covers the nodes that run or start within 10 s, until the site serves or a
// running node stops.
package admission
