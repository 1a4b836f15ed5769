# Replicas stored different removed values after a promotion during an upgrade

- **Found by** a model-run independent test of 442095aa.
- **How it showed.** Before the finalization, an async transaction put a long value and then a short one to one key, and an addition followed in the same epoch. Some secondary replicas lagged when `dr promote` finalized.
  `verify` then reported 16 of 24 shards, and `dr reconcile removed` had the overwritten long value in 40 of 73 lines.
- **Cause.** The lagging replicas applied those entries under version 6. They kept the long value as the intermediate one of its key and version, and omitted the short one, which their record of the command has.
  A leader with a history of version 5 planned a piece that refers to that key and version, and each replica stored what it had there.
- **Fix.** After a command has replaced its own put, its last value is kept too, so a key and version identify the same value in both formats.
- **Tests.** `TestReplicaThatLagsAtFinalizationStoresSameRemovedValues`, and `TestReplicasOfDifferentHistoryVersionsStoreSameRemovedValues` with random logs.
  In 62 of its 1,000 short logs the follower still lacked a value, until [steps carried those](promotion-during-upgrade-damages-lagging-replicas.md).
