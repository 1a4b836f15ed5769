# `apply` overwrote expired writes if every node had the binary of cluster version 3

- **Found by** a model-run independent test of [an earlier fix](apply-overwrites-expired-write-after-version-3.md), which was incomplete.
- **Symptom.** After a promotion, a restore raised the versions, and clients rewrote 50 dropped keys with a `ttl`. Once they had expired, `apply` stored all 50 old values without a conflict.
- **Cause.** The nodes reported the raise in a new field, which earlier binaries leave unset.
- **Fix.** `apply` reads the last entries of the logs, which those binaries return too. The field is removed.
- **Elsewhere.** Nothing else used the field.
- **Test.** test/sim: the case "restore after the promotion" of `TestExpiredWriteIsConflictAfterVersion3Promotion`, whose nodes now answer as the earlier ones do.
- **Cost.** Under cluster version 3, `apply` sends each node one more request.
