# A repeated confirmation had no effect

**Found by** `TestRandomRecoveries`, seed 11, after `dr recover` began to wait for the [serving leases](../design/serving-lease.md).

**How it showed.** All primary nodes were lost. The simulated operator ran `dr confirm-no-promotion`, two runs of `dr recover`, and then started a new node, which was never admitted.

**Cause.** There were two. A confirmation covers a start only for 10 s, and the test relied on its commands being faster than that. And a second confirmation before the start answered "the controllers already admit nodes" without renewing the first.

**Fix.** A confirmation renews an unused one. The simulated operator repeats an old confirmation, as the status advises.

**Test.** `TestRepeatedConfirmationCoversNextStart`.
