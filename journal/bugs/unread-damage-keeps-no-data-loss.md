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
The report is also amended if that member later catches up from the log. A lagging member that is down counts until it answers.
