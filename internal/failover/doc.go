// Package failover implements forced recovery: the fence, the promotion of the secondary site, and the
// recovery of shards that have lost their majority.
//
// A Coordinator runs the procedures in the operator's process. It reaches storage nodes only through a
// Caller, so the simulation runs the same code as the CLI. A Participant is a storage node's half. The
// choice of logs (log.go), the evidence (evidence.go) and the verdict (verdict.go) are pure functions.
//
// A promotion passes through these files in order:
//
//  1. coordinator.go probes every node, and survivors.go classifies their disks.
//  2. fence.go stores the fence on the secondary site's nodes, which stop their part in the generation.
//  3. promote.go reads their logs, and builds the plan: evidence.go bounds the state IDs, choice.go selects the
//     replicas of each shard, and verdict.go names the writes that may be lost. point.go finds the
//     newest consistent point of the chosen logs, and removal.go exports the writes after it.
//  4. participant.go accepts the plan on each node, and then has the node start the new generation.
//  5. Package controller shows how the controllers follow. record.go gives them the report.
//
// majority.go plans the recovery of shards that have lost their majority, and force.go executes it. second_voter.go keeps
// their majorities in the primary site. lineage.go compares logs across promotions, forced recoveries and imports.
//
// Guarantees:
//   - Promotion needs a fence and a majority of the secondary site's storage nodes, but no controller.
//   - One generation has one plan. A majority agrees on it by single-decree Paxos before any node acts
//     on it, so a procedure can be rerun after a crash at any step, or concurrently.
//   - Given true evidence, every acknowledged write that is absent after a promotion carries a state ID
//     that the report names for its shard.
//   - A report whose basis is proven rests on no statement of an operator about states, times or disks. If it
//     relies on the manual policy or the arbiter, it names a forced async state as its assumption (guard.go).
//   - A plan removes surviving writes only after their export is durable, and none that may have been acknowledged in
//     sync or as in both sites. The undo command is forced together with the configuration, so it precedes every write.
//   - State IDs and key versions of the old generation are never reused.
//   - Only a confirmation of data loss lets a fence or a promotion leave a shard without a replica (coverage.go).
//     Such a shard never becomes empty. It is unavailable until it is imported from a stopped store (import.go).
//   - A plan never changes. Its readers apply the amendments that later evidence has caused (amendment.go).
package failover
