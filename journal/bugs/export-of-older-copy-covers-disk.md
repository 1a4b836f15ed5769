# The export of older copies let the real disks be purged

**Found by** a model-run independent test of the operator's tools.

**Symptom.** Volume snapshots of the primary nodes were exported, although 50 more writes had been acknowledged after them. The real disks then rejoined, and `node purge` deleted them without a confirmation.

**Cause.** An export recorded only the ID of each store, which a copy shares.

**Fix.** It also records a fingerprint of the ends of the store's logs. A returning node reports its own, `node purge` computes it, and both need a match.
The sequence of the write-ahead log would not do, because every restart raises it.

**The same mistake elsewhere.** This also covers an old primary that runs again after its export. `dr import` and the promotion compare witnesses. An export or a node of cluster version 3 has no fingerprint.
Such a node can rejoin, but its store is still not purged.

**Test.** e2e: `TestExportOfOlderCopyDoesNotCoverDisk`.

**Cost.** A node whose logs gain any entry after the export, even that of an election, needs another export.
