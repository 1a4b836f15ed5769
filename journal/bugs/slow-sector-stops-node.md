# A slowly failing sector stopped the gets or the writes of a node

- **Found by** a model-run independent test of disks, on a loop device.
- **Symptom.** With one sector that failed after 30 s, every get of the node timed out, and the status was `ok`. With one that failed after 7 s, its puts timed out for 13 to 29 s during the discard. `verify` never ended if a disk hung during it.
- **Cause.** Only the log and the apply tasks had a timeout. The discard suspended all workers, and then read the sector again. `verify` bounded only the first answer.
- **Fix.** A get task without a finished query for 3 s, a scan that waits for a stalled read, and a suspension of 3 s count as a stalled disk. The recheck precedes the suspension.
  The engine tracks each read in flight (`disk.ReadMonitor`), so a stalled read of any other worker raises an alarm, refuses snapshot reads and the feed, and fails `verify`. That also pings its nodes.

| Option | Judgment |
|---|---|
| A timeout for every task | A scan, a merge or a checksum may run for minutes on a healthy disk |
| Every stalled read fails the node | The recheck of a known bad sector would fail it every few seconds, and so interrupt its own repair |
| **Only the reads that clients of its leaderships wait for** | Chosen |

- **Result**, one run of each case on real processes: none of 398 gets and none of 828 puts failed, and `verify` exited with 1 after 2 s.
- **Tests.** sim: `TestStalledReadOfClientMovesLeadership`, `TestStalledBackgroundReadChangesNoRole`, `TestDiscardOfSlowSectorDelaysNoWrite`. Unit: `TestOnlyOnePendingReadBlocksGenerations`, `TestChecksumsFailOnlyOnceDiskStalls`.
- **Cost.** Three atomic operations for a read that misses the page cache, and one for each query. A discard can follow the last failed read by 1 s.
