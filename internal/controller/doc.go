// Package controller is the env.Machine of a controller process. It passes frames and ticks to its parts:
//
//	metadata       the replicated state, and how a change applies to it
//	consensus      the Raft group that replicates it: log, bootstrap, elections and lease rounds
//	session        the last report of each storage node
//	admission      which process and disk represent each node
//	leader         what to change next
//	reconstruction the state of a group that replaces a lost one (recovery.go)
//	clusterstatus  the status document, as a function of what the leader knows
//
// Steady-state traffic and CPU time are proportional to the number of nodes, and independent of the number of shards.
//
// # A mode switch
//
//  1. node/agent reports blocked shards, or recovered ones (report.go).
//  2. controller/leader passes the reports of admitted processes to the mode machine (session.go).
//  3. protocol/mode returns the next state once every lease has expired, or every shard has recovered (machine.go).
//  4. controller/consensus commits that change (leadership.go), and controller/metadata applies it (state.go).
//  5. controller/leader pushes the applied state ID to every node (directive.go).
//  6. node/agent has its node persist the ID and then activate it (directive.go).
//  7. protocol/raft commits by the rule of that ID (quorum.go).
//
// # A promotion
//
//  1. failover fences the secondary site's nodes, computes the verdict and starts the new generation on them,
//     without any controller.
//  2. node/agent offers the topology of that generation to the controllers (promotion.go).
//  3. controller/consensus creates a new group from it, and elects a leader (bootstrap.go).
//  4. controller/leader admits the nodes (package admission), commits and amends the verdict (promotionrecord), places
//     the shards of late nodes (recoveryplanner), and lets the former primary site rejoin.
package controller
