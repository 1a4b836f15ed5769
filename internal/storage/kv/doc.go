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
package kv
