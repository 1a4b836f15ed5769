# A new leader missed a removal whose start was in its apply queue

- **Found by** a model-labelled test of the real programs, which killed or paused nodes right after a consistent promotion.
- **Symptom.** A third of the shards refused every request until their leader was restarted, while the status counted them as serving. In that run and in one other, two transfers kept
  their credit without their debit, although the report said `whole`.
- **Cause.** A new leader looked for a removal in the applied state and in its log in memory. An entry leaves that log once it is queued and every member has it, so a node that
  replayed a long log found the start in neither. Its shard was then not locked, and nobody planned the steps. As a home, it also loaded its decisions from the state before the removal, which lacks those
  that the removal restores. It then answers a query for a restored intent with an abort. A simulation of that left balances of 70 and 100 instead of 70 and 130.
- **Fix.** A replica remembers the last such entry that it has queued, as it already did for jobs and transactions. A leader also loads no records of transactions while its store has a running removal.
- **Elsewhere.** The same leader missed the marker that pins expired request IDs, and so never released them.
  A local repair could drop the history that a queued removal needs. That was found by reading, and its fix has no test.
- **Test.** `TestLeaderResumesRemovalWhoseStartIsQueued`, `TestQueuedRemovalSplitsNoTransfer`.
  No random test delayed the apply queues across an election right after a promotion. `TestRandomPaymentsAfterQueuedRemovalReturnOnce` does, and failed in 12 of 24 seeds.
