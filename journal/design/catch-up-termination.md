# Catch-up: making every transfer finish

## Problem

A transfer that is faster than the writes must finish, and send at most 1.3 times its bytes. Three cases did not. All figures are from real processes
on one shared 32-core machine, at load averages from 20 to 120, so byte counts are reliable and latencies are not.

| Case | dd09ec1 | Now, two runs | Link bytes / data |
|---|---|---|---|
| Three 4 MB entries on 10 Mbit/s | Reported never to finish; not run again | 15.8 and 15.5 s, where the budget needs 14 s | 1.0 |
| `--nodes 4 --shards 1 --cache-bytes 33554432 --max-archive-bytes 4000000 --write-rate 3000 --backlog-mb 100 plain` | In its fifth snapshot after 107 s, each larger than the last | 22.0 and 22.2 s | 0.98 and 0.99, counting 48 MB of later writes |
| `--nodes 8 --scale 1000 --backlog-mb 20 degraded-nodes` | 46 s; the link was full for 3 s, and a write waited 1.6 s; 12.9 MB of other traffic | 41 s twice; busiest second 0.94 of the budget; longest write 0.17 s; 8.1 and 9.0 MB | 1.07 |

## Large entries

An entry was sent whole. On a thin link it outlasted the request's timeout, so it was discarded on arrival, and its repetitions queued behind it.

- A timeout that grows with the size would end the loop. It leaves the budget exceeded and the link blocked for seconds. Not built.
- A byte offset into an entry needs no state, but reads 4 MB from the archive for each 4 KiB, and does nothing for a large record in a snapshot. Not built.
- Chosen: the source encodes any result that does not fit, keeps it, and sends ranges. A checksum names it, so it resumes at another source.

## The archive under a snapshot

The entries after a snapshot were trimmed before it had arrived. Keeping the newer half of an archive only helps if the snapshot is short. An unconditional
pin would let an outpaced transfer fill the disk. A transfer that outpaces the writes accumulates less than its own size, so the pin is bounded by twice that.

The property test then found a fourth case, in about one of 100 draws. A pull that got no room in its response closed its new session, and the pulls
pipelined behind it were answered with nothing and replaced, forever. The puller now restarts the pipeline. Two later failures of the property were the
test's own: it left the last writes unreplicated, which a leader does not. 6,000 draws pass.

## Many shards on a thin link

We could not reproduce the endless case of [catch-up-pacing.md](catch-up-pacing.md), which had 14 times the backlog. Undisturbed, or with one slow node,
dd09ec1 finishes. With one slow node in each pair its learner swaps filled the link, which confirms the cause inferred then. Two sources of traffic
ignored the link's speed:

- A swap away from a degraded voter was urgent, so 10,000 shards sent about 400 bytes each at once.
- Each waiting leader retried every 200 ms. By calculation 5,000 of them fill 10 Mbit/s, and then keep each other waiting.

Both now have a share of the link budget. They were not measured apart. At 10 Gbit/s neither limit is reached. Exponential backoff would also bound the
retries, but slows the recovery from a lost frame on every link. Swaps away from an unreachable voter stay unpaced, because writes wait for them.

A probe was also repeated with its entries: ten copies of a 500 KB entry in 4 s, in the simulation. A large probe is now repeated empty.

The 1.07 counts catch-up responses. With heartbeats, markers, swaps and new writes, the link carried 1.34 and 1.38 times the backlog plus those writes.

## Writes above the link budget

Three seeds of `TestRandomPromotions` stayed in sync-recover. They combined values of up to 400 KiB with a link setting of 1 or 10 Mbit/s, which the
simulated network does not enforce. Counted over intervals of 10 s in sync-recover, in kB/s:

| Seed | Link budget | Values offered by clients | Foreground traffic on the link | Catch-up |
|---|---|---|---|---|
| 4104539 | 87.5 | 850 to 1,450 | 1,100 to 2,400 | Under 10 |
| 5105439 | 87.5 | 950 to 1,190 | 1,370 to 1,980 | Under 10 |
| 5107585, last 50 s | 875 | 710 to 1,210 | 790 to 1,930 | Under 10 |

Foreground traffic alone exceeded the budget, so catch-up ran at its minimum rate, as designed. With such a setting the simulated clients now write only
small values while the test waits for sync. The deadline is unchanged, and the backlog still holds large values. Drawing large values only with a
fast link would have removed that case. The consequence for a cluster remains: with `link_mbit` below its write traffic, catch-up may not finish.

## The estimate of a refill

The engine estimates a snapshot in whole blocks, so `remaining_bytes` was 3 to 4 times too high for shards of 35 to 60 KB. The puller now scales it by
the true size of the snapshots that have finished. That ratio alone gave 0.4 of the truth at first, and less in a rejoin, because the worst estimates finish
first. With the mean finished size as a floor, three refills showed 0.85 to 1.4 times the truth, except in their first and last seconds. Unflushed data,
and replicas that their leader has not added yet, are not counted.

## Token buckets

`catchup.pacer` and `foregroundMeter` keep their own. They run in the simulation, on its clock. The pacer also refunds part of a reservation, and
`rate.Reservation` can only be canceled whole.
