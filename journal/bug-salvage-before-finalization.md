# A retry applied twice after a salvage at cluster version 3

- **Found by** a model-run independent test of the storage fixes.
- **Symptom.** An upgraded cluster was not yet finalized. After a salvage had dropped its request ID, the retry of a debit of 30 from 100 left 40.
- **Cause.** The [record of lost IDs](bug-retry-after-salvage.md) needs cluster version 4.
- **Fix.** Below that version, `salvage` refuses such a shard until the window of its IDs has ended. It names that time, and `upgrade finalize`.
- **Elsewhere.** `dr import` has no such refusal: it runs after a disaster, when nodes are down and no finalization is possible (`TestKnownIssueRetryOfLostRequestIDAppliesAgain`).
- **Test.** sim: `TestSalvageRefusesRequestIDsThatCanBeRetried`.
- **Cost.** Without a finalization, that salvage waits until 11 minutes after the shard's last write.
