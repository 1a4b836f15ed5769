# A request was executed twice after its revert was discarded

**Found by** a model-run independent test.

**How it showed.** A promotion dropped 14 requests, their revert, and the retries that had executed them again. The operator discarded the revert and applied its dependent conflicts. All 14 were booked twice.

**Cause.** `classifyExecution` ignores an earlier execution that the old site knew, because that had left the deduplication window or had been reverted. It does not ask whether the revert has returned.

**Fix.** If the shard has had a conflict of a restore or a revert, and no rewind covers the earlier execution, a resolution refuses an addition or a multi-tag transaction as `possibly_applied`. The operator discards it.
It does not report `already_applied`, because the shard cannot tell that case from a request that the old site executed again after the deduplication window. The cost is that such a request is refused too.

**Test.** `TestSecondExecutionIsRefusedAfterDiscardedRevert`, and `TestSecondExecutionReturnsAfterResolvedRevert` for the opposite decision.
