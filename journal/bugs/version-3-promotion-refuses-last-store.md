# After a promotion by cluster version 3, an intact last store counts as replaced

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** Binaries of cluster version 3 promote, and are upgraded while a shard is unavailable. A node that missed the promotion returns, and then loses its new store.
- **Symptom.** Both late nodes ran with intact earlier stores, and the shard stayed unavailable. `dr import --confirm-data-loss` of their quarantine directories kept all 51 writes.
- **Cause.** The promotion's event lists no stores, so `mayBeReplacedStore` uses the current store serial as its bound. This is a cost of [that check](readmit-from-replaced-store.md).
- **Fix.** The bound is now the node's first store after the promotion, from the audit event of its admission, which cluster version 3 writes too. The answer thus stays the one at the node's first return.
- **Elsewhere.** `node purge` requires a confirmation after such a promotion, and is unchanged.
- **Cost.** None. If that event has been trimmed, the current store is still the bound: `TestKnownIssueTrimmedAuditLogCountsLastStoreAsReplaced`.
- **Test.** `TestVersion3PromotionDoesNotCountLastStoreAsReplaced`. Unlike the test of the known issue, it has the admission events that a controller writes.
