# After a read error, a leader answered no write again

**Found by** a sweep of the random recoveries, in 1 of 3,000 seeds.

**How it showed.** Reads failed for a while on every replica of a shard. A minute after the repair, scans of some keys still timed out, and the leader refused every step of a transaction.

**Cause.** One operation of the apply queue had two entries. The store applied the first and refused the second, and the operation then delivered no result.
Only the refused entry was applied again, so the first stayed at the head of the leader's pending writes, and no later result matched it. A leader with an intact successor hid this by its handover.

**Fix.** `Batch.ApplyInParts` returns the number of entries that it has applied, and their results are delivered.

**Test.** "the entry before the refused one is answered" in `TestDamagedReplicaIsRepaired`. It replaces a test that replayed the seed. With this change alone, that seed passes.
