# Finding hot shards and keys

An operator saw a slow node, but not which shard or key caused it. The tools had to cost nothing measurable for each write, and nothing
for an idle shard.

## Sampling

Each node keeps a uniform sample of the requests that its listeners submit. A request draws a random priority, and is kept if that is below a
threshold, which halves whenever the sample exceeds 4,096 requests or 1 MiB of keys. A new sample starts every 5 s. It is outside
the deterministic machine, so the simulation and the node's thread are unchanged.

| Writes/s at one node | Cost for each write (`BenchmarkObserveRequests`, busy machine) | Share of one core |
|---|---|---|
| 2,000 | 620 ns | 0.12% |
| 15,000 | 170 ns | 0.26% |
| 100,000 | 50 ns | 0.5% |

Rejected without building:

- **A counter in each replica.** It is exact, but says nothing about keys, and needs a periodic pass over all shards to become a rate.
- **Space-Saving or a count-min sketch.** Either decodes and hashes every command.
- **A fixed sampling rate.** It gives a quiet node too few samples, or a busy one too many.
- **Sampling only during a call.** Every call would take seconds, and there would be no metric to alert on.

A transaction contributes one random key, weighted by its number of writes, so a sample has a bounded size. Entries with fewer than 8 samples
are hidden, because the maximum over 5,000 equally loaded shards is noise.

With `hot-key` at 10,000 writes/s on 20,000 shards, the hot key showed 1,945 writes/s of the true 2,000, and nothing else was listed.
With `hot-accounts`, the dashboard listed the ten busiest accounts in their true order.

## Sizes

Exact sizes would need a counter in the shard's record, with a migration that reads every key. Pebble's estimates need only index blocks.
Two of its figures were wrong on the first real cluster:

- The sizes of 20,000 small shards summed to 4.8 GB, for about 300 MB. An estimate counts whole boundary blocks, each with its share of the
  separated values. Subtracting the estimate of the empty range at the shard's start assigns each block to one shard.
- `Metrics.DiskSpaceUsage` gave 73 MB for a directory of 164 MB. After a restart it omits the existing blob files.

At 20,000 shards on 8 nodes of a busy machine, measuring all sizes took two calls of `twinkv top`, of 1.0 and 0.5 s. Later calls took 44 to 130 ms, and
3.1 s with a paused node.

Nodes ask each other instead of reporting to the controller. Reports would carry keys in every heartbeat, and would end with the controller.
