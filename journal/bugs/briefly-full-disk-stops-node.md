# A node exited although its disk was full only for a moment

**Found by** a model-run review of the storage engine.

**Symptom.** One write of a flush failed with ENOSPC. The engine accepted no more changes, although the node frees its ballast within 100 ms.

**Cause.** Only merges and cleanings survived a lack of space. They can also cause it: a merge that fills the disk removes its output only after it has failed.

**Fix.** The writes of a flush wait for up to 5 s for space, through `disk.RetryWhileFull`. Merges and cleanings still fail at once, because that frees their output.
A failed sync is never repeated alone, because the kernel may have dropped the pages.

**The same mistake elsewhere.** The log's batches and new segments, and every manifest, now wait in the same way. That includes the controllers and the arbiter.

**Tests.** engine: `TestLogAndFlushesOutlastBrieflyFullDisk`, `TestFlushFailsIfDiskStaysFull`.

**Cost.** On a disk that stays full, the process exits 5 s later. Meanwhile its peers treat it like a node with a hung disk.
