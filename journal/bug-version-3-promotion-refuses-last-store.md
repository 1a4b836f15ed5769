# After a promotion by cluster version 3, an intact last store counts as replaced

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** Binaries of cluster version 3 promote, and are upgraded while a shard is unavailable. A node that missed the promotion returns, and then loses its new store.
- **Symptom.** Both late nodes ran with intact earlier stores, and the shard stayed unavailable. `dr import --confirm-data-loss` of their quarantine directories kept all 51 writes.
- **Cause.** The promotion's event lists no stores, so `mayBeReplacedStore` uses the current store serial as its bound. This is a cost of [that check](bug-readmit-from-replaced-store.md).
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueVersion3PromotionCountsLastStoreAsReplaced`.
