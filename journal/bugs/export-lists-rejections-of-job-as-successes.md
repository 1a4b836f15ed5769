# An export listed the rejections of a job as successes

**Found by** a model-run random test: seed 8017 of `TestRandomRecoveries` with `-ledger-share=1`.

**How it showed.** After two promotions, the retry of a rejected transfer failed with `request_id_reused`.

**Cause.** The rejections of one entry were too large for one command, so `apply` recorded them as a job. The next export omits recorded rejections only for a single entry. It listed these request IDs, without fingerprints, as a transaction.

**Fix.** It omits them for a job too.

**Test.** `TestExportOmitsRejectionsThatJobHasRecorded`.

**Cost.** None.
