# The `apply` of a removal deletes a key with a `ttl`

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Trigger.** Within one epoch of async, a debit requires that a key is absent, that key is put with a `ttl` of one hour, and a credit writes the balance of the debit.
  A consistent promotion removes all three.
- **Symptom.** After `apply` with held writes, 14 and 15 of 20 such keys were absent in two runs, without a conflict. Without the `ttl`, none was.
- **Cause.** `unitBuilder` joins a condition only with the earlier writers of its key. The unit of the debit and the credit therefore follows the put, and still has `IsAbsent`.
  `reapplier.performWrite` takes any value with a deadline for one that had expired.
- **Fix.** A condition lacks `IsAbsent` if a preceding unit of its epoch writes the key, because that write has replaced any expired value. Joining the two units would spread conflicts.
- **Elsewhere.** A merged export derives `IsAbsent` from the final keys, and an export of log entries keeps their order.
- **Test.** sim: `TestRemovedConditionKeepsLaterKey`.
- **Cost.** None.
