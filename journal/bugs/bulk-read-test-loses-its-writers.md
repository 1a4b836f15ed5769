# The test of the pauses of bulk reads fails on other seeds

**Found by** runs of `TestBulkReadPausesOnlyWhileNodeAppliesWrites` on new seeds. It failed on 5 of 40.

**Cause.** The test, not the node. The simulation drops some responses to its clients, which then wait for a timeout. With both of the test's clients waiting, the node applied no write for over a second, and rightly paused no read.

**Fix.** Each step of the test submits its own write. The limits are unchanged, and 100 of 100 seeds pass.
