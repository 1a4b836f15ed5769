# A snapshot that requires both sites ignores the new primary site

- **Found by** an independent model-labelled test of [an earlier fix](both-sites-snapshot-has-stalled-write.md), on real processes.
- **Symptom.** Two nodes of the new primary site crashed in step 2 of a switchover, and async started. A creation with `Twinkv-Require-Both-Sites` succeeded.
  After the loss of the old primary site, a promotion with every disk intact lacked 105 of the snapshot's 1,000 values. Without the switchover, the creation is refused.
- **Cause.** The floor describes only the secondary site, which still has every leader then. `PublishSnapshot` makes an `exposedLog` without a leader, so `checkPrimaryCopy` always passes.
- **Fix.** The coordinator refuses such a creation if a leader of its round is outside the primary site. The client retries it.
- **Elsewhere.** Reads and writes have their own leader, which knows what the primary site holds.
- **Test.** sim: `TestBothSitesSnapshotNeedsLeadersInPrimarySite`.
- **Cost.** The creation waits for the end of a switchover's third step, and fails if that takes longer than its deadline.
