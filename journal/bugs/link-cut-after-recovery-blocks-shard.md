# A link cut soon after `dr recover` leaves the shard without a majority

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A shard loses one voter in each site, and `dr recover` forces it. The link fails 0 to 2 s after the first successful write.
- **Symptom.** Puts failed 20 s after the cut in 4 of 4 runs, although four primary nodes were up, and succeeded once the link returned. With the cut 25 s later they succeeded.
- **Cause.** From reading: the forced configuration has one voter in each site, so adding a primary replica needs the link. [The wait for a primary voter](link-cut-after-import-blocks-shard.md) covers only a sole voter.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueLinkCutAfterRecoveryEndsMajority`.
