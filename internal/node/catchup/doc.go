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
//
// # What crosses the link
//
//   - A secondary voter pulls the committed entries after its own, compressed with zstd when that pays. Its source is its
//     learner if that is ahead, and otherwise either primary voter.
//   - A learner pulls from its site's voter. It crosses the link only if that voter is down, or has nothing and pulls
//     nothing for 3 s.
//   - An empty replica, or one whose entries no source retains, pulls an image and then the entries after it, from its own
//     site if possible.
//   - A secondary voter on a node that rejoins with its disk pulls the part of that image which its quarantined store
//     lacks, from either primary voter.
//
// Any replica is a source, so a leader change does not affect a transfer. A log transfer resumes from the replica's last
// entry after a restart on either side or another outage. An image resumes at its last chunk if the source keeps running
// and the pause is shorter than 2 minutes, or if the shard has had no writes. Otherwise that shard's image starts again.
//
// # Rejoin
//
// A node of the old primary site quarantines its store and joins with a new identity. The controller gives it the shards
// that it had before the promotion. It builds each 1 MiB chunk of a cross-site image from the quarantined store, which it
// only reads:
//
//  1. The source sends the records that were written after the promotion, a sketch of the older ones, and the chunk's
//     checksum.
//  2. The node compares the sketch with its own records, and requests more of it until it knows the difference. That costs
//     about 20 bytes for each record that differs.
//  3. It omits its records that the source lacks, and requests those that it lacks, such as a value that a dropped write
//     replaced.
//  4. If the result does not have the checksum, it requests all older records of the chunk.
//
// The replica therefore equals a full copy, with its request IDs and history. The promoted site retains no log for this, so
// the length of the outage does not matter. A rolled-back, damaged or deleted store costs only the records that cannot be
// read from it. Both nodes read the whole shard and the rejoining node writes it, so rebuilt chunks count towards its rate
// within the site. The learner then copies from the voter.
//
// An image that waits for a saturated source in the puller's site is offloaded to an idle replica. It crosses the link only
// if the site has one copy of the shard, the cluster is in sync, and the link budget is at least 128 MiB/s. Sources thus
// share a repair in proportion to their speed. Each request says how many sources its puller is using. A source divides 360
// MB/s by that number, or by 4 if it is lower, and sends images at that rate to all its pullers in turn. New replicas that
// are installed within 8 s share one flush, which starts earlier once 16 of them and 32 MiB are waiting. Third voters share
// at most one every 400 ms. After a long one they resume over up to 1.6 s, so that their backlogs do not arrive together.
//
// Sources in the primary site lead shards, so a puller there spares them. It divides the whole rate among the secondary
// site's sources, and scales that of its own site by their share of the bytes that it has just received. They thus send
// what the link does not, and at least 11 MB/s each. In sync mode the primary site's link budget is divided by each node's
// number of replicas that catch up.
//
// # The link budget
//
// The budget covers foreground and catch-up traffic together, in each direction. A change takes effect within a second.
//
//   - Foreground traffic is never limited. Catch-up gets what it leaves, less a margin, and at least 5% of the budget.
//   - After 3 s it also gets at least twice the write rate of the lagging shards. That may exceed the budget, up to 90% of
//     the link. The write rate counts as at least its average over 8 s, and bursts of foreground traffic do not reduce this
//     minimum.
//   - The controller divides that rate in proportion to each node's backlog, so all nodes finish together. A node pulls
//     each shard in about 12 slices, lowest epoch first, so that the complete snapshot advances. A backlog of a few seconds
//     has fewer slices.
//   - A node pulls at least 32 KiB/s across the link, and at most 128 MiB/s within its site.
//   - The controller's measurement of foreground traffic is up to 2 s old, so each node at once subtracts any rise in what
//     it receives from its own rate.
//
// A response holds one chunk, 4 ms of the node's rate, or up to 16 ms on a thin link or from a loaded source. A source whose
// writes are late, and that has no spare capacity, says that it is busy. It then gets requests of 96 KiB, and no transfers of
// other sources. If a source answers too rarely for the minimum above, its chunks grow to at most 200 ms and 1 MiB. A larger
// entry or record is sent in fragments, and resumes at any source that has it.
//
// Messages that a leader sends for each shard, whatever the load, are paced too. Each node gets the part of the budget that
// matches its part of the leaders.
//
//   - Membership changes and recovery markers get 40% of the budget. An urgent change is exempt if a voter is unreachable
//     or a write is waiting.
//   - Retries of unacknowledged appends get 20%. A retry repeats at most 4 KiB of entries.
//
// The budget can be exceeded by elections and exempt changes, or if foreground traffic to one node rises by more than that
// node's rate.
//
// A node stops pulling while its log, an apply queue or its write buffer is full. It runs at least four threads unless
// GOMAXPROCS is set, so that writes do not wait for a flush or a catch-up read on a machine with fewer cores.
//
// Within the budget, a source sends as fast as the latency of its own writes allows, or as its idle processors and its disk
// allow if that is faster. Unless their p99 exceeds 1.6 times that of sync, it sends a backlog of up to 576 MiB within 12 s,
// and a larger one at 48 MiB/s. However late they are, it sends about twice what it writes after those 12 s, and three times
// that after 10 minutes.
//
// Entries come from the leader. Once a source has kept a puller waiting for about half a second, the puller moves the oldest
// transfers that wait for it to other replicas of that site, third voters included, as far as those keep up. A transfer
// returns at a later refresh, once its leader has capacity again. A source that paces its responses serves the puller with
// the lowest epoch first, and each of the others about four times a second.
//
// # Memory and disk during an outage
//
// At each checkpoint a node moves the entries that some member lacks from memory to its archive, so its memory does not
// depend on the length of the outage. The first checkpoint after the member has caught up deletes them. One record
// describes a run of up to 128 consecutive entries of a shard, with the address and checksum of each.
//
//   - Lagging members pull from the leader, and from a current voter of the other site. Those copy the data of a run once,
//     from memory to a file in which it is contiguous. Nothing rewrites that file before the catch-up, so a run costs one
//     read, however old it is.
//   - On any other replica, and on all while disk space is low, the data stays in the log and shares its bytes with the
//     values that it wrote. Each entry then costs one read. After a leader change, such a source loads the part of its log
//     that one slice covers.
//
// One slice of all a node's transfers has about 256 MiB at most, also within a site, which bounds the page cache that the
// second case needs. Below cluster version 5, each entry has its own record and stays in the log. Such records remain
// readable.
//
// At max_archive_size a node drops the older half of an archive, first of those whose lagging member needs an image
// already, then of the largest. Before that, its third voters free the entries that only the other site lacks. It trims
// nothing else of a log-only or damaged replica, which cannot supply an image instead.
//
// A running transfer pins the entries that it has yet to pull, so an image is never followed by another because it took too
// long. Pinned entries are not trimmed and do not count towards the limit. A pin ends 2 minutes after its transfer's last
// request, or when its entries exceed twice the sum of the transfer's size and a checkpoint's. Only a transfer that is
// slower than its shard's writes reaches that.
//
// A returning replica that lacks more than 4 KiB pulls too, unless commits wait for it. Otherwise the backlog of all its
// shards would leave the leader at once, and delay its writes and heartbeats.
package catchup
