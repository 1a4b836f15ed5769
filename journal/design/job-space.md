# The disk space of jobs

## Problem

The installation of a [job](jobs.md) copies each staged part. The part's own space is free only after a trim, a flush, a merge and a cleaning, which took over 10 s, while steps ran at hundreds of MB/s.
[A restore of 400 MiB filled four disks of 768 MiB](../bugs/restore-fills-every-disk.md).

## Options

| Option | Result |
|---|---|
| Reserve the job's size a second time | Rejected. A backup of disks that were over half full could not be restored to the same machines, and a stopped cluster would stay stopped |
| Let the values share the bytes of their part | Rejected. A cleaned file finds only the addresses that had a record, so it needs a new format. It saves nothing for values of up to 64 bytes |
| The leader paces the steps by its members' levels | Rejected. A follower that catches up, or replays its log, applies any number of steps at once, and one full disk would lock the shard for all |
| **Each replica applies a step only if its own disk has room** | Chosen. It needs no new format or message, and covers the replay |

## Decision

- `jobdriver.Installer` admits each commit and step against `space.InstallBudget`: half of the spare space, or at least 1/64 of the headroom, between two measurements that follow a flush.
  So a job advances while any space is left, and a node stops installing before it would exit.
- While space is low, the node deletes the installed parts that every member has applied. From `disk-full` on it deletes all of them, as the archive's limit does by then with the entries that staged them.
  An export of that shard's dropped entries is then partial.
- The records of small items exceed their parts, and no pacing frees that. If this growth would fill a node's disk, its heartbeat says so, and the leaders refuse a stage or a prepare with `disk_full`.
  Puts and the history follow the measured level, because [one level for both failed them](../bugs/job-reservation-refuses-puts.md).
- Each replica counts the items while it stages them. A job's record has no field for that, so parts from before a restart or an image count with the most items that they can have.

## Measurements

`restore --prefix` into four nodes with one tmpfs each and 8 shards, on a busy machine. Each row is one run. `disk-full` starts at a quarter of the disk.

| Disk | Data | Result | Least free space |
|---|---|---|---|
| 768 MiB | 400 MiB in values of 16 KiB | Restored in 19 s | 226 MiB |
| 500 MiB | The same | Refused without a change | 148 MiB |
| 1,100 MiB | 4 million keys of 26 bytes with their request IDs | Restored. The parts took 328 MiB and the records 493 MiB: 21 bytes more for each item | 408 MiB |
| 768 MiB | The same | Refused without a change, although it would have left about 240 MiB | 433 MiB |
