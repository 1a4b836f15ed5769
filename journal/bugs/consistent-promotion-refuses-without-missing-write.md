# A consistent promotion refuses although no sync write is missing

- **Found by** seed 45000553 of `TestRandomPromotionWithGuard`, on commit d1114de. It was not shown on real processes.
- **Trigger.** Both secondary nodes restart at new addresses while each has a new, empty learner. The primary site is lost 0.3 s later.
- **Symptom.** `dr promote --consistent` refuses because a restarted node may hold the only copy of a sync write. The simulation's record shows none. Nothing is promoted.
- **Cause.** An empty replica may stand for [one that a rollback erased](erased-replica-outside-layout.md), so its disk counts as current only after a leader's answer. That answer
  was kept in memory. The restart forgot it, and no leader was left to repeat it.
- **Fix.** A secondary node stores the answer at the next tick. Carrying "this disk is new" in the watermark would have fixed the seed, but no node that has ever rebooted.
- **What remains.** A learner whose answer was not stored yet. Its disk equals one that was rolled back to that moment and verified without the replica, so the refusal is needed.
  `CheckRefusal` does not know that reason, so a seed with a restart within that tick would be reported.
- **Tests.** sim: `TestConsistentPromotionAfterRestartWithEmptyLearner`, `TestRollbackToEmptyLearnerIsNotTrusted`.
