// Package feedlog stores the commit records of the change feed in the applied state of a replica.
//
// Each feed.Item is one schema.KindFeed record, in log order. Its value stays in the log, where the key's own record has it too.
//
// Guarantees:
//   - The items of an entry, and their positions, are a function of the log. Replicas differ only in the entries whose items they have.
//   - A replica has the items of every applied entry from the epoch Bounds.GetStart on. Bounds never claims more, whatever
//     the order in which the feed is enabled and disabled.
//   - A Scanner reads no further than the last part whose commit epoch is in its window.
//   - While the feed is disabled, a shard that has never had an item has no encoded Bounds.
package feedlog
