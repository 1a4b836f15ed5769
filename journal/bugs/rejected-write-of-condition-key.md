# `apply` listed a merged transaction as `possibly_rejected` without a cause

- **Found by** the model-written `TestRandomRecoveries`, seed 2004827. It was not run on real processes.
- **Symptom.** After the promotion, a client's write was rejected. A merged transaction had only a condition on one of its keys, and was listed instead of restored.
- **Cause.** The search for a rejected retry took the keys of conditions as written keys. A retry writes only keys that the merged transaction writes.
- **Fix.** It skips them.
- **Elsewhere.** The other checks that concern only written keys already did.
- **Cost.** None.
- **Test.** `TestRejectedWriteOfConditionKeyIsNoRetry`.
