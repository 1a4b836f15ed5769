// Package engine is the ordered key-value store that holds a node's applied state. It writes a value once, in the
// write-ahead log, and keeps only its address in the key index (journal/design/value-log.md).
//
// A key starts with one byte for its Kind and four for its shard. Each Kind has its own tree: a list of sorted runs,
// from the newest to the oldest. A change passes through these files in order:
//
//	batch.go         collects it with others that must be atomic
//	write_buffer.go  makes it visible
//	flush.go         writes it to a new run. log_directory.go tells the address of its value in the log
//	merge.go         combines runs, and drops what is overwritten, deleted or expired
//	clean.go         copies the values that are still needed out of old log segments and value files
//
// A value keeps its address when it is copied, so merging never reads a value, and cleaning never writes a key.
// version.go describes the files at one instant, and manifest.go makes that description durable.
//
// Invariants:
//
//  1. Every visible record of a version has its value in an extent of that version.
//  2. An address enters the index only through a flush that finds it in a segment that the log has not released, or by
//     SetRecord from a record that is still visible. So a value in any other extent that the runs of one version do
//     not reach is reached by no later state, and by no state after a crash.
//  3. A file is removed or reused only when neither the durable manifest nor any reader's version lists it.
//
// The engine starts no goroutine and reads no clock. Its owner runs the background work in steps (maintenance.go), so
// the simulation executes the same code as a server.
//
// # Tables and values
//
// Changes collect in a write buffer, which reads and scans merge with the index. A flush sorts a full segment of it, and
// writes one run for each kind of key. It includes the applied index of its shards, so after a crash the node replays its
// log from there. A run consists of tables of 4 KiB prefix-compressed blocks, whose block indexes and filters stay in
// memory. The blocks of "c" and "s" are also compressed with S2. Eight runs of one tier are merged into one, or sixteen for
// the kinds that reads do not search. The manifest lists all files, and is replaced atomically. Integers in keys are
// big-endian.
//
// A value of up to 64 bytes is stored in the index. A larger one stays in its log entry, and the index has its address,
// size and CRC-32C. A value from an image, a job or a converted store goes to a value file that the flush writes. A
// replaced value stays where it was: its undo record has the same address, and so has a key that an undo restores.
//
// The address of a value never changes. When the cleaner copies values, it writes those of each shard together and in key
// order, with a table from address to offset. So a merge reads no value, and the cleaner writes no key. It copies an
// archived entry whole, and the values in that entry share its bytes. The engine has no block cache: it reads through the
// operating system's page cache.
//
// # Lookups
//
// Each table stores up to 64 prefixes that cover the users' keys of all its shards. A scan skips the tables that have none
// within its range. A table of undo records also stores the epochs that each block serves, so a scan of a snapshot skips
// the other blocks. A table of request IDs stores the highest epoch of each block, so a scan of the recent ones skips the others.
//
// A key that matches no table's Bloom filter and is not in the write buffer is absent, and costs no read. A condition on an
// existing key reads one block of the index, and no value. Filters have 16 bits per key, and fewer once they fill three
// quarters of what two segments leave of cache_size: 10 bits at 440 million keys with the default.
//
// # Uncached reads
//
// Consecutive keys have their values in different files, and the log is written past the page cache. So reads that miss
// that cache overlap their waits:
//
//   - A worker with several gets or short scans: after a miss, it starts the load, runs its other reads, and repeats that
//     one. After three such passes it waits for each.
//   - A longer scan, an image, a backup or a verification: after a miss, a second iterator starts the loads of up to 256
//     further values. A value file is also read up to 128 KiB ahead.
//
// A get loads only its own blocks. A scan loads aligned units of 32 KiB, or 128 KiB from a log of at most 1 GiB. From a log
// of over 8 times cache_size it loads only its own blocks.
//
// # Reclaiming space
//
// The history expires without a write for each record: a shard raises the start of its history, and the next merge drops
// what is older. Each table lists how many bytes it refers to in each file. A file that no table refers to is removed
// without any copying.
//
//   - A merge of all runs of a kind starts when hidden records are 20% of a kind with values, or half of another. Otherwise
//     after a minute, or after one second for each 256 KiB of it if that is longer. Beyond that minute, the history waits
//     at most a fifth of the time that it covers.
//   - Cleaning of the log starts when segments are 10 minutes older than history_retention, or than an hour. Also when half
//     of a segment and a fifth of all files is garbage.
//   - Cleaning of value files starts when a fifth of the file and of all files is garbage. With less, after a minute, or
//     after one second for each 512 KiB of such files if that is longer.
//
// While a catch-up reads the archive, garbage may reach a third of all files, and the archive is not merged for its trimmed
// entries until they are 90% of it. While disk space is low, 2% of garbage is enough, and the delays are 32 times shorter.
// The cleaner keeps no list of dead values. It scans the runs that refer to its files, and copies what a visible record
// refers to. So with a large index it waits until the due log is as large, up to 4.5 GiB. While a block of keys is
// unreadable, it spares the files to which that table, or an older one with the same keys, refers.
//
// # Memory
//
//   - Filters, block indexes and write buffer: cache_size. Each of two segments has a third of it, at most 96 MiB.
//   - Indexes of the write buffer: Up to one more segment. While a flush is behind, a segment grows by up to 32 MiB, and
//     then applying waits.
//   - Addresses of the entries that a restart replays: 24 bytes each.
//   - Request ID filters: About 3 bytes per remembered ID, at most an eighth of cache_size or 128 MiB if that is more. 128
//     MiB suffice for 25,000 writes/s in a node's replicas. Beyond that, a write costs up to three reads.
//   - Log that a restart replays: Up to about twice the log between checkpoints, which is half of cache_size, from 16 to
//     256 MiB.
//
// The engine has no thread of its own. The node schedules the steps of flushes, merges, the cleaner and the scrub. With 8
// or more processors, a flush that is behind writes all kinds of keys at the same time. A node keeps all its files open:
// about five for each GB, and one for each retained segment.
package engine
