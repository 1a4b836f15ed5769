# Damaged replicas counted as the second copy

**Found by** a model-run independent test of guards.

**Symptom.** One secondary node had lost its disk, and the other reported `replica-damaged`. The status said that every write was in both sites. A promotion reported `no-data-loss`, and sync writes were unreadable.

**Cause.** The status and the verdict looked only at log positions. A damaged replica keeps acknowledging entries.

**Fix.** A leader counts a shard as unconfirmed unless each site has a reachable member without known damage, and as lagging unless the other site has a current one. A promotion's survey
returns the damage of each replica. If no intact survivor has a shard's committed entries, the report marks it `damaged` and names every state ID.

**Elsewhere.** The status had the same mistake for damaged primary replicas. Damage that no read or scrub has found cannot be reported.

**Test.** `TestDamagedReplicaIsNoCopy`.

**Cost.** The verdict is also `possible-data-loss` if only history is unreadable, or if the intact replica lags. Nodes of earlier releases report no damage to a promotion.
