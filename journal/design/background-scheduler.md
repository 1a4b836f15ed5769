# One scheduler for background work

## Problem

In the outage run, p99 went from 33 ms in sync to between 67 and 1,350 ms in async and catch-up. Each kind of background work had its own guess at a pace:

| Pacer | Its rule | What was wrong |
|---|---|---|
| Engine | A pause of 4 ms that shrank with the debt | At least 50 MB/s for each of five kinds at once, whatever the load |
| Checkpoint | 256 KiB every 5 ms | A minute's entries in 4 s, which filled the write buffer three times |
| The controller's throttle | The cluster's mean p99, from reports | It started 3 s into a catch-up, and slowed every node for one. Its lower rate also shrank the slices, so each byte cost the source more |
| Sources | A fixed rate for images, none for entries | A restarted node pulled at 128 MiB/s from nodes that lead shards |
| Snapshot scans | Seven times their duration | Blind to latency |
| Installs of third voters | A flush for each | Flushes followed each other for 3 s, with several syncs each. The engine had 15% of the node's processor time, against 5% later |
| New log segments | None | 64 MiB of zeros at the device's speed, several times a minute, since segments are retained |

## Design

Each kind of work has a required rate from its debt, and an optional rate that follows the node's own write latency. See [the manual](../../docs/internals/architecture.md#overload-and-background-work).

| Question | Rejected | Chosen |
|---|---|---|
| The unit of cost | Measured time, which includes waits for the disk and for a processor, so a busy node would do less than it must | Bytes. Only scans, whose cost the size of a page does not tell, are charged by time |
| The latency signal | A p99 for each second, which is a second late | The share of late writes in each tick. Its integral settles where the p99 equals the limit |
| Work that nobody waits for | The same optional rate as a catch-up. The share is 1 after any quiet second, so every flush would start as a burst | 16 MiB/s for all of it together |
| Zeros of a new segment | A pacer | The position in the current segment, which is an exact measure of that debt |

The recovery markers had a related fault. A long backlog is pulled in slices, so no shard finishes until the last slice. The gate had timed out by then, and shards committed in
both sites while the secondary nodes still pulled. Progress now closes it again.

## Measurements

8 + 8 two-core virtual machines, 16,000 `payment-lifecycle` writes/s, a primary node killed and restarted in the cut. One run each; a p99 is the median of its seconds.
The machines' network tunnels take about 0.7 of the two cores, and cost time for each byte that the node's own profile does not show.

| Build | Cut | p99 in sync, async and catch-up, ms | Worst second after the switch | Heal to sync |
|---|---|---|---|---|
| 1cd1ebb | 150 s | 17, 36, 26 to 414 | 1,283 ms | 40 s |
| The new engine | 150 s | 22, 40, 52 to 78 | 631 ms, at the kill | 40 s |
| With the scheduler, and a fixed required rate of 20 MiB/s | 100 s | 14, 29, 59 | 165 ms, at the kill | 13 s |

The fixed rate was a wrong guess. It is what 300 GB in 10 minutes needs, but a short outage has 45 s and needs half of that or less. The required rate now follows the backlog.

On one machine, in three alternating runs against 1cd1ebb, p99 was 4.9 to 5.5 against 5.1 to 6.0 ms in sync, 2.6 to 3.2 against 2.7 to 3.4 in async, and 5.7 to 6.3 against 6.5 to 7.9 in catch-up.
That includes the new engine. No change below was measured alone:

- Archive records of 15 KiB instead of 64. Two thirds of the time in `ReadArchive` copied whole records for small slices.
- Appends to the secondary voter are lazy until the marker. A node sent that site up to 600 frames a second that no commit waited for.
- Third voters get urgent appends while a restarted partner still pulls.
- Large responses have their own compression backoff. By reading, the answers to probes, which compress well, kept resetting it.

## What failed

- The first staging of zeros crashed three secondary nodes in `twinkv chaos catch-up`: small batches began a file that large ones completed. Unit tests and simulations had one size each. It is now a property test.
- A slower arrival of third voters, 5 s instead of 3.2, was written and dropped: a planned stop waits only 10 s for one.
- A slower catch-up since 1cd1ebb was suspected from one noisy run. The first two rows show none.

## Still open

- No run has met 1.3 times the p99 of sync in catch-up. The table predates the rate that follows the backlog.
- Backups and costly reads keep their own limits.
- A secondary node leads nothing, so its optional rates never fall, although commits wait for it in sync.
