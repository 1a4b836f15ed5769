# A forced recovery after `node remove` left no audit event

**Found by** a model-run independent review.

**How it showed.** `twinkv history` did not mention a recovery that had dropped writes.

**Cause.** Its only event was that of the retirement of disks, and a removed node needs none.

**Fix.** The reservation of the recovery numbers is an audited action with the report's summary, and precedes each force.

**Elsewhere.** The same gap existed for a dead node that had already returned with an empty disk. An import has its own event.

**Test.** `TestRecoveryAfterRemovalIsAudited`.

**Cost.** One event for each batch of shards.
