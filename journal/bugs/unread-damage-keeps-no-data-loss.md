# The verdict stayed `no-data-loss` beside an unreadable sync write

**Found by** a model-run independent test.

**How it showed.** One value was damaged on both secondary replicas, and nothing read it before the primary site was lost. Its get failed after the promotion, but the report and the status never changed.

**Cause.** The verdict counted only the damage that was known at the promotion, and no later finding amended it.

**Fix.** Until the rejoin, a promoted node amends the report once one of its shards has no intact replica. The amendment names every state of the fenced generation.
The first report is still `no-data-loss`: a promotion that read every value would take hours.

**Test.** `TestUnreadDamageAmendsVerdict`.

**Cost.** Damage that arises between the promotion and the rejoin amends the report too, because nothing dates it.
