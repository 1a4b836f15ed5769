# A failed read hides a quarantined store

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A node that missed a promotion starts, and reads of a key table in its quarantined store fail with a transient `EIO`.
- **Symptom.** The shard did not resume after the fault had ended. `dr readmit` of both late nodes exited with 0 and no warning, and 50 of 51 sync writes were absent, in 3 of 3 runs. The quarantined store stays on the disk. Without the fault, the shard resumed with all writes.
- **Cause.** The engine's error matches both `ErrCorrupt` and `disk.ErrReadFailed`. `isCorruption` ignores the second, so `loadFencedStore` caches a store without logs and returns no error. No later round reads it again.
- **Fix.** The node makes no offer after a failed read, and tries again.
- **Elsewhere.** A failed read during a granted import releases the grant, and the shard then waits for `dr import`.
- **Test.** `TestFailedReadDoesNotCountAsCorruptStore`.
- **Cost.** A late node with a permanently unreadable sector [makes no offer](unreadable-sector-blocks-late-node.md). The loss of sync writes was worse.
