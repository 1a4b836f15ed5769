// Package transaction defines the log entries, results and stored records of transactions across shards, and the Table that
// indexes those records in memory. Package intents applies the entries. docs/internals/transactions.md has the protocol.
//
// Split divides a client's command into one Part for each shard. The first shard is the home, whose leader coordinates
// each attempt with these steps:
//
//	StepPrepare  every shard  checks its Part, stores it as an Intent that locks its keys, and votes
//	StepDecide   home         writes or drops its Intent, and stores the result and the Decision
//	StepResolve  other shards write or drop their Intent
//	StepForget   any shard    deletes the Decision or the VoteRecord
//	StepFence    other shards return their vote to a new leader of the home, or refuse the attempt forever
//	StepInspect  other shards compare their Receipt with a result of the home, after a recovery
//
// One log entry has any number of steps, of any attempts (AppendStep). All formats exist from version.V5 on.
//
// Guarantees:
//   - The steps of an entry apply in order, and atomically. They share its version and its epoch, and Position orders them.
//   - Each StepResult is a function of the log. Repeating a step is harmless, except that a StepPrepare which follows the
//     resolve of its attempt stores an Intent with another version. That Intent can only abort.
//   - No step blocks, and only a StepPrepare can be refused. One that must wait has no effect.
//   - An Intent can always commit: each addition meets its bounds for every subset and order of the other intents.
//   - An Intent, a Decision and a VoteRecord are immutable, so goroutines may share them. A Table is for one goroutine.
package transaction
