# Removed writes stay in the shard

## Problem

The export of a consistent promotion was the only copy of the writes that it removed, so a file on an operator's machine was part of the commit protocol. A large shard served
nothing until its part file was durable, and [a lost file](../bugs/lost-removal-export.md) lost the writes. The undo ran steps outside the log, so an image could hold half of it at an
index that promised none. Promotion, import, forced recovery and rejoin each had [a guard](removal-in-steps.md) for that.

## What a step contains

| Option | Judgment |
|---|---|
| Nothing, as the step of a job. Each replica continues from a cursor | Not built. The list of changes differs between replicas in its record boundaries and version markers, and a replica may lack it. Equal steps would need a sorted epoch in memory on every replica |
| The removed writes with their values, as the parts of a job | Not built. It passes all removed data through the log of a site that runs alone, and needs that space again |
| **Keys, and the epoch that locates each value. The leader plans it** | Chosen. Applying it is point reads of index records, and copies no value. A replica that lacks one fails before it writes, and gets an image |

So a removal shares the lock, the replicated record and the proposal of jobs, but has a driver of its own.
The annotation of the forced configuration starts it. No log can therefore have the promotion without the removal, which is what the guards had to detect.

A new leader repeats the current phase, so the state has no cursor. The old undo did the same after a crash.

## The export

The promotion must read each shard's first page anyway, for the report. It still writes the export in that pass, unless a shard is large. Otherwise 20,000 small shards would be read twice.

## Many small shards

That limit applied to each shard. [One run](../runs/national.md#second-run) removed 4.3 million keys from 20,000 shards, none of them large, and nothing served for 83 s.

| Option | Judgment |
|---|---|
| Always export afterwards | Not built. A small promotion would lose its exact counts, and its refusal of unknown damage |
| Defer the export by the total size, but count every first page | Not built. Counting reads every value and scans the request IDs of each shard |
| **Read 32 MiB, and then only the first version of each remaining shard** | Chosen. The plan needs nothing else, except for a removed `apply`, which the shard's progress record reveals |

`BenchmarkManyKeys`, on 8 nodes with 500 shards and values of 300 bytes. Each figure is one run, at a load average of 15 to 25 on 32 cores.

| Removed keys | All shards serve: before | After | Command exits: before | After |
|---|---|---|---|---|
| 250,000 | 6.1 s | 2.9 s | 4.7 s | 7.2 s |
| 1,000,000 | 37.1 s | 4.6 s | 30.9 s | 23.4 s |

The time until the plan is now bounded. Each shard still undoes its own writes before it serves, in parallel on all nodes, and that part is linear. Removing it would need reads from the history
during the undo. The export is one stream of JSON, so the command of that run would still need over a minute.

## Logs of version 4

The first idea was to apply a held undo as the start of a removal, and its release as the undo. But a leader could append a client's write before the held entry committed, and that
write ran after the undo. So a replica still stops before a held entry, until a release, a step or a salvage follows it.

## Salvage

- A first version abandoned every running removal. `TestReportStaysConsistentIfSalvageExecutesUndo` failed: the forced configuration there commits only with the plan, so no step can
  precede it. A replica that stops at a plan now completes the removal without a log, which is safe because one result replaces all replicas.
- Two replicas without the history repaired each other every 150 ms, each failing as soon as it led. Such an image no longer ends the damage.
- An abandoned job keeps the old values of its remaining keys, and lists them. Treating them as lost would delete a whole prefix for one unreadable part.


## Measurements

The benchmarks of `test/e2e/removal` on 8 real nodes of one shared 32-core machine, with the 1 MB cases reduced to 500 keys. Commits f9047694 and b12471a9 ran alternately, three times each.

| Removed writes | Shard serves: before | After | Command exits: before | After |
|---|---|---|---|---|
| 250,000 overwrites of 100 bytes | 9.8 to 11.6 s | 3.7 to 4.6 s | 9.7 to 11.8 s | 6.9 to 8.1 s |
| 500 inserts of 1 MB | 3.9 to 5.2 s | 0.3 to 0.4 s | 4.1 to 5.4 s | 4.0 to 4.7 s |
| 500 deletes of 1 MB | 0.8 to 1.2 s | 0.2 s | 0.1 s | 0.1 s |
| One write in each of 16,667 of 20,000 shards, until all serve | 2.1 to 4.7 s | 2.2 to 3.3 s | 1.1 to 2.5 s | 1.2 to 1.7 s |

The highest peak of a node was 488 MiB before and 477 MiB after, and that of the command 136 and 103 MiB.

The first driver planned on one queue. Small shards then waited behind the scan of a large one's request IDs, and stalled for 1.3 to 1.9 s instead of 0.9 s. 20,000 shards took 0.3 to 0.8 s
longer than before. With one queue for long removals and two for short ones, small shards stall for 0.8 to 0.9 s.
