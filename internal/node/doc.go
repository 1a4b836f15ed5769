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
package node
