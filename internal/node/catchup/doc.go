// Package catchup transfers committed entries, or images, to replicas that are too far behind for
// their leader's in-memory log. A Manager is part of a storage node's state machine and plays two
// roles: it pulls for the node's lagging replicas, and it is a source for those of other nodes.
//
// Guarantees:
//
//   - Only committed entries and applied state are transferred, so any replica is a valid source and
//     a transfer does not depend on the leader. The puller always holds a log prefix, which is also
//     its resume position: a lost frame, a restart or a change of source costs the chunks in flight.
//   - A replica uses a source in its own site if one is ahead of it. A learner waits for its site's
//     voter, so the backlog crosses the link once.
//   - The bytes that a node pulls across the link in any one-second window stay within the highest
//     budget that it had in that window.
//     An entry or a record that is larger than a chunk is sent in fragments.
//   - A transfer that is faster than the shard's writes finishes: its source keeps the entries that it
//     has yet to send, whatever the archive's limit.
//   - Entries cross the link roughly in the order of their epochs, so the complete snapshot advances meanwhile.
//   - One round of slices is bounded, so a source never needs its whole log in the page cache.
//   - An image is sent only to a replica whose next entry no preferred source retains. It is staged
//     while the replica keeps running, and is durable before Raft learns of it.
//   - After a promotion, a cross-site image omits the records that the node's quarantined store holds. The result
//     is that of a full copy, whatever that store contains.
//   - A replica with damaged applied state pulls an image too. A source never sends damaged data.
//   - A log-only replica is a source of entries only, and its own image has no data unless it is a repair.
//   - Memory is bounded on both sides, whatever the size of the backlog.
package catchup
