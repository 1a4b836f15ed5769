// Package node is the storage node: one deterministic state machine per process. See package env for the rules that
// keep it deterministic.
//
// The Node has what holds for the whole process, and copies it into its partition, which has the replicas:
//
//	identity.go           the durable identity and the state ID
//	admission.go          admission by the controller, serving, and the fence
//	stop.go               a planned stop, by package shutdown
//	disk_verification.go  whether the disk has lost synced writes, with attachment.go
//	heartbeat.go          failure detection by package liveness, with peer_table.go
//	log.go                the one log writer, with checkpoint.go
//	report.go             reports and metrics
//
// A write passes through the packages in this order. Node.Advance starts steps 3 to 5.
//
//  1. node (shard_requests.go) passes it to the partition of its shard.
//  2. partition asks overload whether to accept it, and proposes it to raft.
//  3. partition sends the entry to the other replicas.
//  4. raftlog makes the entry durable, in one wal batch with those of all shards.
//  5. partition applies the committed entry to kv, and responds.
//
// Guarantees:
//   - No message or response that depends on a log record leaves before the record is durable.
//   - A state ID is durable before any frame or response carries it, or any commit rule uses it.
//   - A node takes no part in Raft before the controller admits it and its peers have compared its
//     disk with what they remember of it.
//   - Damaged applied state costs only the replicas that it belongs to (partition/repair.go). Any other storage
//     error stops the node.
//
// # Batching and scheduling
//
// A node handles a group of 256 or more inputs on several threads: one for each 128 inputs, up to GOMAXPROCS. Such a group
// is a batch of requests, the messages of all frames of one iteration, the acknowledgments of a sync, the results of an
// apply task or the visits of a tick.
//
//  1. The inputs are sorted by shard, and divided into stripes: ranges of shards, up to four for each thread. Each stripe
//     handles its inputs in order, and buffers its log records, messages and responses.
//  2. A stripe postpones an input that could change anything outside its replica, and the later inputs of that shard. That
//     covers elections, membership changes, catch-up, repair and the lookups of reads.
//  3. Once all stripes have finished, their buffers join the node's log batch and frames, and the postponed inputs run on
//     one thread.
//
// A state ID, a fence or an epoch changes only between steps, so it applies to all shards at once. The number of stripes is
// in no file and no message. The simulation draws it for each step.
//
//  1. The Go client hashes the key and sends the command to the shard's leader on a batching stream. gRPC and HTTP handlers
//     use the same client.
//  2. The leader appends it to the shard's log in memory. In the next round, the messages of all shards become one frame
//     per peer, and their log records become one durable write. The frames leave first. Rounds are three sync times apart.
//     They are also at least a round trip apart, or half of one across the link, so nodes that are short of CPU batch more.
//     The interval is at most 5 ms, or twice the shortest round trip in the site, up to 40 ms. An idle node starts a round
//     at once.
//  3. The prompt voter syncs and answers at once. It and the leader are already a majority, so messages to the other
//     replicas, and their syncs, wait up to 40 ms to join a larger batch.
//  4. The committed entry is applied: conditions and the request ID are evaluated then, on every replica alike.
//  5. The leader answers with the state ID that is active at that moment.
//
// Each entry crosses the link once: the secondary voter relays it to its learner, which answers the leader. The leader
// repeats the unacknowledged entries directly when that voter fails or is degraded, before it archives them, or after 400
// ms if only the voter has acknowledged them. A swap therefore waits for no pull.
//
// In sync mode the prompt voter is the secondary voter. Otherwise it is the voter of the leader's site that shares most
// shards with it, unless that is much slower than the other. All shards of a leader have their third voter on one node, if
// the racks allow it, so a round is again one frame. An entry that takes longer than 90% of the recent ones is hedged: the
// other voter gets it at once too.
//
// A read needs no disk write. The leader confirms its term with one voter of its own site, and asks all voters if that one
// has not answered within 25 to 75 ms. Meanwhile it looks the key up, once the commit index at the read's arrival is
// applied. A new leader must first commit an entry of its term, if an inherited entry beyond its commit index may change
// the key, or one with the scan's prefix. No clock is involved. Outside sync mode, the result of a read or a write that
// requires both sites then waits for the floor, in a queue of the node that does not count as load. The reads of a scan
// instead return the epoch that they need, and the client waits once for each page, with a read of the shard that has the
// highest one.
//
// There are no per-shard ticks or heartbeats. An input puts a replica on a dirty list, which the same loop iteration
// drains. A replica that waits for something, such as an acknowledgment or a leader, is on a watch list that a 50 ms tick
// visits. An idle replica is on neither. A healthy leader in sync mode joins the watch list only if a write is incomplete
// after three ticks. A change in the punctuality of a peer makes all leaders plan again, so that happens at most once per
// 0.5 ms for each replica, or once a second. The snapshot round visits an idle replica only after a term, role or
// configuration has changed on its node.
//
// Each apply worker has one queue for the shards that the node leads, and one for its other replicas. A write therefore
// waits for no entries of followers, third voters or a catch-up. After a change of leadership, a shard moves as soon as it
// has no unfinished operation.
package node
