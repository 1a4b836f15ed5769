// Package node is the storage node: one deterministic state machine that hosts all of the node's
// replicas. See package env for the rules that keep it deterministic.
//
// A write passes through these files in order:
//
//	request.go     admits it and proposes it to the shard's Raft group
//	replica.go     turns the group's output into log records and peer messages
//	peer.go        batches the messages of all shards into one frame per peer
//	log_writer.go  batches the records of all shards into one fdatasync
//	apply.go       applies committed entries on a worker
//	response.go    acknowledges it with the state ID that is active at that moment
//
// Work is proportional to activity, not to the number of shards. An input puts a replica on the dirty
// list, which Advance drains. A replica that waits for something (a leader, an acknowledgment, a
// membership step) is on the watch list, which every tick visits. An idle replica is on neither.
//
// Guarantees:
//   - No message or response that depends on a log record leaves before the record is durable.
//   - A state ID is durable before any frame or response carries it, or any commit rule uses it.
//   - A node takes no part in Raft before the controller admits it and its peers have compared its
//     disk with what they remember of it.
//   - Damaged applied state costs only the replicas that it belongs to (repair.go). Any other storage error stops
//     the node.
package node
