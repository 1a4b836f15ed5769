# A retry with a conflict in both exports erased a later put

- **Found by** a model-run independent test on real processes, in 40 of 40 keys. Version 5 does not have it: the fix of [a dropped resolution](dropped-resolution-erases-later-put.md) introduced it.
- **How it showed.** A promotion drops three writes of a key. In async, the first is resolved, and a client retries the second. A second promotion drops that, and the client retries again.
  Each export then has a conflict with that request. A resolution of all conflicts executed the second write again after the third, and no conflict stayed open.
- **Cause.** A resolution under the rules of the first export records its puts and deletes for the second one at the lowest position. So the third write counted as preceding the retry, and as erasing it.
- **Fix.** A resolution also records the fingerprint of its request for the next export. A put or a delete of the first export from then on is no erasure of that request, because its own resolution has repaired it in the original order.
  The second conflict is then `already_applied`. A replacement by a transaction of the second export is repaired as before.
- **Cost.** One record for each resolved transaction and shard, only after a second promotion. No client's write does more work.
- **Left.** If the request is a transfer, and no later put of the first export is resolved before its retry, that stays `possibly_applied` (`TestKnownIssueRepairedTransferStaysPossiblyApplied`).
  The values are right, and it did so before this fix. Its cause has not been examined. `TestRandomResolutionsAroundRetries` did not find the bug, and has not been extended.
- **Tests.** `test/sim/transactions/reconcile_repeated_request_test.go`.

## Open after an independent test

Both cases leave a wrong value without an error. They were found too late for an attempt.

| Case | Cause, by reading | Untried fix | Test |
|---|---|---|---|
| The retried write is resolved before the earlier put, which then erases it. Version 5 loses it too; the commit before this fix did not, but was wrong in the listed order | `recordResolvedRequest` also records a resolution that has repaired nothing | Compare the positions in the export instead of the order of the resolutions | `TestKnownIssueResolutionBeforeEarlierPutLosesRetry` |
| The first conflict is discarded and the second applied, which then follows a later write. Version 5 does not have it | `validateResolution` returns for a discard before it records the request | Record discards too | `TestKnownIssueRetryOfDiscardedConflictErasesLaterPut` |
