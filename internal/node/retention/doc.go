// Package retention decides how much history and archive a storage node keeps, given its settings, its readers and its
// free disk space. It does no I/O and reads no clock.
//
// # Limits of the archive
//
// At max_archive_size a node trims its largest archives and logs "the archive is full". No data is lost, but the lagging
// replicas of those shards then need images. The archive can exceed the limit by one checkpoint, by about twice the size of
// the shard transfers that are running, and by what the cleaner has not reclaimed. A replica with unreadable data keeps its
// whole archive until it is repaired, because it cannot supply an image. A third voter without data also ignores the limit,
// because its entries may be one of only two copies. It grows by the writes of its shards until the missing voter returns
// or is replaced, or until it has copied the data; the last two start after repair_after. Its space is free about 2 minutes
// after its removal. From the alarm disk-low on, it keeps only the entries that fewer than two intact voters with data
// hold.
package retention
