// Package shardrecovery continues the shards that have lost their majority, within one generation. RecoverShards forces the
// best replica on a running node, and ImportShards copies one from a stopped store.
//
// Guarantees:
//   - The controllers retire the dead stores and reserve a recovery number before any shard is forced, so no earlier
//     voter can return, and no version is issued twice.
//   - A forced shard has its majority in the primary site if that has two usable nodes (second_voter.go).
//   - Only a confirmation of data loss lets a procedure continue from a log that a reachable disk proves incomplete (I11).
//   - A procedure can be rerun after a crash at any step, and then also reports the shards of the earlier run.
package shardrecovery
