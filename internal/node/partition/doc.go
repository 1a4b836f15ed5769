// Package partition hosts a node's part of the cluster: the replicas of all its shards.
//
// A write passes through these files in order:
//
//	request.go         accepts it and proposes it to the shard's Raft group
//	replica.go         turns the group's output into log records and peer messages
//	outbox.go          batches the messages of all shards into one frame per peer
//	synced_message.go  releases the acknowledgments once package raftlog has made the records durable
//	inbox.go           delivers the peers' acknowledgments, which commit the entry
//	apply.go           applies committed entries on a worker
//	response.go        acknowledges it with the active state ID, through package responsegate
//
// A Partition has no reference to its node. It shares only the Dependencies, and keeps its own copy of every
// node-wide fact, which the node sets through the methods in node_state.go and through SetPeer and SetDiskUsage.
// The node calls SetInstant before an input, and FlushReplicas, SendFrames and SubmitApplyTasks after each group
// of inputs.
//
// Each mechanism with a state of its own is another package below internal/node. It reaches the replicas only through an
// adapter in a *_host.go file, which may embed those of views.go:
//
//	responsegate, snapshotserver, retention   delayed responses, the requests for snapshots, and the expiry of history
//	txcoordinator, txparticipant, jobdriver   changes of several shards or entries
//	logcomparison, disksurvey, verification   what the disks hold
//	catchup, repair, checkpoint               copies of a replica's state
//	shardforcing, removaldriver, markergate   promotions, forced recoveries and the return to sync
//
// A large group of inputs is handled on several threads (parallel_step.go). Code that parallel_rules.go admits to such
// a step may change only its replica and that replica's stripe, and uses runSerially for anything else.
//
// Work is proportional to activity, not to the number of shards. An input puts a replica on the dirty
// list, which FlushReplicas drains. A replica that waits for something (a leader, an acknowledgment, a
// membership step) is on the watch list, which every tick visits. An idle replica is on neither. Only
// the snapshot round (epoch_host.go) reads a few fields of every replica, once a second.
package partition
