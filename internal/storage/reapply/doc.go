// Package reapply decides whether a shard takes back a transaction that a promotion dropped, and records that decision.
//
// A Transaction validates all its parts, installs each, and then finishes. A small one does that within one log entry.
// A large one is a job of package staging, which locks the shard and makes the same calls in one entry for each part.
// Transaction.findConflict has every rule.
//
// Guarantees:
//   - All writes and request IDs of a transaction are installed, or none. They keep their versions, except for an addition
//     to another value than in the old site (deltas.go). No version of a key falls, or stands for two values.
//   - A transaction whose request a retry or a retained entry has executed is neither installed nor resolved (presence.go). If the
//     shard cannot tell, that is a conflict, and no resolution repeats an addition of it. The exception is an execution that the
//     resolution of an earlier transaction has erased, whose erased writes its own resolution repeats (erased_retries.go).
//   - No resolution adds to the value of a later put or delete that a retry has executed (listed_replacements.go).
//   - A diverged entry counts like the command of a client. A retained intent does not, once its export has confirmed it.
//     No write returns after a later put or delete of the same run that a diverged entry has executed (diverged_replacements.go).
//   - A shard decides the transactions of one generation in the order of their versions, and each only once. A repetition
//     returns the first decision.
//   - A transaction is installed only if the shard can prove that nothing since the promotion contradicts it. Missing
//     evidence is a conflict.
//   - A conflict extends to the later transactions that use one of its written keys, unless both only add to it.
//   - The work list keeps the writes of a conflict until one resolution executes or discards it (work_list.go).
//   - No resolution replaces a counter that a client has added to since the promotion with an exported sum.
//   - No resolution repeats an addition that a restored backup from before a promotion includes.
//   - A multi-tag transaction is executed at most once, as a new attempt with new versions, or else is one item in the work list of
//     its home (parts.go). A part that a retained intent has written is never executed again.
//   - A transaction that is in the exports of two consecutive promotions is executed once, in either order.
//
// The State is part of the shard's record and of the header of its image, so damage cannot remove it separately. The facts
// about single keys and transactions are records beside the keys (records.go). The State tells which of those exist, and
// whether a salvage has dropped any.
package reapply
