# A failed stat hides a quarantined store

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A node that missed a promotion starts, and the `stat` of the log directory of its quarantined store fails with a transient `EIO`.
- **Symptom.** The shard did not resume after the fault had ended. `dr readmit` of both late nodes exited with 0 and no warning, and 50 of 51 sync writes were absent, in 3 of 3 runs. The quarantined store stays on the disk. Without the fault, the shard resumed with all writes.
- **Cause.** `offline.isDirectory` takes any error for absence, so `FindSources` returns no store and no error. `listResumerSources` runs once, and turns that into `wal.ErrCorrupt`. `loadFencedStore` then makes an offer without logs.
- **Fix.** `FindSources` returns that error. The node then makes no offer, and searches its directories again.
- **Elsewhere.** `dr reconcile`, `dr import` and `inspect` use the same function, and now fail instead of omitting the store.
- **Test.** `TestFailedStatDoesNotCountAsCorruptStore`.
- **Cost.** None.
