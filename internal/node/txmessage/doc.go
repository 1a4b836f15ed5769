// Package txmessage carries the messages between the coordinators (package txcoordinator) and the participants (package
// txparticipant) of transactions across shards. It performs no I/O.
//
// Guarantees:
//   - A message that leaves its shard is treated like a response to a client. It waits for the hold of a snapshot round and
//     for the barrier of a switch to async. Its frame has the sender's generation and state ID, which the receiver persists
//     before it acts. It never waits for the floor, which itself waits for the end of transactions.
//   - Such a message may be lost, repeated, delayed and reordered. One between the coordinator and the participant of the same
//     leadership is not.
//   - A third node relays between two that lack a path. It persists the sender's state ID, so its own frame has at least that.
//   - No send calls a receiver, so neither package is reentered.
package txmessage
