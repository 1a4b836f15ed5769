# A failed directory listing ends a late node's offers

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A node that missed a promotion returns, and briefly cannot list its data directory, for example for lack of file descriptors.
- **Symptom.** After 2 s of `EMFILE`, the shard stayed unavailable in 4 of 4 runs. In the 2 with restarted controllers, `dr readmit` of the learner exited 0 while the voter ran, and 50 of 51 sync writes were absent. Without the fault, the shard resumed with all writes.
- **Cause.** `ListQuarantineNames` uses `fs.Glob`, which hides I/O errors. On one empty result, `resumeShards` ends, `reportPurge` clears `HasQuarantinedStore`, and the controller ends the node's grants. This is a regression of [the end of a deleted store's grant](grant-of-deleted-store-blocks-import.md).
- **Fix.** The listing returns its error, and a running node then assumes that a store remains.
- **Elsewhere.** A node lists the directory once at its start, and fails if it cannot. So does `node purge`.
  The same call decided whether a state directory is of cluster version 1 or 2, so a failed listing could have deleted that state as an empty database. It now fails too.
- **Test.** daemon: `TestFailedListingDoesNotCountAsPurge`. statedir: `TestFailedListingDoesNotSkipConversion`.
- **Cost.** None.
