# A fence refuses if the site is lost just after an earlier leader's switchover (open)

- **Found by** an independent model-run test of the [fix for an earlier leader's switchover](bug-earlier-leader-ends-switchover.md), on real processes.
- **Symptom.** West, whose controllers had cluster version 3, was lost 0.5 s after `dr switchover` had finished. `dr fence` refused because "a switchover was running".
- **Cause.** `IsOtherSitePromotable` ignores the controllers' evidence while `lastStatus` shows a switchover. A leader replaces that status only once per `SummaryInterval`.
- **Attempt.** Only the reproduction. The refusal is safe, and the same guard [is already too weak](bug-restarted-site-forgets-next-switchover.md) in another case.
- **Test.** `TestKnownIssueFenceRefusesJustAfterSwitchoverOfEarlierLeader`, expected to fail.
