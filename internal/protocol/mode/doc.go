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
//
// # The switch to async
//
// The leader stops granting leases while one of these holds, and activates async if one still holds when the last lease has
// expired:
//
//   - Neither the leader nor any primary storage node hears a secondary storage node. The wait then counts from the last
//     heartbeat of a secondary controller, if that followed the last request by up to 250 ms.
//   - A shard is blocked: a majority has held an entry for 500 ms, and the secondary site has not. The limit is 3 s while
//     the secondary voter's node acknowledges other entries, so a saturated link stays in sync and the leaders refuse the
//     excess. Those acknowledgments may be 500 ms apart, plus a second for each 32 KiB of the largest recent frame to that
//     node. The first entry of a new shard may wait for a minute while no request does, because the first elections can
//     fill a slow link.
//   - An operator has started maintenance.
//   - A moved store waits for its admission; see package admission.
//
// If the site was unreachable and has returned, its shards stay blocked until the nodes have reconnected and replicated the
// waiting writes. The leader gives them 1.65 s beyond the last lease or the last decrease of their number, but extends no
// stall beyond 80% of max_write_stall, including the time that a write waited on a congested link before the outage. The
// first 1.65 s may instead take up to half of what async_after leaves of max_write_stall. It grants no lease meanwhile, so
// async starts at once if the site is lost again.
//
// Each grant needs a round of heartbeats to a majority of the controller's voters, and that round tells them when the
// latest request arrived. A new leader therefore waits only for the remainder of the old leases.
//
// When async_after changes, each node durably shortens its lease to the new value and reports that. Until then the leader
// grants it the lower of the two values, and assumes that it holds the earlier one.
//
// The controller pushes a new state to every node at once, and nodes also learn it from each other's frames. A node that
// has not heard of async applies the stricter rule, which is safe. state_propagation_ms in the status is the time until the
// last reachable node had persisted it.
//
// With an arbiter or the manual policy, the leader then announces the async state, and activates it once a majority of the
// secondary nodes or the arbiter has stored it. The manual policy needs an operator's request, and that majority. This
// promise, the guard, is part of each version of the secondary node set. The leader honors a guard until a majority has
// persisted a later version, and a promotion relies on the newest version that its majority holds. A new version also
// withdraws an announced state that has not started, as after a canceled maintenance under the manual policy.
//
// # The barrier
//
// A node that has not heard of async still tags writes as part of the sync state. The barrier keeps such a write from
// depending on an async one, so that the end of sync is a consistent point.
//
//  1. A node that persists an async state holds every response with data, until the leader announces that all primary nodes
//     have persisted it, or for 250 ms.
//  2. If every primary node reports that it held until that announcement, without a restart, the leader commits the barrier
//     as complete. The secondary nodes store that when they next hear the leader.
//
// The leader omits the barrier while a primary node is down, while a removed one may still append, during a switchover, and
// after a sync-recover that did not finish its markers. A barrier that is omitted or times out costs only that proof. A
// shard leader in the secondary site is not waited for. Instead it needs a lease to accept writes outside async, and fails
// its held responses at the timeout.
//
// A removed node may know neither of its removal nor of its deposition. But nodes that know of the removal ignore its
// heartbeats, and a leader accepts writes only within 2.8 s of a majority's echoes, pauses included. The barrier omits it
// 3.5 s after every shard has settled without it and every node of a layout has the new topology.
//
// # The return to sync
//
//  1. The secondary site must be stable: a majority of its storage nodes answers, and at least half of the primary nodes
//     reach it. An outage shorter than async_after does not interrupt the wait.
//  2. A majority of the secondary storage nodes persists the next ID as prepared. Only then does sync-recover start, so the
//     survivors of a disaster can name every state that the primary may have used.
//  3. Each shard catches up, appends a recovery marker, and commits in both sites from there on. A node defers its markers
//     until all shards that it leads have caught up, or none has finished for 10 s, so that writes do not wait for a
//     secondary node that is still pulling. It also defers them while over 512 KiB of committed entries are on their way to
//     the other site, unless for 2 s each has arrived within a second.
//  4. Once every shard's marker is committed and on its live learner, and every shard is still current in both sites, the
//     leader proposes sync. Sync starts when a majority of the secondary storage nodes has stored its consent, so a
//     promotion that finds none knows that the state never began. Status shows sync once such a majority has persisted the
//     new ID.
//
// The majorities in steps 1, 2 and 4, and that of a promotion, are of the secondary node set. It starts with all secondary
// storage nodes. A node leaves it when it is removed, or is down and its replicas have been assigned to others, and any
// other node joins while it is up. The set changes by one node at a time, each after a majority has stored the previous
// set, so any two majorities that can promote share a node. The controllers record that fact, and can thus take the first
// step after half of the set is lost. With two members, a return to sync needs both.
package mode
