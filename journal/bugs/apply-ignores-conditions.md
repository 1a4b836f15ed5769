# `dr reconcile apply` ignored conditions on keys that a transaction does not write

**Found by** a model-run independent test of recovery.

**How it showed.** `apply` exited with 0, and a payment was both `paid` and `canceled`, although each write required the other key to be absent. It also restored a payment whose approval had a conflict.

**Cause.** An export had only writes, and a shard checked only their keys.

**Fix.** An export lists the other keys of a transaction's conditions. They have the conflicts of a written key: a change since the promotion, an earlier conflict, or a diverged entry.
Merged and removed transactions come from the history, so that now lists those keys too.

That alone missed one order of events. A hold expires in the promoted site, a client cancels the order if it is not `paid`, and the dropped payment had a condition only on the hold, whose expiry is no conflict.
So a promoted shard also keeps a tombstone for each key of a condition that held, and a dropped write of such a key is the conflict `key_in_condition`.

Evaluating the conditions again was rejected: a key that expired in one site only would refuse valid writes.

**Elsewhere.** All four sources of an export: log entries, merged keys, the removal of a consistent promotion, and an `apply` that a second promotion dropped. A merge without history already counts any client command as a conflict.
After a salvage or 100,000 condition keys in a shard, those tombstones are gone, and the expired hold is a `possibly_deleted` conflict instead.

**Test.** `TestChangedConditionKeyIsConflict`, `TestWriteIsNotAppliedWithoutItsCause`, `TestWriteOfKeyInLaterConditionIsConflict`, `TestDivergedConditionKeyIsConflictWithHeldWrites`, and the model of `TestRandomRecoveries`.

**Cost.** The commands, the promotion marker and the history have new formats, from cluster version 4 on. Under version 3, `apply` checks conditions by a dry run of each such transaction, and needs held writes.
Each condition on an unwritten key adds that key to the history, and after a promotion takes up to three more lookups. Earlier releases cannot read an export with a `condition_key`.
