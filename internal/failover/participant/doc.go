// Package participant is a storage node's side of forced recovery. A Participant executes the steps that a
// failover.Coordinator sends, and reaches its node only through a Host.
//
// Guarantees:
//   - It executes one step at a time, and answers only after what it promises is durable.
//   - It is the acceptor of the plan's Paxos instance: it promises each ballot once, and starts a generation only when fenced.
//   - It keeps the evidence that a promotion without controllers needs: observed states, clients' reports and layouts.
//   - It gives the controllers the plan and the promotion's record, and merges their additions.
//
// # Late nodes
//
// A shard resumes by itself when all nodes that missed the promotion are running again, because any of them may hold its
// newest replica. Each moves its store to quarantine-TIME, and the one with the best log imports the shard from there. If
// its copy is corrupt, deleted, or unreadable for about 30 s, the status asks for "dr import", which needs the directories
// of all replicas. If one of the shard's nodes, or several of the others, return with an empty, damaged or rolled-back
// disk, use "dr import" or "dr readmit".
//
// "dr readmit" continues a shard from one returned node. It drops the writes that only a lost node held. It refuses while
// another such node answers, but has not yet read its earlier store or is cut off from the controllers. A node that neither
// the command nor the controllers reach counts as lost, as does one that is still opening its store. A shard whose best log
// is in a store that was replaced before the promotion, for example by "node rebuild", or that precedes a quarantined store
// without a readable identity, stays unavailable until "dr import". No surviving disk need record such a replacement, so the
// command continues a shard only with --confirm-data-loss "$CLUSTER_NAME". Its refusal names the absent stores.
//
// At a rejoin, a controller that returns on its old disk brings back each "node add" and "node remove" that the promoted
// site had missed, if it does so before the shards are placed.
package participant
