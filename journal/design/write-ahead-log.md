# Write-ahead log

## Telling a torn tail from corruption

A torn last batch is normal after a power loss and must be dropped. A damaged batch that was synced must stop the node from voting. Confusing
them is bad in both directions: a power loss of both sites would rebuild many nodes at once, or a node would forget an acknowledged entry.

| Option | Result |
|---|---|
| One checksum per batch, and a search for a later valid batch | Cannot classify damage in the last batch. In a recycled segment an old user value can also imitate a batch header, unless checksums are salted |
| A second durable write that marks the batch as synced | Doubles the syncs, which are the scarcest resource (see below) |
| A checksum and the batch sequence in every 512-byte sector (chosen) | 3% more bytes. An interrupted write leaves each sector old or new, and both are valid, so an invalid sector is always damage. Payload never occupies a header position |

Sectors of a torn batch have the sequence that the next batch reuses. Two crashes could combine them into one valid batch, so `Open` zeroes them.

A manifest lists the segments, spare ones included. That detects a missing first or last segment, makes recycling a reordering of the list
without renames, and keeps file creation out of `Append`.

## Direct or buffered writes

`go test ./internal/storage/disk -run '^$' -bench DurableWrite -benchtime 1000x`: 8 KiB writes to preallocated files, three alternating runs on a 32-vCPU
EPYC VM with one virtio disk, while other work kept the load average near 20.

| Writers | Method | Writes/s | p50 ms | p99 ms | CPU µs per write |
|---|---|---|---|---|---|
| 1 | `O_DIRECT` and `O_DSYNC` | 5,562, 6,252, 5,613 | 0.14 to 0.16 | 0.39 to 0.43 | 82, 87, 101 |
| 1 | `pwrite` and `fdatasync` | 5,486, 5,643, 5,254 | 0.15 to 0.17 | 0.46 to 0.57 | 96, 91, 116 |
| 60 | `O_DIRECT` and `O_DSYNC` | 24,225, 22,397, 20,104 | 2.4 to 2.7 | 5.1 to 7.1 | 146, 219, 260 |
| 60 | `pwrite` and `fdatasync` | 19,391, 19,194, 17,320 | 2.6 to 3.0 | 7.3 to 8.2 | 211, 236, 265 |

Direct writes gave 16% to 25% more writes with 60 writers in every run, so they are the only path. They also leave no page in the cache that looks
written after a failed sync.

## Segment size

A segment is filled with zeros before use, so that an append changes no file metadata. With 66 processes on one disk, 16 MiB each would be 1 GiB of
writes at startup. The first segment has 1 MiB, each further one doubles, and full-size segments are reused without zeroing.
