# Removed writes stay in the shard

## Problem

The export of a consistent promotion was the only copy of the writes that it removed, so a file on an operator's machine was part of the commit protocol. A large shard served
nothing until its part file was durable, and [a lost file](bug-lost-removal-export.md) lost the writes. The undo ran steps outside the log, so an image could hold half of it at an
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

## Logs of version 4

The first idea was to apply a held undo as the start of a removal, and its release as the undo. But a leader could append a client's write before the held entry committed, and that
write ran after the undo. So a replica still stops before a held entry, until a release, a step or a salvage follows it.

## Salvage

- A first version abandoned every running removal. `TestReportStaysConsistentIfSalvageExecutesUndo` failed: the forced configuration there commits only with the plan, so no step can
  precede it. A replica that stops at a plan now completes the removal without a log, which is safe because one result replaces all replicas.
- Two replicas without the history repaired each other every 150 ms, each failing as soon as it led. Such an image no longer ends the damage.
- An abandoned job keeps the old values of its remaining keys, and lists them. Treating them as lost would delete a whole prefix for one unreadable part.

