// Package shardrecovery continues the shards that have lost their majority, within one generation. RecoverShards forces the
// best replica on a running node, and ImportShards copies one from a stopped store.
//
// Guarantees:
//   - The controllers retire the dead stores and reserve a recovery number before any shard is forced, so no earlier
//     voter can return, and no version is issued twice.
//   - A forced shard has its majority in the primary site if that has two usable nodes (second_voter.go).
//   - Only a confirmation of data loss lets a procedure continue from a log that a reachable disk proves incomplete (I11).
//   - A procedure can be rerun after a crash at any step, and then also reports the shards of the earlier run.
//
// # Voters after a recovery
//
// A forced or imported shard with one voter in the primary site gets a second one there, usually a new log-only voter. Each
// write is then on two disks, and the majority does not need the link. The command tries up to four nodes, and skips one
// that is stalled, stopping or low on space. Without any, the shard needs its secondary voter, or continues on one disk
// with the alarm single-disk. If each other primary node has a replica that cannot follow a salvaged import, the shard
// refuses writes until one has copied it. A complete shard with no primary replica gets a log-only voter too, which keeps
// the cluster in sync.
//
// The verdict is no-data-loss if every listed shard is complete: the secondary nodes' leases show that writes still need
// both sites, and each secondary replica that can have voted answers with an intact disk. After the loss of a voter in each
// site it never is, because those two can have committed a write alone.
//
// # Which stores an import counts
//
// An import needs two of a shard's three voters. These replicas do not count:
//
//   - A store from before the shard's last promotion, forced recovery or import.
//   - A rolled-back store. The rollback must be known to its own node, a running node or another given store.
//   - A third voter with entries that the best store lacks. It sends them once the store's node runs. The command imports
//     no shard meanwhile, because that would retire the disk.
//
// From a minority, an import omits the entries that only a removed node holds above its commit index, because a later
// leader may have rejected their retries. Retired nodes that only hung serve nothing when they resume. A failed run prints
// the shards that it may have changed.
package shardrecovery
