# A shard continued from a store that was replaced before the promotion

- **Found by** an independent model-run test of the [preceding fix](readmit-ignores-earlier-quarantine.md), on real processes.
- **Symptom.** A voter had a quarantined store from `node rebuild`, missed the promotion, and lost its current store. If that was damaged, `dr readmit` continued from the
  replaced one, which was a regression. If it was deleted, the shard resumed by itself. 50 of 51 sync writes were absent, and `dr import` of the primary disks no longer applied.
- **Cause.** Any store of the fenced generation counted as the one that missed the promotion. The node cannot tell, and the controller compared only nodes.
- **Fix.** The offer names its store, and the controller compares that with the stores in the promotion's audit event. The offer of a replaced store is incomplete, and its logs
  are never granted. They are still ranked, so that no worse log is granted instead. `dr readmit` refuses if that leaves it no shard.
  The survivors may not have heard of the replacement, so automatic resumption also compares each member's store with the best log's configuration.
- **Elsewhere.** `node purge` makes the same comparison with the event. `dr import` needs a majority of the voters or a confirmation.
- **Tests.** sim: `TestReplacedStoreDoesNotResumeShard`, `TestReadmissionRefusesReplacedStore`, `TestReplacedStoresDoNotLetOutdatedReplicasResumeShard` and
  `TestReplacedStoreUnknownToSurvivorsDoesNotResumeShard`. On real processes, each trigger kept all 51 writes.
- **Cost.** `ShardOffer` has the field `earlier_store`, which is not stored. If the event and [that of the node's return](version-3-promotion-refuses-last-store.md) are trimmed, the node's current store serial is the bound,
  so a node that has replaced a store since the promotion needs `dr import`.
  If no survivor had heard of the replacement and the last store is deleted, `dr readmit` treats the replaced store as a rolled-back one, and can continue from it.
