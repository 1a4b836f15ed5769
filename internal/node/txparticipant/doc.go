// Package txparticipant appends the steps of transactions across shards to the logs of a node's leaders, and schedules the
// requests that meet their locks. It performs no I/O. docs/internals/transactions.md has the protocol.
//
//	shard.go     receives steps, and answers them once they are applied
//	proposal.go  joins the steps of a round in one entry, and adds the forgets
//	waiters.go   queues the prepares and the single-tag writes that meet a lock, oldest first
//	key_queue.go  bounds the waiters of one key, and detects that its holders have stalled
//	reads.go     delays the gets and scans that meet an intent
//	timers.go    asks the homes to abort or resolve the intents that block others, or are old
//
// Guarantees:
//   - A result leaves only after its step has committed.
//   - An entry has one step, or at most targetEntrySize bytes of them.
//   - The home appends no prepare after the decide of its attempt.
//   - The keys of a read have no intent whose vote may have been sent, from the start of its lookup to the end.
//   - No wait is circular. A waiter asks the younger holders to abort, and a read withholds only the votes of attempts that
//     are younger than all those for which it waits.
//   - A waiter or a read delays the requests that could proceed without it for one timeout, which doubles, until the holders that
//     exceeded it have ended.
//
// The state machine alone decides whether a step conflicts. The queue only saves entries and prevents starvation, so a prepare
// on a shard without waiters is appended without being decoded. A leader has no Shard until it has a record or a step.
package txparticipant
