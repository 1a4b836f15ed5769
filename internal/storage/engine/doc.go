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
package engine
