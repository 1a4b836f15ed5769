# Before `upgrade finalize`, `apply` refuses to complete a large transaction after a second promotion

- **Found by** an independent model-run test of [the fix that caused it](bug-later-hold-rejects-earlier-export.md), on real processes.
- **Symptom.** Both promotions held the writes, and the second followed the first parts of a merged transaction. `dr resume-writes` required `apply`, which required `upgrade finalize`, which required the lost site. Writes failed until it had rejoined.
- **Cause.** `isHeldSincePromotion` is false for every earlier export, even if no client has written since its promotion.
- **Open.** No fix was tried. The command could ask each shard for a client's write, as `checkMissingConditions` does.
- **Test.** sim: `TestKnownIssueVersion3RefusalBlocksInterruptedTransaction`.
