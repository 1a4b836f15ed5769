# An undone revert kept `apply` from putting any write back

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** After a revert to before the promotion and its undo, `apply` listed 100 of 100 puts as `key_restored`.
- **Cause.** The record of the superseded writes was permanent, and no later revert affected it.
- **Fix.** That record is subject to later rewinds like any write, by the rule that decides a retry. Rewinds expire, so a shard with such a record keeps a permanent copy of each later one. The record is ignored only for keys in which it is certainly removed.
- **Elsewhere.** An undone record no longer stops a dropped revert of several commands. These cases keep their conflicts on purpose:

| Case | Reason |
|---|---|
| A key that the revert and its undo wrote | It has a new version, which a client may have read |
| An undone restore | It and its undo wrote the last state of its keys, so only the earlier transactions would return, such as the put of a payment that was settled later |
| A restore, or an interrupted revert to before the undo, after the undo | It may have brought back the result of the first revert |

- **Test.** sim/recovery: `TestApplyListsOnlyWritesThatRewindDecided`. storage/kv: `TestRevertedRangeFollowsLaterRewinds`.
- **Cost.** In a promoted cluster, a restore sends each shard one more command of cluster version 4, and a revert up to two. A shard stores them only after a revert to before one of its last two promotions.
