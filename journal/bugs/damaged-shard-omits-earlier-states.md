# The report of a damaged shard omitted its earlier state IDs

**Found by** a model-run independent test of the fixes to the verdict.

**Symptom.** In a cluster that had once left sync, a promotion with damaged replicas named states 3 and 4, and called all other writes retained. Of 400 writes of state 1, 21 were unreadable.

**Cause.** The list started at the shard's last recovery marker. That marker proves that the log has the earlier writes, and not that they are readable.

**Fix.** For a damaged shard it starts at state 1.

**Elsewhere.** A shard without any log has no marker, so its list was already complete.

**Test.** `TestVerdictNamesEveryStateOfDamagedShard/running`.

**Cost.** A longer list for such shards.
