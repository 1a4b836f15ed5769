# Deltas in the history

This analysis is model-labelled. Options were rejected by argument.

## Problem

The history had only the value that each epoch left in a key. A removed addition was exported as the put of its sum, and all payments of a second with a common counter as one
transaction. One new payment made that a conflict which no resolution could execute. The same held for an old disk without its log entries.

## Options

| Option | Judgment |
|---|---|
| The difference of the two values | It lacks the bounds, and cannot tell an addition from a put |
| A delta beside each changed key | The transactions of a second stay one unit, so a single retried payment stops all of them |
| Keep the log entries | A replica that caught up from an image has none |
| Keep every replaced value, so that every transaction is exact | A key that is overwritten at 100 MB/s would hold 360 GB for an hour |
| **Record each transaction with an addition in its exported form** | Chosen. The code that exports a log entry builds it, so `apply` has no new rule |

A record omits values above 20 bytes, and finds them by key and version. A value that is replaced within its epoch would be lost, so an epoch keeps those from its first record on, by
address. A shard without additions pays nothing. The changes between two records are divided into units as before.

A reapplied transaction is recorded too. Otherwise a second promotion would turn its deltas into sums. A removal drops its original identity: the work list outlasts the undo, so a
removed resolution would count as present. An export of old disks keeps the identity, because that promotion has dropped the decision too.

## Limits

- A history of an earlier release, or none, still gives only sums.
- The history has no rejections, so such an export sets `LacksRejections`, as a merged transaction does.
- A transaction from the history has a version but no index. Where its position needs the index, after a forced recovery or below a retained term, the export stays one merged transaction.
