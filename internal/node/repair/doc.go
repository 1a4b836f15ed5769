// Package repair restores the replicas whose applied state has unreadable records.
//
// Such a replica keeps its identity. Its log and its votes are intact, so it still votes, acknowledges and can be
// elected: the shard keeps its majority, and entries that only this replica holds still reach the others. As a
// leader it answers what it can read, and hands over as soon as an intact voter is current. There are three remedies:
//
//	manager.go  A follower stops applying, and pulls an image that is at least as new as its applied index. Its old
//	            state is deleted only when that image is complete.
//	local.go    Without a source for an image, it reads the replica again, and drops unreadable records on which no key
//	            depends. After a transient read error there are none.
//	salvage.go  If no replica is intact, it executes a plan whose loss an operator has confirmed.
//
// key_range.go reads the unreadable ranges again, and removes those that stay unreadable from the storage engine.
//
// # Damage
//
// Every read verifies a checksum. A scrub also reads all files at up to 8 MiB/s, with 30 s between passes. It does not
// bypass the page cache.
//
//   - A live value: Each replica that owns one is repaired. The file stays until then.
//   - A block of keys: Each replica in the key range of that block is repaired, which deletes its part of the range. Until
//     then, a get fails only if its key may be in that block.
//   - Dead values, a filter, or one of the two copies of a file's index: The file is rewritten.
//   - One flipped bit in the manifest, or in a sector of the log: Corrected from the checksum, and logged.
//   - At startup: other damage in the replayed log or a manifest, a missing file, damage to both copies of an index, or
//     unreadable "i", "m" or "s" records: The store is moved aside, and the node is rebuilt.
//
// A damaged replica keeps its log and its votes, so its shard keeps its majority. Heartbeats announce the damage, which
// moves the leadership to an intact voter. The replica then stops applying and pulls an image, for at most 16 shards of a
// node at a time. Its old state is deleted when the image is complete, except for a readable archive. A merge or a cleaning
// that lacks space is retried later. Any other write waits for 5 s for space, and stops the node if it fails.
//
// A read that the device fails, with EIO or a transport error such as ENOLINK, counts as damage only while it keeps
// failing:
//
//   - A block of keys: It is read again every 2 s, and before a salvage lists it or a repair drops it. A block of the
//     archive is kept for at least 15 s.
//   - By an entry that is being applied, also of the record that it overwrites: The replica stops applying. Without a
//     source for an image, it reads all its records after 15 s, and then at doubling intervals of up to 10 minutes. If they
//     are readable, it continues.
//   - At startup, or in a conversion: It is repeated every 3 s. Six failures in a row count as damage, unless most files of
//     the directory fail too: the process then waits for the device.
//
// A salvage is a log entry with the confirmed loss, at which every replica stops applying. The command then starts from the
// replica that is furthest behind, and replays the log in memory. At each other replica's applied index it takes the
// records that are still unknown. It sends the result to the replica that is furthest ahead, which alone passes the entry.
// The others are repaired from that one.
//
// If no copy starts for 15 s and every key and request ID is readable, the replica drops its unreadable history or archive
// instead. Without its history, it cannot serve earlier snapshots.
package repair
