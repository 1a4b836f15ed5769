# Dense nodes

## Problem

No node had held more than 18 GB of the 267 GB that 4 TB on 60 nodes imply. `bench/dense/run.sh` fills one real node, and limits it and its page cache to 2 GiB.
Four copies do not fit on one disk, so the secondary site is down and the partner's data is in a tmpfs. The mode is therefore async.

## First run

3662a299 on a quiet machine, with 63.6 million records of one request ID each, written in 318 s. They took 62.6 GB. The other node had 100,000 records at first, and 8 GB by the third run.

| | New node | Dense node |
|---|---|---|
| Restart after SIGKILL, s | 2.5, 3.1, 3.5 | 3.7, 3.5, 3.1 |
| Cold get p99, ms | 1.8, 2.2, 1.8 | 1.5, 1.7, 1.4 |
| Write p99 at 4,000/s, ms | 2.7, 3.6, 3.0 | 11.9, 7.3, 8.7 |
| CPU for each write, µs | 142, 185, 176 | 464, 464, 472 |
| Bytes read for each write | 0, 1,070, 1,443 | 12,254, 13,737, 16,476 |
| Repair | | 22 MB/s |

A fault of the script lost the backup and the peak of the dense node.

My first guess for the reads was the cleaner. A profile with 16 million records showed the request ID filters instead, which a restart rebuilds. The fill had left 64 million IDs, ten times
those of the reference rate and more than the filters' 128 MiB hold, so each write read three blocks. The fill now writes ten records for each ID.

## Changes

| What grew faster than the data | Change |
|---|---|
| The limit of the filters was fixed, so a node above 25,000 writes/s fell to three reads for each write after half an hour, whatever its memory | It is an eighth of `cache_size` if that is more |
| The cleaner scanned every run that refers to a group of log segments, for each 288 MB. After a full merge that is the whole index: by calculation 20 GB for 90 s of writes at 267 GB | Up to 16 groups share a scan. Their references wait in memory, and the groups are copied one by one, because each must fit in the page cache. A test counts the groups; the gain was not timed by itself |
| An image loaded 32 KiB of the log for each value, although the other shards' values in it had left the page cache before their turn | A log above 8 times `cache_size` is read in single blocks |

Keeping runs that refer to the log out of large merges would also bound the scan. It was not built, because a full merge is what bounds the life of a deleted value.

## Second run

d563974b, with these changes, on a quiet machine whose host withheld at most 2 s of CPU in a run. 58 million records took 208 s and 51.7 GB. `DURATION` was 12 s. The new node ran only twice, to save time.
No operation failed, and no answer was wrong.

| | New node | Dense node |
|---|---|---|
| Data at the restart, GB | 0.7, 5.3 | 51.6, 55.3, 59.6 |
| Restart after SIGKILL, s | 2.3, 2.8 | 3.0, 4.0, 3.4 |
| Cold get p99, ms | 1.8, 2.0 | 5.2, 6.4, 1.7 |
| Write p99 at 4,000/s, ms | 2.9, 3.3 | 3.1, 4.4, 4.9 |
| CPU for each write, µs | 140, 166 | 186, 196, 237 |
| Bytes read for each write | 0, 1,811 | 2,180, 2,903, 9,325 |
| Bytes written for each write | 5,272, 6,374 | 7,747, 9,042, 13,038 |
| Peak writes/s | 209,434, 150,616 | 197,095, 191,036, 155,640 |
| Its p99, ms | 170, 364 | 186, 249, 409 |
| Its CPU for each write, µs | 20, 22 | 29, 28, 31 |
| Backup, MB/s | 35, 137 | 320, 341, 323 |
| Repair, MB/s | | 64 |

The fill has a tenth of the first run's request IDs, so the lower write costs do not measure the changes alone. The cost of a write rose with each run, and the cause was not profiled.
Runs this short do not show the steady state of merging and cleaning.
