# A restart forgot reported damage

**Found by** a model-run independent test of the fixes to the verdict.

**Symptom.** The only secondary replicas of four shards raised `replica-damaged`. The primary site was lost, and their node restarted. The promotion reported `no-data-loss`, and 17 of 400 sync writes were unreadable.

**Cause.** Damage was known only in memory, until a read or the scrub met it again.

**Fix.** A record in the node's log lists the damaged replicas, and a new process marks them before it answers anything. A copy, a local repair or a salvage clears them as before.

**Elsewhere.** The status and the choice of a repair's source use the same marks. Committed conflicts and discarded ranges were already durable.

**Test.** `TestVerdictNamesEveryStateOfDamagedShard/restarted`.

**Cost.** One log record for each change of the list, which earlier binaries ignore. A restart no longer ends the mark of a transient read error; its repair does.
