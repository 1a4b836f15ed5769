// Package recoverytoken keeps a write from being executed after a recovery that its caller did not know of.
//
// A promotion, a forced recovery and an import can drop committed entries, among them the rejection of a write's retry and
// the earlier step on which a write depends. A Token counts those events for the whole cluster, and each write carries a
// Claim with the Token that was known when it began. A delay on the way cannot change it.
//
// Guarantees:
//
//   - The Token of a response is lower than every Token after a recovery that drops what the response reflects. A promotion
//     follows a fence, and the controllers count a forced recovery after its shard has lost its majority.
//   - No shard executes a write whose Claim precedes that shard's last recovery.
//   - A Claim with IsCondition is not executed after a recovery of any shard that the leader's node knows. Once a shard has
//     committed such a refusal, none of its later leaders accepts that Token.
//   - A Claim with IsCondition and the Token of another cluster is outdated, unless the random offsets of both collide.
//
// The package decides without I/O: Gate for a node, and Tracker for a client. See journal/design/token.md.
package recoverytoken
