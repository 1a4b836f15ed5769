// Package raftlog makes Raft state durable in a write-ahead log, and replays it.
//
// A storage node's record passes through these files in order:
//
//	record.go    encodes it
//	writer.go    groups it with the records of all other shards, and holds what waits for them
//	appender.go  writes one batch at a time to package wal, on a task queue
//	replay.go    reads it at the next start
//
// A controller encodes its own batches, and uses only the Appender.
package raftlog
