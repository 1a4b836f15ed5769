// Package jobdriver appends the entries that the jobs of package staging need from their shard's leader.
//
// Guarantees:
//   - A running job gets steps until it ends, whichever leader or term has appended its commit.
//   - A node has at most maxPendingStepCount unapplied steps, so its other shards wait for no more than those.
//   - A job is aborted only after staging.AbandonTimeout, within one leadership, without a command that names it.
//   - A shard without a running or an uncommitted job costs nothing.
package jobdriver
