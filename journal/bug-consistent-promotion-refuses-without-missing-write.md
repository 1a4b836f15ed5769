# A consistent promotion refuses although no sync write is missing

- **Found by** seed 45000553 of `TestRandomPromotionWithGuard`, on commit d1114de. It was not shown on real processes.
- **Trigger.** Both secondary nodes restart at new addresses while each has a new, empty learner. The primary site is lost 0.3 s later.
- **Symptom.** `dr promote --consistent` refuses because a restarted node may hold the only copy of a sync write. The simulation's record shows none. Nothing is promoted.
- **Cause.** Not established. Either the command counts an empty learner as a missing member, or the check omits a valid reason.
- **Status.** Open, and no fix was attempted.
- **Test.** sim: `TestKnownIssueConsistentPromotionRefusesWithoutMissingWrite`.
