# The write buffer as the memtable

## Problem

With history on, the peak was 0.78 times that of dd09ec1 at 1.45 times the CPU per write, and the reference run took 1.27 times the CPU. `perf record -g` of all
storage nodes, which unlike Go's profiler sees the kernel and the runtime's own threads, divided the difference. CPU µs per write, one run each on a busy machine:

| | Reference, dd09ec1 and then | Peak, dd09ec1 and then |
|---|---|---|
| Lookup of the replaced value | 0, 19 | 0, 9 |
| Go's monitor thread | 3, 12 | |
| Moves into the memtable | 15, 19 | 10, 12 |
| Flushes and compactions | 15, 21 | 13, 20 |
| Garbage collection | 1, 1 | 2, 4 |
| Snapshot rounds | 0, about 1 | |

Two earlier attributions were wrong. Rounds cost 1 µs, not 8. Half of the unexplained 17 µs was the monitor thread: each `pread` of an old value, and each `calloc` of a
cache block in a build with cgo, wakes it, and it then polls every 20 µs until the process is idle again.

## Options

| Option | Judgment |
|---|---|
| Versioned keys | Not built. A `Split` function that depends on the key's kind would keep old tables valid. But expiry needs a seek for every changed key, and no filter can skip it, because the key itself exists. That moves the lookup an hour ahead, out of every benchmark, and makes it dearer for new keys |
| Reading old values at the flush | Not built. It would save an estimated 15 µs of the reference run. But a segment of small writes can replace gigabytes, which must enter Pebble in the same batch. The change list would also depend on when each replica flushed, so a rejoin would transfer all of it |
| A cache of overwritten values | Not built. It cannot hit before a key's third write; the estimate is 4 µs |
| **Keep the layout, and take the cost out of the rest of the store** | Chosen |

Pebble flushes a batch that exceeds half a memtable without inserting it. So the buffer grew from an eighth of a memtable to a whole segment, and Pebble's memtable shrank
to 256 KiB. That removes the skip list, and the filter of unflushed keys with its false positives. A shard's record is encoded once for each flush, not in each batch.

Scans and views used to empty the buffer, which would now be a flush. They merge it instead, and sort it on demand. A view takes its Pebble snapshot only when a
flush reaches its position, so an open backup keeps no segment in memory.

## On the store alone

`go test ./internal/storage/kv -run '^$' -bench 'Apply/^(insert|reference)$' -benchtime 1000000x`. CPU µs per put, with flushes and compactions, in three runs. The four
variants ran at the same time on a busy machine. Each row adds to the one above.

| Change | New keys | Reference mix |
|---|---|---|
| Before (8cfed40) | 22.6, 20.9, 19.8 | 26.3, 26.4, 25.6 |
| Segments, and deferred shard records (d6ccacc) | 18.8, 17.1, 16.1 | 20.2, 20.1, 21.8 |
| Overlapped lookups, the last flushed segment as a cache, and `RWF_NOWAIT` reads (1a43a03) | 17.9, 16.2, 15.2 | 19.3, 19.7, 20.2 |
| Level 0 compacted after eight flushes instead of four; 16-bit filters in a small last level (8283e01) | 16.4, 14.4, 13.8 | 18.5, 18.3, 19.2 |

Single runs of 400,000 puts against 13.6 and 15.9 µs, none of them kept: no compression 12.7 and 15.5, with 10% more bytes; blocks of 16 KiB 13.0 and 15.2, but every read loads
more; an index of one level 13.9 and 15.9.

## What failed

- **`RWF_NOWAIT` alone does not quiet the monitor thread.** It went from 17.6 to 16.1 µs with cgo, and to 9.6 without. dd09ec1 had 5.
- **Memory.** With a 256 MiB cache, segments of 64 MiB raised a node's largest resident size at the peak from 478 to 730 MiB, and to 1,025 MiB under an overloaded hot key. They
  are on the Go heap, and Pebble needs a sorted copy. At 40 MiB it is 636 and 854 MiB. Writers of 1 MiB values need 435 MiB, against 563 before.
- **A small buffer stalled sooner than four memtables.** It may now grow by 16 MiB while a flush is behind.
- **Huge pages**, by `madvise` and `MADV_COLLAPSE` on the heap, cut the user time at the peak from 67 to 53 µs in one run, and raised the system time from 20 to 35 µs. Most of
  that is paid once, so a long run should gain. They stay the operator's choice.

A Pebble `Get` of a flushed key remains the cost of history: 10 to 12 µs per write in the reference run, with a flat profile. Only its smallest part is the two reads.
