# The archive: a copy, or references into the log

[design-ranges.md](ranges.md) replaces this design from cluster version 5 on.

## Problem

During an outage each checkpoint copied the entries that the secondary site lacks into value files, on the leader, its partner and the third voter.
The log retains the same bytes, and the engine can refer to them by address. Should the archive?

## First decision: keep the copy

It came from a calculation. A primary node logs 6,000 entries/s of 700 bytes in async, and leads a third of them. A two-hour outage leaves it 30 GB of log, of which it must
send 10 GB in 10 minutes. References would save 4.2 MB/s of writes and 30 GB, but cost 24,000 scattered reads a second in the catch-up, which is already the worst phase.

Two things were wrong with that:

- The reads are not scattered for the disk. A node pulls all shards in the same 12 slices, so a source that loads 128 KiB at a miss reads its log once.
- The copy costs most in the catch-up. In profiles of 2-core machines, flushes took 31% of a secondary node's processor time, and more than half of that was writing bodies, for the
  archive of its lagging learner. A primary node spent 24% on cleaning young log segments, probably because the third voters' entries made them garbage at once.

## Design

| Question | Options | Choice and reason |
|---|---|---|
| What is a record? | A list of addresses for 15 KB of entries; or one record for each entry | One for each entry. It is a record of version 2 with a list of one, so the same code reads both, and the engine needs no new kind of record. It costs about 50 bytes an entry |
| Who sorts a long backlog? | The checkpoint, from memory; or the cleaner, from the log | The cleaner, after 12 minutes. Most backlogs are gone by then. Without any sorting, a slice of a long outage could exceed the page cache, and each entry would load 128 KiB |
| An entry and its values in the cleaner's output | Two copies; or one | One. Each keeps its own location, so reads are unchanged and either can die first |
| How long are addresses remembered? | Three flushes; or until the log releases the segment | The latter. A checkpoint archives an entry up to 1.5 intervals after it was logged, which can be more than three flushes |
| Cleaning during a catch-up | As always; none; or later | Later: no sorting, and garbage may reach a third, which is the disk target of 1.5 times. Its gain was not measured alone |

The data of an entry still passes through the write buffer, because the record must be readable before the flush, and the flush may not find the address.

## Measurements

Three alternating runs on a quiet 32-core machine. The copy is the commit "Add a benchmark of the archive through an outage".

| `go run ./bench/archive -outage 3m` | Copy | References |
|---|---|---|
| Outage: written, and size of the files | 1,748 and 1,707 MB | 1,004 and 926 MB |
| Outage: CPU seconds, with the generator | 6.9, 7.0, 5.6 | 6.6, 5.9, 7.1 |
| Catch-up of 270 MB from a cold cache: read | 307 MB | 858 MB |
| Catch-up: seconds on one thread | 1.5, 1.5, 1.5 | 2.2, 2.3, 2.5 |
| Catch-up: CPU seconds | 1.2, 1.2, 1.1 | 1.9, 2.0, 2.1 |
| Later cleaning: written | 565 MB | 602 MB |

A source must send 17 MB/s. With references one thread reads 117 MB/s, and that rate takes 0.13 cores instead of 0.08. That is the price of this design.
With `-wait 30m`, which has the backlog sorted, the outage wrote 1,918 MB and left 918 MB. So an old backlog saves only space: its files are in log order, and the cleaner
rewrites them once the entries are gone.

| `STEADY_SECONDS=5 FILL_SECONDS=12 bench/modes.sh` | Copy | References |
|---|---|---|
| Written by the machine, GB | 7.4, 8.2, 8.1 | 6.7, 6.7, 6.2 |
| Read, GB | 0.5, 0.5, 0.6 | 1.6, 1.7, 1.5 |
| Worst second's p99 at 44,000 operations/s in async, ms | 377, 33, 206 | 71, 69, 103 |
| p99 in sync, ms | 6.7, 6.5, 8.0 | 6.8, 6.3, 9.0 |
| p99 in async | 6.6, 4.2, 3.6 | 4.6, 4.8, 5.6 |
| p99 in catch-up | 8.5, 7.0, 6.4 | 7.7, 7.0, 9.3 |
| Seconds of catch-up | 11.0, 10.8, 10.8 | 10.7, 10.7, 12.5 |
| CPU per write in sync, µs | 237, 231, 216 | 264, 247, 239 |
| In async | 229, 225, 228 | 255, 237, 235 |
| In catch-up | 713, 557, 535 | 605, 570, 592 |

Latency and CPU time do not rank the two here. The sync phase precedes any flush or archive, and still differs by 7%. In the last run the host withheld 20 s of processor time.
References were chosen for the bytes and the space.

## Disk space through an outage

`bench/outage-disk.sh` with references, one run each, with 50 s in sync and a cut of 120 s. A ratio divides one primary node's files by the keys and values of its live records, of 10 s of
history and of the outage's puts, at the offered rate. The target is 1.5 through 10 minutes, which needs more disk than one machine had.

| | 30,000 operations/s, 150,000 records, on a busy machine | 100,000/s, 600,000 records, `--cache-mib 1024` |
|---|---|---|
| In sync | 1.2 GB, 4.9 | 4.0 GB, 4.4 |
| In the outage | 3.5 GB, 1.8 | 12.0 GB, 1.84 |
| In the catch-up, whose own writes the divisor omits | 4.5 GB, 2.3; it took 53 s | Not in sync when a timeout ended the run, about 85 s after the heal |
| Engine stalls; failed operations | None; none | Not recorded |

The files grew by 1.34 and 1.42 times the outage's puts. At that slope, 10 minutes would end at 1.45 and 1.52. [space-accounting.md](space-accounting.md) explains the ratios in sync.
