// Package logcomparison keeps a replica whose disk may have lost synced writes from breaking Raft's guarantees.
//
// A Comparison lasts from a restart or the replica's creation until the replica has seen a leader commit. It guards
// against three things that the replica may have forgotten:
//
//   - A term. It could vote twice, or follow a leader that it had helped to depose. The successor of that leader is
//     one of the leader's members, and has a durable witness. So the heartbeats of all those members rule this out.
//     Otherwise the replica skips those terms.
//   - An epoch. A leader that it elects could add entries to a published snapshot. Two voters of one site confirm a
//     snapshot without any entry, so no log shows that. The node therefore always skips those epochs.
//   - An entry. That may have no witness: a leader sends an entry before its own sync, and a crash erases the
//     witnesses that it has not saved. But the first committed entry that a candidate lacks is on a majority of the
//     candidate's voters. So the replica helps to elect only a log that is at least as long as each of theirs. Its own
//     pre-votes collect their last entries.
//
// The rules use the sender's configuration, because the replica may have forgotten any change of its own.
//
// No timeout ends the wait. If X is unreachable, A and Y cannot tell "A and X committed, and A lost the entry"
// from "A crashed, and there was no entry".
//
// # After a reboot
//
// With a matching watermark, a node acts as soon as it is admitted. Without one, the last batch may have no witness at all,
// because a leader sends an entry before its own sync. Each replica then helps to elect a log only when, for every other
// voter of the candidate, one of these holds:
//
//   - It has answered with a log that is no longer.
//   - The node's log says that it was detached from the voter. They exchanged no Raft message since.
//   - The controllers say that the voter is detached from the node, and its last witness agrees with the disk. The witness
//     covers all that the node sent. A former leader also needs a log with a later term.
//   - The mode is sync, the voter is in the same site, and the other site has answered. Every commit includes the other
//     site. Its learner must answer too, unless its voter says that the learner is suspended.
//   - Its disk was replaced or removed, or its node has quarantined it. It cannot tell; see the limits in
//     docs/using/guarantees.md.
//   - An operator ran "node trust-disk".
//
// No timeout ends the wait. A replica also raises its term by 1,024 unless it has the witness of every member of the
// candidate or leader, learners included. It therefore neither votes twice in a term that it forgot, nor follows a leader
// that it helped to depose. Until it votes, it skips again if a member's first message has a later term than the one that
// it skipped from, because it may have forgotten another replica's skip.
//
// Both rules use the sender's members, because a rollback can erase any change of the replica's own. That suffices: the
// first committed entry that a candidate lacks is on a majority of its voters, and a leader's successor is one of its
// members. A candidate names them in its requests. A leader names them when the replica asks, which adds one round trip.
//
// The node also raises its epoch by 65,536, so that no leader which it elects adds a write to a snapshot that it confirmed
// and forgot. It may have forgotten another node's skip too, so the controllers reserve that epoch with its admission,
// 65,536 above every earlier reservation.
//
// A rollback can also erase a whole replica. One that a leader creates therefore follows the same rules until it has seen a
// commit, but skips no term as a learner.
//
// A promotion counts the disk as current once each replica has seen a leader commit. That includes each replica that the
// layouts assign to the node and that the disk lacks, because a rollback may have erased it. A member that the best log
// lists must also have a log, have been removed, or be an empty replica that a leader has checked.
//
// A node detaches from a peer that has been silent for 1 s: it logs that, and exchanges only heartbeats with the peer. It
// attaches again when the controllers have committed the sequence of the batch that says so, which adds one controller
// commit to a reconnection. A node without contact to the controllers does not detach.
package logcomparison
