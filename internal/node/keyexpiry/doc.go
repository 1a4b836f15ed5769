// Package keyexpiry proposes the removal of expired keys.
//
// A node passes over the shards that it leads, and reads from memory whether one needs an expiry step. A step lists the
// due keys on the shard's apply queue, and then proposes expiration commands. Without a due key, its command only
// records the time that has passed, which a restarted node could not count otherwise. Such steps have a queue and a budget
// of their own, so that they delay no removal.
//
// The pass also notes when each follower has applied the last such record. As the next leader, it counts from then.
//
// # The expiry clock
//
// A leader stamps each command that has a ttl with its monotonic clock. A shard's expiry clock is the sum of the
// differences between consecutive stamps of one term, so it is part of the replicated state and never outruns real time. A
// key's deadline is a reading of that clock.
//
// Once a second, a node compares the earliest deadline of each shard that it leads with the clock, in memory. It lists the
// due keys from its index, and proposes one entry for up to 256 of them. Each replica deletes those whose deadline is
// unchanged and has passed.
package keyexpiry
