// Package feedreader is the consumer of the change feed. It reads one replica of each shard through a router.Router, and
// joins the parts of each transaction.
//
// Guarantees:
//   - The changes between two cursors turn the state of the first snapshot into that of the second, unless an EventReset is
//     among them. Each transaction is one Change, and is delivered once unless an EventRollback discards it.
//   - The changes of each key are in the order of its log, except among additions of multi-tag transactions.
//   - Without Options.IncludesSingleSite, no event concerns a snapshot above the floor.
//   - A Reader never skips a change. If no replica can provide one, it waits or fails.
//   - It requests data only within Poll, so its memory depends on Options.BufferSize and not on the backlog. The exceptions
//     are one sum for each counter that has changed since the last cursor, and the keys and small values of the transactions
//     that wait for a part. All of it is charged to Options.Memory.
//
// Like the router, it starts no goroutine and reads no clock of its own, so the simulation runs the same code.
package feedreader
