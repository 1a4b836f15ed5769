# Frequent snapshots ended the history early

**Found by** a model-run independent test of backups.

**How it showed.** With 40 requested snapshots a second, one expired after 55 minutes of a retention of 60.

**Cause.** The catalog was a ring of 131,072 snapshots, and the history ended at its oldest.

**Fix.** A chunk that the ring evicts moves to an overflow record until it is older than the retention. The bound is 24 hours at the highest rate. Earlier binaries ignore those records.

**Elsewhere.** Reads at a past time, exports and reverts use the same catalog.

**Test.** `TestFrequentSnapshotsKeepWholeRetention`.

**Cost.** By calculation, 24 hours at the highest rate take about 80 MB of memory on each node, and 12 MB of each checkpoint. At one snapshot a second nothing changes.
