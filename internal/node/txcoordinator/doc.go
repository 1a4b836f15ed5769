// Package txcoordinator runs the two-phase commit of the multi-tag transactions whose home a node leads. It performs no I/O.
// docs/internals/transactions.md has the protocol.
//
//	request.go   one execution of a client's transaction, the calls that wait for it, and its attempts
//	attempt.go   the votes, the decide and the resolves of one attempt
//	attempt_table.go  finds the attempts, and selects those that the timers check
//	delivery.go  sends the steps, and repeats those that may be lost
//	backlog.go   keeps the steps that wait in a queue from being repeated
//	inspection.go  compares a replay or a rejection with the receipts of the other shards
//	copy_check.go  delays a result that requires both sites
//	outages.go   sends one probe at a time to a shard without a leader
//	wide.go      runs one transaction of many shards at a time
//	recovery.go  the attempts of earlier leaders, and the queries of participants
//
// Guarantees:
//   - An attempt commits if all its shards vote, unless the leader that began it has appended its abort. A commit is therefore
//     acknowledged with the last vote, and a later leader finds the same outcome with fences.
//   - Any other result, and every resolve, follows the commit of the decide.
//   - A request ID has one attempt at a time. A retry joins it, and the calls of an attempt share one inspection.
//   - An attempt is aborted only if it blocks an older request, blocks any request while it lacks a vote for a timeout that
//     doubles, or outlives its calls. The next attempt keeps its priority, so no request starves.
//   - Outside sync, a call that requires both sites gets no result until the primary site holds the committed entries of each other shard.
//   - A call whose transaction is in only some of its shards gets no result but command.StatusPartlyApplied or
//     command.StatusPartlyReverted. The former needs a recovery that has lost a part, and records that have neither expired
//     nor been lost.
//   - A call fails with a known outcome only if no log can have all votes for it.
package txcoordinator
