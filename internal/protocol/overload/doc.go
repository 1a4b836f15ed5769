// Package overload decides when a node sheds load. It performs no I/O and reads no clock.
//
// # Limits of a node
//
// A node refuses requests as not-applied once its queue has been long for 400 ms, and has grown by a second of work. Until
// it has measured its capacity, the first second does not count. An overloaded node accepts as many as it completes in 250
// ms. It refuses the excess on arrival, outside its loop, and the Go client then does so locally. A queue that grows
// because the link is down does not trigger this; those writes succeed after the mode switch. Nor does its growth in the
// next 3 s, unless the node lacks CPU. The writes of a blocked shard without a usable secondary voter do not count. The
// hard limits are 524,288 requests and 512 MiB of accepted writes per node. A request that waits for a lock counts only for
// those, and package txparticipant bounds the waiters of each key.
//
// Before it refuses any, a node runs only the writes of 250 ms at once, and at least 1,024, so that its loop iterations
// stay short. Up to 262,144 more, with 256 MiB, wait in front of the loop, and are refused after half of max_write_stall.
// This window doubles every 100 ms while the ticks are on time, and does not apply after a peer's failure.
//
// A second window protects the link: a node runs only the bytes that it completes in 750 ms, and at least 512 KiB, or 96
// KiB while writes take a second. Once that window has been full for a second, the node refuses the writes beyond 2 s of
// waiting bytes, except for 9 s after a failover. The window omits the writes of a shard whose voter in the other site is
// unreachable or catching up. After a peer's failure it applies only if it was saturated before, and then omits none. No
// refusals start in the first 3 s of a delay that the probes attribute to one peer in the other site.
//
// A node that has just declared itself slow starts no refusals for 3 s, and doubles its first window: most of its queue is
// about to be redirected.
//
// Writes come first:
//
//   - Reads have their own queues, of 32,768 requests, and are shed separately. One iteration of the loop admits 256, or
//     one for four writes if that is more.
//   - Scans, and gets of 64 KiB or more: one worker serves the shards in turn, or four if many shards wait (two while
//     writes flow). Large pages get an eighth of one worker's time while writes flow.
//   - Scans without a tag: the stream server turns a node's part into scans of single shards. It and the client merge the
//     pages with net/scanmerge, off the loop.
//   - Commands with 32 keys or more: their shard moves to an extra apply worker until that is idle. Eight shards can do so
//     at once.
package overload
