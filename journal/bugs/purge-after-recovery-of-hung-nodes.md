# A purge deleted the stores of nodes that had been hung during a recovery

**Found by** a model-run independent test of operations; the trimmed event by a model-run review.

**How it showed.** `node purge` deleted the only copies of acknowledged writes without a confirmation.

**Cause.** It compared the store's state ID with that of the recovery's audit event. A resumed node adopts the active state ID before it learns of its
retirement. The event could also be trimmed from the log.

**Fix.** Each event that may drop writes lists the stores that were current afterwards, and purge keeps every earlier store. The last such event is never
trimmed. For an event of an earlier release, it keeps each store of a node that the event names.

**Elsewhere.** An import, and a recovery that retires no disk, now count as such events too.

**Test.** `TestPurgeRefusals`, `TestAuditLogKeepsLastLossEvent` and `TestRecoveryAfterRemovalIsAudited`.

**Cost.** A store from before an import needs the confirmation too. The audit log can have 10,001 events.
