// Package mode decides the cluster's replication state. It performs no I/O and reads no clock.
//
// The controllers replicate a State. Their leader feeds node reports to a Machine, commits each State that
// the Machine returns before it asks again, and grants leases through a Grantor. Under that protocol:
//
//   - State IDs only increase, along the cycle sync, async, sync-recover.
//   - An async state is proposed only after every lease of this and all earlier leaders has expired, or its
//     holder has durably given it up.
//   - With the manual policy or an arbiter, an async state that no operator has forced is proposed only after a
//     majority of each node set or the arbiter has stored it (guard.go).
//   - A sync-recover state is proposed only after a majority of each node set has persisted it as prepared.
//   - A sync state is proposed only after every shard has reported its recovery marker, and a majority of each node
//     set has then consented to it.
//   - A barrier is recorded as complete only if no node answered in that async state before all had persisted it
//     (barrier.go).
//   - Any majority of the highest node set that its members hold intersects the majority that last prepared.
//
// state.go has the replicated State, machine.go the switches, lease.go the grants, and lease_limit.go the leases
// that outlast a change of async_after. Package controller shows the path of a switch through the other packages.
package mode
