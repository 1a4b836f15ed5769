// Package kv holds the applied state of all shards of one node: keys, deduplication records, the
// history of replaced values, and the archive of applied log entries.
//
// Guarantees:
//   - The keys and deduplication records of a shard, and every command.Result, are a function of its log
//     alone. They do not depend on batching, restarts, images or the local clock.
//   - A Batch is atomic, and includes the applied index of each shard that it changes. After a crash the
//     store holds a prefix of the committed batches that includes all those before the last Flush.
//   - A request ID is remembered for at least Options.DeduplicationWindow plus the delay of a repetition (see deduplicationClock).
//   - A read at an epoch returns the state that the applied entries below it produced, or ErrHistoryExpired.
//   - An image replaces a shard atomically, and only when all of its chunks have arrived.
//   - Damaged data is never returned. ErrCorrupt fails only one call on one shard (see TakeDamage).
//
// All calls for one shard must come from one goroutine at a time, unless a method says otherwise.
// Different shards may be used concurrently. After any other error from a Batch, the Store must be reopened.
//
// # Request IDs
//
// A repetition may be sent for 10 minutes. It can then wait for 3 minutes each in a forwarder's socket, in its handler, and
// on the way to the leader. So a request ID is remembered for at least 19 minutes: for 22 to 33 on a busy shard, and longer
// on a shard with less than one write a minute. Time is measured between consecutive log entries of one leader, so all
// replicas agree, and offsets between clocks have no effect. No sequence of clock jumps shortens the window. It tolerates
// one forward jump of any size, and a leader's timestamps follow at most one in 10 minutes.
//
// A restore or a revert stores a rewind among the request IDs: a prefix, and the epochs whose writes it removes. When a
// command has a known ID, the shard compares the command's keys with its rewinds, and executes it again if all its writes
// are absent. That adds a second record and replaces none, because a later revert can bring the first execution back. A
// salvage stores its lost keys as a rewind too. A restore imports such a list, or that of the tags that an earlier
// --overwrite left in place, once for each shard, and the affected request IDs name it by its hash. The shard's record
// holds the ranges of request IDs that a salvage has lost, until their window ends.
package kv
