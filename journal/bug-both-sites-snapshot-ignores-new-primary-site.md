# A snapshot that requires both sites ignores the new primary site (open)

- **Found by** an independent model-labelled test of [an earlier fix](bug-both-sites-snapshot-has-stalled-write.md), on real processes.
- **Symptom.** Two nodes of the new primary site crashed in step 2 of a switchover, and async started. A creation with `Twinkv-Require-Both-Sites` succeeded.
  After the loss of the old primary site, a promotion with every disk intact lacked 105 of the snapshot's 1,000 values. Without the switchover, the creation is refused.
- **Cause.** The floor describes only the secondary site, which still has every leader then. `PublishSnapshot` makes an `exposedLog` without a leader, so `checkPrimaryCopy` always passes.
- **Attempt.** Only the reproduction. A candidate is to refuse the creation while the secondary site has a leader.
- **Test.** `TestKnownIssueBothSitesSnapshotIgnoresNewPrimarySite` in test/sim, expected to fail.
