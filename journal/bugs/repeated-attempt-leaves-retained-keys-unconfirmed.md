# Later writes of a transfer that the old site repeated are conflicts

- **Found by** a model-labelled test of the core, on real processes. Version 5 has it too.
- **Trigger.** Transfers contend for an account when the link is cut. The secondary site has all prepares of an attempt, which the old site aborts for an older request and repeats in async. A later write uses a key of that transfer.
- **Symptom.** With held writes, `apply` listed that write as `key_changed`, and up to 28 more as its dependents, in 4 of 6 runs.
- **Cause.** The promoted site commits the retained attempt, and its keys count as changed until an export confirms it. The shard found that record only by the ID of the attempt, and the export has the later one.
- **Fix.** The shard also records the fingerprint of the request, and the check of any attempt confirms the writes once. A write of their keys between the two attempts must stay a conflict, so a part confirms nothing
  if it depends on a conflict, or if a dry run has passed an earlier write of a key that it puts or deletes.
- **Left.** A transaction without a request ID cannot be told from an equal one (`TestKnownIssueRepeatedAttemptWithoutRequestIDCausesConflict`), and a promotion of version 5 leaves no such record. If the old site has not repeated the transaction, the conflict is real (`TestIntentThatOldSiteAbortedIsConflict`).
  A dry run that starts before the retained attempt has committed can miss a conflict (`TestKnownIssueDryRunMissesConflictWithRetainedIntent`).
- **Test.** `TestLaterWritesFollowRetainedAttemptThatOldSiteRepeated`, `TestWriteBetweenRetainedAndRepeatedAttemptIsConflict`. The tester's script passed 6 of 6 runs.
- **Cost.** One record for each retained part, and up to two reads for each exported part that is already present.
