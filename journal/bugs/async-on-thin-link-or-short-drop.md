# Async during a catch-up on a thin link, and after drops of 3 s (not reproduced)

**Found by** two earlier measurements: [eight switches in one catch-up](../design/catch-up-pacing.md) at 10 Mbit/s, and [two in 30 drops](../runs/version-3-runs.md) on separate machines.

| Repeat on one loaded machine | Result |
|---|---|
| 6 nodes, 10,000 shards, 10 Mbit/s. Each secondary node in turn had 110 ms of delay during a catch-up of 87 s; one run | Peers were degraded 12 times. No relapse and no failed write |
| `chaos flap-short --packet-drops --nodes 4 --shards 128 --rate 200`, three runs of 10 minutes | No mode change, no failed write, and stalls of at most 3.3 s |

Both repeats are smaller than the originals. They include the fixes for [short cuts](short-cut-on-busy-link-starts-async.md), whose causes could explain both symptoms,
and the [pacing of catch-up that was then dropped](catch-up-doubles-latency.md).

Creating that cluster of 10,000 shards on 10 Mbit/s started async in 9 of 10 runs, with and without those fixes. The first elections are not paced, and filled the link for 5 s or more.
