// Package replicamerge combines the damaged replicas of a shard for a salvage (journal/design/salvage.md).
//
// Each replica is a Source: a Survey of what it cannot read, and a reader of the rest. A Merger replays the log on a Shard
// whose engine, a PartialState, fails the read of each record that no Source has supplied.
//
// Guarantees:
//   - A replayed command gets its true outcome, or all that it may have written becomes unknown.
//   - An entry with steps may be skipped instead. No later entry is then evaluated on its command.Footprint.
//   - A record that is unknown in the end is deleted. The Loss lists it, unless it is a tombstone.
//   - A retry of a request with an unknown outcome or a lost key fails.
//
// A merge changes no replica. Package kv reads the replicas, implements the Shard and applies the result.
package replicamerge
