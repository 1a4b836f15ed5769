// Package jobdriver appends the entries that the jobs of package staging need from their shard's leader (Driver), and
// lets each replica apply them as its disk space allows (Installer).
//
// Guarantees:
//   - A running job gets steps until it ends, whichever leader or term has appended its commit.
//   - A node has at most maxPendingStepCount unapplied steps, so its other shards wait for no more than those.
//   - A job is aborted only by its decision, or after its timeout, within one leadership, without a command that names it.
//   - A prepared job gets the outcome of its decision, once its leader reaches that of command.DecisionShard. The node commits
//     such jobs only while the running ones have less than maxLockedSize, because a running job locks its whole shard.
//   - Driver.HasLockingJob holds from the proposal that locks a shard until the application of the entry that unlocks it.
//   - A shard without a running or an uncommitted job costs the Driver nothing.
//   - A replica installs a part only if its disk has space for the copy. The node frees the installed parts meanwhile, so a job
//     needs little more space than its parts. That growth is reserved from the staging on.
package jobdriver
