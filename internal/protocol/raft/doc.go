// Package raft implements Raft with commit groups. It performs no I/O, starts no goroutine, reads no
// clock and has no timer: a Host supplies liveness, storage and transport, and an idle Group does no work.
//
// Guarantees, provided that the Host delays SendMessageAfterSync until earlier saves are durable:
//
//   - An entry commits only after a majority of the voters has acknowledged it, or a later entry, as
//     durable in the leader's term. A joint configuration needs a majority of both voter sets.
//   - While the two-site rule is active, an entry also needs one voter with data in each site. The rule
//     is active in a sync state, and in a sync-recover state once the log holds that state's marker.
//   - Learners never count. Configurations take effect when they are appended.
//   - A voter may relay the leader's messages to the learner of its site. That changes only their delay (relay.go).
//   - A confirmed read index covers every entry that committed before the read was requested.
//
// Messages may be lost, duplicated, delayed and reordered. A replica may crash and lose unsynced writes.
// A replica that loses synced writes must rejoin under a new base.ReplicaID.
package raft
