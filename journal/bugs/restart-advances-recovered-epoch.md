# `dr promote --consistent` refused because of a forced recovery that was long past

**Found by** a model-run independent test of recovery.

**How it showed.** After an earlier promotion, one restart of a secondary node made the command name a forced recovery after the newest snapshot.

**Cause.** If the applied state predated the promotion, every later entry counted as the start of a recovery.

**Fix.** Only the first entry with each recovery number counts.

**Elsewhere.** The applier compares each entry with its predecessor.

**Test.** `TestLaterEntriesDoNotAdvanceRecoveredEpoch`. A simulation of the whole sequence passed without the fix, because its restarted node had applied those entries, and was not kept.

**Cost.** None.
