# The consumer of the change feed

Applications polled an outbox: two consumers caused 10,000 reads/s, and each got about 1,000 duplicates after a promotion. The nodes serve the commit records
between two snapshots, a *window*, and keep no state for a consumer. `internal/net/feedreader` does the rest, on the router of the Go client. The proxy and the
forwarding nodes run the same code, and so does the simulation.

## Joining and order

| Option | Problem |
|---|---|
| Keep the order of each shard's log | Two shards can write two transactions in opposite orders, so a merge deadlocks |
| Read the whole window, then sort it | No snapshot is taken while a shard has no leader, so one window can hold hours of writes |
| Hold a transaction until it has its parts, and the earlier writes of its keys are delivered (chosen) | None found. A write waits for the intents on its key, so this order has no cycle. Deltas commute, and form one group |

## Memory

A window that fits in the buffer is delivered at once, so a promotion in its middle only repeats the read. A larger one is streamed. Its held parts are then bounded only
if the shards advance together, and a record has no time within its epoch. But a shard that is ahead holds many parts, and one that is behind completes each of its own
on arrival. So above the buffer size, only the shards within their share continue. In `TestMemoryIsBoundedInWindowOfManyBuffers`, a window of 70 buffers with a hot shard
holds less than 3. Spilling to a file was the alternative; it would put values on the disks of proxies.

## Backlogs

Each window costs a seek in every shard, so an idle day would cost 86,400 seeks in each. A window may therefore span several snapshots, and omits their cursors. The span
doubles while the windows are small. One that outgrows the buffer is discarded and read in shorter pieces, because the Java and Python clients hold one window in memory.

## Cursors

A default cursor is the token of its snapshot. Above the floor it also names the last *delivered* cursor below it, which is the target of a rollback. The nodes could name the last
snapshot that a promotion has kept instead. That is later, but the consumer may never have received it, and then cannot undo to it.

A feed without a cursor takes a snapshot, and delivers that only with its first window. Otherwise a promotion could take back the first cursor.

## Access

The nodes filter by prefix, so no other key reaches the consumer's process. A certificate with prefixes gets no request IDs: an ID can name a key, and a generated one reveals the
next IDs of its writer.

## Heartbeats

The feed can pause for hours, and an HTTP consumer must tell that from a hung node. A repeated cursor is wrong within a streamed window, and an empty line or a new kind of line
breaks simple parsers. The heartbeat is a space before the next line, which JSON ignores.
