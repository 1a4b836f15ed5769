# Before `upgrade finalize`, `apply` refuses to complete a large transaction after a second promotion

- **Found by** an independent model-run test of [the fix that caused it](later-hold-rejects-earlier-export.md), on real processes.
- **Symptom.** Both promotions held the writes, and the second followed the first parts of a merged transaction. `dr resume-writes` required `apply`, which required `upgrade finalize`, which required the lost site. Writes failed until it had rejoined.
- **Cause.** `isHeldSincePromotion` is false for every earlier export, even if no client has written since its promotion.
- **Fix.** While writes are held, `apply` asks the shard whether a client or the later export has written since the earlier promotion, and refuses only then.
- **Elsewhere.** The checks for conditions and for expired writes share the query. The same refusal failed `TestVersion3UncommittedReapplicationsReturnOnce`, which passes unchanged.
  Not covered: a client's write to another shard that needs held writes still refuses the whole file.
- **Test.** sim: `TestVersion3CompletesInterruptedTransactionAfterSecondPromotion`.
- **Cost.** Under cluster version 3, one more round trip with two dry runs for each such shard of an earlier export.
