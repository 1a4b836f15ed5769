# A consistent promotion during an upgrade marks lagging replicas as damaged

- **Found by** a model-run independent test of 004bf543.
- **How it showed.** At cluster version 5 in async, one epoch had an addition, a transaction of two short puts, and an addition to one of their keys. After `dr promote --consistent`, 16 of 16 lagging replicas reported damage and needed an image. With an earlier finalization or two single puts, none did.
  When the image's source was lost first, 73 of 100 keys acknowledged in sync were unavailable after `dr recover`, until `salvage --confirm-loss`. `dr reconcile removed` then exited with 0 and listed 0 of 292 keys.
- **Cause.** A lagging replica applies the entry under version 6, records the command, and omits its short intermediate value. The leader's history of version 5 refers to that value, so `loadValueRecord` returns `ErrCorrupt`. The [earlier fix](lagging-replica-stores-other-removed-value.md) covered only a command that replaces its own put.
- **Fix.** A step carries each intermediate value itself, so it refers only to the last value of a key in an epoch, which every history has. Keeping more values on the lagging replica would not have covered a leader of version 6 with a follower of version 5.
  `dr reconcile removed` names the shards whose removal a salvage has ended, and exits with 1.
- **Cost.** The log of a removal has those values once more.
- **Tests.** `TestReplicaThatLagsAtFinalizationStoresShortValue`, `TestReplicasOfDifferentHistoryVersionsStoreSameRemovedValues`, which no longer accepts a follower that lacks a value, and `TestSalvageAbandonsRemoval`.
