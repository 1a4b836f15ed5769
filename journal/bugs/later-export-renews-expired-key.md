# The later export renews a key whose expiry the earlier export required

- **Found by** an independent model-labelled test of [the fix for reapplied conditions](earlier-export-ignores-reapplied-condition.md), on real processes.
- **Symptom.** A key with a `ttl` expired during an outage, and the first export required its absence. The secondary nodes had restarted, so the promoted site still had the key.
  The second export made it permanent, on the condition of its version. Under cluster version 4, the first export and then the second restored both, and exited with 0. The other order restored one.
- **Cause.** `performWrite` deletes the key for a condition with `IsAbsent`, but `recordOverlap` skips conditions. For the later export, an absent key without a record has only expired, which is no conflict.
- **Fix.** The earlier export records each key that it requires to be absent. A client's transaction in the later export that required a value of it is `key_changed` while the key is absent.
- **Elsewhere.** After a promotion under cluster version 3, such a transaction is already an `earlier_export` conflict.
- **Test.** sim: `TestLaterExportConflictsWithRequiredExpiry`.
- **Cost.** One record for each such condition that is applied after a further promotion.
