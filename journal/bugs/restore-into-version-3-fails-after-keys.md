# A restore into cluster version 3 failed after it had written all keys

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** With a backup from soon after another restore, the command and each repetition failed with `invalid annotation`.
- **Cause.** It passed on the backup's mark of imported request IDs, which earlier nodes cannot decode.
- **Fix.** The command clears that mark, which a target of version 4 sets itself.
- **Elsewhere.** An inverted key list is the only other annotation of version 4, and failed at the same step. The command omits it for an earlier target.
- **Test.** backup: `TestVersion3TargetGetsNoVersion4Annotation`.
- **Cost.** In such a target, a retry that needs an omitted list fails with `partly_reverted`.
