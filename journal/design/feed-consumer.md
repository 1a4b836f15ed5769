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

## Lag

The first version had a lag p99 above 2 s even on an idle cluster. In sync, the floor travelled only with the periodic reports and their answers, and a secondary node examined its replicas
half a second after a snapshot. While the feed is enabled, a node now does that once the closures are due and reports at once, and the controller pushes each change of the floor.
On 6 nodes at 500 writes/s, side by side on a loaded machine, the p50 fell from 1.48 to 0.99 s, and the p99 from 2.12 to 1.50 s. That was one run of each.

## Measurements

[Performance](../../docs/using/performance.md#change-feed) has the figures of commit 96c6d9ae. The host withheld 22, 67 and 3 s of CPU time in the runs with the feed, and 105, 23 and 21 s in those without.
That explains the first run without the feed, but not the write p99 of 119 ms in the first one with it. The consumer shared the 32 cores with the servers.

Two changes preceded that run, and neither was measured by itself. The page of a shard was limited to its share of the buffer, which is one write at 20,000 shards; the limit is now 16 times that until parts accumulate.
The Go client also reads on a goroutine of its own.

The two tests of `test/e2e/feed` that follow copies through faults passed once with `-shards 20000 -rate 2000`, on 6 and on 4 nodes, before those changes.

## Not done

- The write p99 with a consumer. The cause is unknown. Each window is read in one burst at all secondary nodes, so pacing a consumer that is current is the first thing to try.
- The CLI reads a backlog at 4 times the reference rate, and the target is 5. It has not been profiled. The Java client has not been timed.
- A backlog has not been timed beside writes, or from a cold disk.
- A window needs one sum for each changed counter in memory, however large it is.
- No server knows of a dead consumer, so no metric shows its lag.
