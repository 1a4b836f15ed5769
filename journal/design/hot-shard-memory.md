# A hot shard within the memory budget

## Problem

Four writers of 1 MiB values to one shard took nodes to 1,882 MiB, with a budget of 832 MiB, and stalled writes for 2 to 3 s. No fault was injected,
yet the archives held 4 GB. Heap profiles showed 517 MB in the write buffer's change lists and up to 640 MB in Pebble batches.

## Causes

1. No commit waits for two of the four members, so their frames and their acknowledgments each waited 40 ms to be batched. With 2 MiB in flight, that
   allows 25 MB/s. Above that rate they fell behind without bound, and every replica kept their entries.
2. A checkpoint paced itself by shards. When the hot shard was overdue, all of its entries went to the archive in one batch, which the engine copied
   three times into buffers that keep their capacity.

## Changes

25 s of four writers, on a shared machine and disk.

| Version | MiB/s | Peak RSS, MiB | Longest stall |
|---|---|---|---|
| dd09ec1, two runs | 47 and 49 | 1,882 twice | 3.1 and 2.0 s |
| The checkpoint paces by bytes, in batches of 256 KiB, one run | 86 | 849 | 0.33 s |
| Also, a full frame is never lazy, four runs | 70 to 103 | 289, 664, 696 and 839 | 0.15 to 0.48 s |

At a fixed 40 MiB/s for 60 s, the peak is 335 MiB, with a stall of 0.7 s. dd09ec1 reached 2,474 MiB and 11 s, though on a busier disk.

A larger flow control window would only move the limit, and costs memory for each member.

## Still open

A member that lags for another reason, such as a slow disk, still fills the archive. That doubles the writes of the others, and explains the higher
peaks. In the run with 839 MiB the live Go heap had 140 MB, so the rest is the cache, the collector's headroom and the C allocator. We suspected
fragmentation and tried `MALLOC_MMAP_THRESHOLD_=131072`: 278 and 558 MiB, but 1,702 against 889 MiB on an overloaded disk with a node down. It was not adopted.

With a secondary node down for 16 s at 40 MiB/s, one node peaked at 845 MiB, just above the budget, and the longest stall was 0.7 s.
