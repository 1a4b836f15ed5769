# The verdict stayed `no-data-loss` beside an unreadable sync write

**Found by** a model-run independent test.

**How it showed.** One value was damaged on both secondary replicas, and nothing read it before the primary site was lost. Its get failed after the promotion, but the report and the status never changed.

**Cause.** The verdict counted only the damage that was known at the promotion, and no later finding amended it.

**Fix.** Until the rejoin, a promoted node amends the report once one of its shards has no intact replica. The amendment names every state of the fenced generation.
The first report is still `no-data-loss`: a promotion that read every value would take hours.

**Test.** `TestUnreadDamageAmendsVerdict`.

**Cost.** Damage that arises between the promotion and the rejoin amends the report too, because nothing dates it.

## A lagging replica counted as intact

A model-run independent test of that fix damaged the value only on the voter, while the learner had missed the write. The verdict stayed, although the learner could never finish its copy.
A member that the leader has in catch-up no longer counts, as in the promotion's own survey. `TestDamageBesideLaggingReplicaAmendsVerdict` shows it.
A lagging member that is down counts until it answers.

## An intact replica in catch-up counted as lost

A model-run independent test of that second fix stopped a node after the promotion, and damaged a value on its partner. The node's return turned a true `no-data-loss` into `possible-data-loss`, although it repaired the value.
One tick in catch-up sufficed, whichever entries the member lacked. Now it is discounted only if its catch-up has stalled, and it has acknowledged no entry of the leader's term; such an entry follows all entries from before the promotion.
`TestDamageBesideIntactReplicaInCatchUpKeepsVerdict` shows it. The cost is that a true amendment waits for five retries without progress.
A leader that was elected during the member's absence could not tell what it held, and still amended the report. It now asks with an empty append, whose rejection has the member's last term, and discounts the member only if that precedes the promotion (`TestStalledPartnerKeepsVerdictAfterLeaderChange`).

## An empty export closed the record

The same test followed the advice after the amendment. The export compares logs, so it was empty and complete. The record became `none`, and the rejoin quarantined the only intact copies. Damage that the promotion knew had the same result.
The promotion's record now has `damaged_shards`, which the report shows. An export names each damaged shard and stays incomplete, and the disks rejoin only with `--confirm-data-loss`.
`TestExportOfDamagedShardKeepsRecordOpen` shows it. The cost is one field, and that only `dr accept-loss` closes such a record, also after a repair without a loss, or after read errors on all replicas that have passed.
