# The feed accepted a cursor of a lost history after a promotion

**Found by** a model-run independent test.

**How it showed.** A cluster started from copies of all disks, and was then promoted. A consumer continued without an error, and kept a write that the cluster lacked.

**Cause.** For a cursor of an earlier generation a node compared only the epoch, which the start from copies had reused.

**Fix.** A node looks the cursor up in the catalog of its generation, which every node now has. The error is `changes_lost`, also without a promotion, where it was `snapshot_expired`. See [the design](../design/feed-history.md).

**Test.** `TestStartFromCopiedDisksEndsLaterCursor`, with up to three promotions.

**Cost.** Each node keeps the kept snapshots of up to four earlier generations: 24 bytes each in memory, and about 4 on disk.
