# Writes resumed on half of a revert after a second promotion

- **Found by** an independent model-run test on real processes.
- **Symptom.** `apply` was killed within a revert, the old site rejoined, and a second promotion kept the writes held. `dr resume-writes` exited with 0, with balances of 1000 and 250,
  of a total of 1000. After a `possible-data-loss` verdict, `apply` listed the rest of the revert as `later_promotion`.
- **Cause.** The check for a partial revert covered only the exports of the last promotion. Only a large transaction could be completed after a later one.
- **Fix.** Both rules of large transactions cover reverts: the check asks about the last two promotions, and `apply` sends the transactions through the end of an interrupted revert.
- **Elsewhere.** A second promotion without held writes ends the shard's hold, as for a large transaction.
- **Test.** sim: `TestInterruptedApplyOfRevertIsCompletedAfterSecondPromotion`.
- **Cost.** One more query of each shard in `dr resume-writes` after two promotions, and three for each shard with a revert in an `apply` of the promotion before the last.
