// Package participant is a storage node's side of forced recovery. A Participant executes the steps that a
// failover.Coordinator sends, and reaches its node only through a Host.
//
// Guarantees:
//   - It executes one step at a time, and answers only after what it promises is durable. Reapplied commands promise
//     nothing, so later steps need not wait for their results.
//   - It is the acceptor of the plan's Paxos instance: it promises each ballot once, and starts a generation only when fenced.
//   - It keeps the evidence that a promotion without controllers needs: observed states, clients' reports and layouts.
//   - It gives the controllers the plan and the promotion's record, and merges their additions.
package participant
