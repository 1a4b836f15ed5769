// Package lineage compares the logs of one shard across promotions, forced recoveries and imports, and chooses the log from
// which the shard continues. It performs no I/O. The operator's process, the nodes and the controllers share it.
//
// Guarantees:
//   - The result of RankLogs does not depend on the order of its input. Its first log holds every entry that any log with the
//     same recovery number knows to be committed.
//   - A forced term exceeds every earlier term of the shard, so no version is issued twice.
//   - The retained versions of DescribeShard contain that of an acknowledged write exactly if the log holds that write.
package lineage
