# Lookups of absent keys

## Problem

Half of a clearing house's writes are put-if-absent with a random ID, and history makes every other put of a new key look it up too. Each lookup opened a Pebble
iterator on up to 13 tables, and read their filters through the block cache. A miss loads a whole filter, 240 KB or more, and values evict it again. `bench/store`, on 8 shared cores:
126,000 writes/s with 1 million keys, 42,000 with 380 million, and 17,000 when the cache has 256 MiB.

The roofline is one cache miss for each level, about 3 µs, plus 1% of a block read.

## Options

| Option | Judgment |
|---|---|
| Smaller tables, so smaller filters | Bounds a miss, but leaves the iterators and the eviction |
| One filter for the whole store | One cache miss, but it must be stored or rebuilt from 380 million keys, and cannot forget or grow |
| Map the filter blocks into memory | The kernel would page them, but a page that is read again has no checksum: one flipped bit would make a key absent |
| **Keep Pebble's own filter blocks in the heap, verified once, and add a filter for unflushed keys** | Chosen. No format change. A stale list of tables is still a superset, so it is refreshed only after a checkpoint |
| Versions in a key of their own, so that a condition reads no value | Not built. It adds a key to every write, and history needs the replaced value anyway |

A key that may be present goes to Pebble's `Get`, which stops at the newest version and skips the last level's filters. The iterator had searched every level, even for a record
that was written three seconds earlier.

## Results

Single runs on shared cores, so only large differences count:

| Keys, cache | Writes/s before, after | CPU µs per write |
|---|---|---|
| 1 million, 1 GiB | 126,000 to 200,000 | 27 to 19 |
| 380 million, 1 GiB | 42,000 to 113,000; 132,000 with the larger base level | 47 to 31 |
| 380 million, 256 MiB | 17,000 to 26,000 | 135 to 129 |

The last row is still a cliff: a table without a resident filter costs a `Get` through all levels. Resident memory reached 1,802 MiB against a budget of 1,792, so
Pebble now gets seven eighths of `cache_size`. What remains at 380 million keys is the filters' cache misses, which do not overlap (4 µs), and false positives.

## Repeated on a quiet machine

Three alternating runs with the default cache, 8 cores each, and about a million writes. The tables were in the kernel's page cache.

| Writes/s, with 5% reads | 1 million keys | 380 million keys | Ratio |
|---|---|---|---|
| Before (db293ee) | 107, 130, 112 thousand | 78, 91, 104 thousand | 0.73, 0.70, 0.93 |
| After, first 640,000 writes | 168, 209, 204 thousand | 85, 115, 119 thousand | 0.51, 0.55, 0.58 |
| After, next 640,000 | 150, 195, 214 thousand | 128, 153, 148 thousand | 0.85, 0.78, 0.69 |
| The same without reads | 173, 224, 233 thousand | 151, 181, 184 thousand | 0.87, 0.81, 0.79 |

So the ratio of 0.33 in the first measurement was mostly the shared machine: the old filters also fit the default cache while values are empty. The change raises the rate at both
sizes, not the ratio. Its protection against eviction by large values was not measured.

The cluster's peak, in runs of 5 s, gave no usable ratio to put. Puts reached 157, 72 and 181 thousand a second, put-if-absent 155, 81 and 77, and transactions 85, 90 and 75.
Five of the nine runs had failed operations, of unrecorded kinds. Server CPU per operation was steadier: 63 to 71, 70 to 76, and 133 to 159 µs.

## A filter format of our own

At the peak, lookups of new keys took 15% of all CPU: a third in the filters' cache misses, and a third in Pebble's `Get` after a false positive. Sixteen bits per
key should have made those rare, but Pebble's filter does not reach the theoretical rate. False positives among 200,000 absent sequential keys:

| Bits per key, keys in the table | Pebble's filter | One bit in each word of a cache line, from xxHash64 |
|---|---|---|
| 16, 5,000 | 1.04% | 0.09% |
| 16, 200,000 | 0.29% | 0.09% |
| 10, 5,000 | 1.80% | 1.06% |
| 10, 200,000 | 0.89% | 1.01% |

Pebble also hides its hash, so a lookup could not load the lines of all tables before it tested the first. Now it does. A large table of the last level is slightly
worse than before, and the store with 380 million keys was not measured again. Existing tables keep their filters until a compaction rewrites them.

The filter of unflushed keys was later removed with the memtable ([write-buffer.md](write-buffer.md)).
