# A late node offered only its newest quarantined store

- **Found by** an independent model-run test of `dr readmit`, on real processes.
- **Symptom.** The late voter returned, and quarantined its new store too, after damage or a retirement. The shard did not resume, and `dr readmit` dropped 50 of 51 acknowledged
  writes that the voter's first quarantined store had.
- **Cause.** The node read only its last quarantine directory.
- **Fix.** `Resumer` takes the newest store of the fenced generation. If a later store has an unknown generation, the offer is incomplete, because that one may have replaced it
  before the promotion. The shard then [waits for `dr import`](readmit-grants-unknown-replaced-store.md). An error that may be transient skips no store.
- **Elsewhere.** After a restart, a grant was imported from the last store without any check of it. Now the grant is released if the offered store may be damaged. `dr import` and
  `dr reconcile` search all directories. `offline.Basis` reads the last two stores, which only saves a transfer.
- **Tests.** sim: `TestLateNodeOffersStoreBeforeRetiredStore`, `TestLateNodeOffersStoreBeforeCorruptStore` and `TestGrantIsReleasedIfOfferedStoreMayBeCorrupt`.
  On real processes, one run of each trigger kept all 51 writes.
- **Cost.** A node reads the log of each later store once. If one has lost its identity and the node restarts during its import, the shard needs `dr import`.
  If that store was from before the promotion, `dr readmit` could continue from an earlier one: see [that bug](readmit-from-replaced-store.md).
