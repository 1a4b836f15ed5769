# After `restore --overwrite` and a retry, `apply` recreated a deleted key

- **Found by** a model-run independent test of [an earlier fix](restore-supersedes-omitted-deletes.md), which caused it.
- **Symptom.** One dropped transaction created a key, and the next deleted it together with an extra key of the restore. After a retry of the second, `apply` put back only the first, and listed the second as `request_repeated`.
- **Cause.** The restore makes that retry fail with `partly_reverted`, which the shard recorded as a rejection.
- **Fix.** That answer says that the write was executed before. It records no rejection if the restore has left one of the written keys to `apply`.
- **Elsewhere.** Every other `partly_reverted` still counts as a rejection, because replicas of cluster version 3 must agree, and a salvage may have lost a real one.
- **Test.** sim/recovery: `TestApplyListsOnlyWritesThatRewindDecided/overwrite-and-retry`.
- **Cost.** Such a retry reads the shard's superseded ranges.
