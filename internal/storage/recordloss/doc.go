// Package recordloss describes the replicated records of one shard that damage has made unreadable, in terms that are
// the same on every replica. Its operations are exact: they neither widen nor narrow a set.
//
// # What a listing means
//
//   - A key: It is deleted. No replica has its current value, or a waiting transaction writes it and depends on a lost
//     record, or it is a counter whose ttl is lost.
//   - A range of keys: Keys in the range are themselves unreadable, so their names are unknown. Those that a replica can
//     still read one by one are kept, and the others are deleted.
//   - The results of earlier writes to these keys: A retry of such a write fails with partly_reverted.
//   - A request ID, or a range of them: A write with such an ID fails with partly_reverted, even if it is new, until 20
//     minutes after the salvage. "any request ID" includes generated ones, so the shard then accepts only restore and
//     revert. A backup fails meanwhile, and names the time from which it can start.
//   - The consistent promotion's removal: The shard keeps those writes, so it is ahead of the other shards, and the report
//     is no longer consistent. If the removal had begun, each of those keys has either its last write or its state at the
//     snapshot. Retries of those writes fail.
//   - A stored write that a consistent promotion has removed: The shard's export ends before that transaction.
//   - The write of an unfinished transaction, restore, revert or apply: The listed keys keep their earlier values, and the
//     others may have the new ones. Repeat that command.
//   - The history: The shard cannot be read at an earlier snapshot or time.
//
// A replica that is further behind than the retained log supplies a key only if the history proves that it has not changed
// since. A damaged replica keeps its history until it is repaired, unless disk space is low. Otherwise the key is listed,
// and the salvage replaces that replica.
package recordloss
