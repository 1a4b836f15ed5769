# A late node kept the grant of a store that was damaged after its offer

- **Found by** an independent model-run test of `dr readmit`, on real processes.
- **Symptom.** A node restarted during its import, and the applied state of its quarantined store was corrupt. The shard stayed unavailable, and `dr import` advised waiting.
- **Cause.** `Resumer` treated every error of that store as transient.
- **Fix.** Corruption makes the offer incomplete and releases the grant, as a damaged write-ahead log already did.
- **Elsewhere.** Without a restart, `sendShards` reopened the store and ignored new damage. It retried a corrupt applied state forever, and imported what remained of a damaged
  write-ahead log. It now reports the shards as corrupt, also to `dr import`.
- **Tests.** sim: `TestGrantIsReleasedIfStoreIsDamagedAfterOffer`. The case on real processes passed in one run.
- **Cost.** `dr readmit` no longer waits for a running node whose earlier applied state is corrupt. No import can use that store.
