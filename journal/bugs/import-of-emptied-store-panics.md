# A late node panics if its offered store has lost all files

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** All files of a quarantined store, but not its directories, are deleted between its offer and its import.
- **Symptom.** After `dr readmit`, the node ended with a nil dereference in `offline.Store.LoadGroup`.
- **Cause.** `loadFiles` leaves `State` nil for an empty log, and `sendShards` does not compare the reopened store's identity with the offered one.
- **Fix.** `LoadGroup` reads `State` only for a logged replica. `sendShards` reports an absent replica as corrupt, which releases the grant.
- **Elsewhere.** `dr import` uses both functions, and now attempts a salvage of such a shard.
- **Cost.** None.
- **Test.** sim: `TestImportReportsEmptiedStoreAsCorrupt`.
