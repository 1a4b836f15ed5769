# A restarted site takes outdated controllers as proof that no switchover ran

- **Found by** an independent model-run test of the [fix for an earlier leader's switchover](earlier-leader-ends-switchover.md), on real processes.
- **Symptom.** West's controllers had cluster version 3. After a switchover to west, east lost its controllers, and then its nodes in step 1 of the switchover back.
  West was promoted, acknowledged a write, and was lost. East restarted, and its fence needed no confirmation. Under the manual policy the verdict was a proven `no-data-loss`, without that write.
  The fence also needed no confirmation if every process was killed 0.1 s into that switchover, without an earlier fault.
- **Cause.** `IsOtherSitePromotable` prefers the controllers' empty set from the end of the first switchover to the stored set. Its only guard against controllers that are behind is `lastStatus`, which a restart erases.
- **Fix.** That fix is undone. Storing the last status would not suffice, because a leader sends it only once per `SummaryInterval`.
- **Test.** `TestRestartedSiteNeedsConfirmationAfterNextSwitchover`.
- **Cost.** The needless refusal is back.
