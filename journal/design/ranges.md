# The backlog of an outage as runs

## Problem

A catch-up source spent 13.4 ns of CPU for each backlog byte, against a roofline of 0.55 (read, checksum and send). The archive had one index record for each entry. Each entry's data
passed through the write buffer on three primary nodes, and each was read back with its own system call from a log of which two thirds belong to other leaders.

## Options

The log is ordered by time, and a replica needs its entries by shard. Something must transpose them.

| Option | Result |
|---|---|
| Scan log ranges for each pair of nodes, and select by record header | Not built. Its roofline is 1.15 ns with one puller for each source, and grows with each further puller, because each reads the whole log. A record does not say whether its entry was later truncated. One lagging shard would pin the log of all. `dr reconcile`, forced recoveries and third voters read single shards, so they would still need an index |
| One record for a run of entries, whose data stays in the log | Built. Retention is cheap, and needs no space. Reading still takes a system call for each entry, and three times the bytes from the disk |
| The same, but the leader copies its runs from memory, where Raft has them by shard already | Built, and chosen. Reading is sequential at any age and with any number of pullers. It costs a quarter more disk space during an outage |
| Every replica copies | The design before [archive-by-reference.md](archive-by-reference.md). It nearly doubles the space |

Followers and third voters use the second option, which is also the fallback after a leader change. Both are one record format: an engine *list*, with an address and a checksum for each body.
The write buffer holds only a pointer to the entries. So the flush alone still turns bodies into addresses, and the engine's invariants did not change.

The cleaner no longer sorts a backlog after 12 minutes. That copied the whole log of an outage on every primary node, for a reader that needs a third of it.
A bound on the size of a round of slices keeps the fallback within the page cache instead.

## The roofline of this design

For each byte that a source sends, it retains three: as a leader, a follower and a third voter. These are estimates for entries of 700 bytes.

| Part | Floor, ns for each sent byte | Measured |
|---|---|---|
| Records and checksums of three entries | 0.3 | 0.7 for the records, 0.3 for the addresses |
| The leader's copy: cold memory, page cache, writeback | 0.7 | 1.6 |
| Read, verify and encode | 0.3 | 1.0 |
| Compression attempts, and the frame | 0.1 | 0.4 |
| Total without the socket | 1.4 | 4.0 |

So the target of 2 ns is missed. The remainder is 2% of a core in the outage, and 8% in a catch-up at 42 MB/s.

## Measurements

`catch-up-latency`: six one-core nodes, 2,000 shards, 30,000 operations/s and a cut of 60 s, alone on a 32-core machine with CPU profiles running. **Each row is one run.** The p99 of equal
configurations varied by up to two times. The costs are those of one primary node's profile, divided by the bytes that it retained for its own shards or sent, which follow from the load and the duration. "Retain" omits the extra
flushes and merges of the first row, which were about 6 ns more.

| Build | p99 in sync, async and catch-up, ms | Heal to sync, s | Retain, ns | Read and frame, ns |
|---|---|---|---|---|
| A record for each entry (9400bc79) | 35, 44, 108 | 44 | 3.1 | 9 |
| Runs in the log | 18, 20, 77 | 39 | 2.0 | 4 |
| Runs, with the leader's copy | 18, 26, 78 | 38 | 3.6 | 1.5 |
| The same, sent within 15 s instead of 30 | 23, 35, 61 | 22 | 3.5 | 2.0 |
| Also [separate apply queues and yielding](isolation.md), and checksums at log time | 16, 18, 49 | 22 | 4.8 | 1.6 |
| Also a checkpoint's flush at a debt of 0.2 instead of 0.5 | 14, 14, 44 | 20 | 2.8 | 1.5 |
| That, without the leader's copy | 13, 15, 48 | 24 | 1.1 | 7 |
| That, with the copy, within 25 s at up to 20 MiB/s | 11, 15, 80 | 35 | 2.5 | 2.8 |
| That, with the copy, within 12 s at up to 48 MiB/s. Chosen | 14, 11, 24 | 16 | 2.6 | 1.4 |
| Within 15 s, with the data in memory (tmpfs) | 12, 38, 164 | 33 | 2.6 | 2 |
| The fourth row at 45,000 operations/s | 157, 92, 292, with 9,119 failures in async | Stopped at 37 s, at 31 GB | | |

- Checksums at log time cut the flush of two entries that stay in the log from 420 to 80 ms in 36 s. Reading cold memory had been most of it. Loading the cache lines of 16 entries together had saved a third.
  The checksum is masked with the entry's term, so a truncated entry still fails it. Nodes compute it only outside sync mode.
- The copy moves cost from the catch-up to the outage. It also took the disk reads of the catch-up from 215 MB/s to 10.
- A wrong guess: that a slower catch-up would spare the writes. The primary cores are 90% busy in async already, and their merges and lookups grow with the run, so the shortest catch-up had the lowest p99.
- tmpfs was worse than the disk, probably because each write then allocates and clears its pages on the node's core.
- The flush's sort now compares the eight bytes after the shared part of a shard's keys. Its gain was not measured alone.

### Age

`go run ./bench/archive -outage 3m -layout LAYOUT -wait AGE`, one run each on a busy machine. The catch-up reads 270 MB from a cold page cache, and includes the benchmark's own checksum.

| Age | A record for each entry: MB read, ns for each byte | Runs with the copy |
|---|---|---|
| 0 | 858, 5.6 | 285, 3.4 |
| 20 minutes, without the cleaner's early sort | 853, 5.2 | 281, 2.7 |
| 2 hours | 533, 5.5 | 281, 2.8 |

After the outage the files had 926 and 1,178 MB. Runs in the log had 910 MB, and read 851 MB at 5.8 ns.

Real processes with a cut of 20 minutes at 1,000 operations/s had a p99 of 13, 11 and 20 ms on a busy machine, and were in sync 17 s after the heal. Reading took 1.2 ns for each byte.

## Next steps

- Write the copy with direct I/O, and read it straight into the frame. That would save about 1.2 ns, and the page cache.
- A secondary voter that has just finished its pull copies the entries that are still in its memory, although they are contiguous in its log.
- A secondary node needs about 13 ns to apply and flush each byte of each replica. At 48 MiB/s its core is 84% busy, so that limits the time to sync now.
