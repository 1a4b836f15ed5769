// Package epoch takes consistent snapshots of all shards, without clocks and without log entries of its own. It
// performs no I/O. spec/snapshot.pml is its model.
//
// A leader tags each entry with its node's epoch. Snapshot k consists of the committed entries below epoch k. The
// leader of one shard coordinates the round that creates it:
//
//  1. Poll: each node counts the shards that it leads. The round continues only if every shard has a leader, so an
//     outage delays no response.
//  2. Begin: each of those nodes adopts epoch k, and holds the responses that expose an entry of that epoch.
//  3. Release: all have adopted k, so the responses leave. A node whose hold expires first fails the round.
//  4. Claims: each leader asks its voters whether its term is still current. They first store k with its time
//     (see Lineage), and pass k to every leader that they elect later.
//  5. Report: a majority of each shard has agreed, so k is a snapshot. It enters the Catalog. A request is
//     answered once a majority has stored that record (see catalog_commit.go).
//  6. Closure: a little later, each leader tells its members which of their logs hold every entry below k.
//
// Guarantees for a published snapshot k:
//
//   - It is closed under real-time order. An entry of epoch k or higher is exposed only after step 3. Step 4 proves
//     that the leaders of step 2 were still the only ones then, so every entry that is appended later has at least k.
//   - It has every write that was acknowledged before the round started, because k exceeds each leader's epoch.
//   - It has all entries of a change, or none, if Host.HasUnfinishedChange holds from each shard's first entry to its last, and if
//     all first entries are acknowledged before any last one is appended. No node begins a round during that time.
//   - A replica for which Machine.HasApplied holds has all of it, and no further entry below k can commit.
//
// While no term, role or configuration changes, a round visits only the leaders that have had an input since the last one.
// Everything else repeats what the first such round found (see Host.GetReplicaVersion).
//
// Messages may be lost, duplicated, delayed and reordered, and several nodes may coordinate at once: a node begins
// each epoch at most once. Timeouts only abandon rounds. The epoch of an abandoned round is no snapshot.
//
// # Timing
//
// A periodic round is abandoned after 12.5 ms, and repeated with twice the limit, up to 50 ms. If the coordinator cannot
// reach a node that leads shards, a node that reaches both relays the round.
package epoch
