# A request was executed twice after its revert was discarded

**Found by** a model-run independent test.

**How it showed.** A promotion dropped 14 requests, their revert, and the retries that had executed them again. The operator discarded the revert and applied its dependent conflicts. All 14 were booked twice.

**Cause.** `classifyExecution` ignores an earlier execution that the old site knew, because that had left the deduplication window or had been reverted. It does not ask whether the revert has returned.

**Fix.** Open.

**Test.** `TestKnownIssueDiscardedRevertRepeatsRequest`.
