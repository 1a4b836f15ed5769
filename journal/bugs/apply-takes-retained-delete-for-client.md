# `apply` took the delete of a retained intent for a client's

- **Found by** a model-run independent test.
- **Symptom.** Dropped puts were `changed`, although no client had used their keys.
- **Cause.** The promoted site finished a retained intent like the command of a client, so its delete left a tombstone in the new generation.
- **Fix.** Its tombstones belong to the ended generation. Until the export confirms the intent, the state of the key makes later writes conflicts, now also an addition after its delete.
- **Test.** sim/transactions: `TestDeleteOfRetainedIntentIsNoConflict`.
- **Cost.** None. It applies to promotions of cluster version 6.
