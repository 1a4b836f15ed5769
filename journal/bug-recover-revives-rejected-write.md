# `dr recover` in a promoted site applies a write that was rejected as `not-applied`

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Before the rejoin, a leader appends a debit that no follower stores, and dies. The next leader commits another debit, and rejects the retry of the first.
  The other two nodes lose their disks, the former leader returns, and `dr recover` runs.
- **Symptom.** The command exited with 0, and 10 of 32 debits that were answered `out_of_bounds` and `not-applied` were applied, in 3 of 3 runs. The report warns only of missing writes.
  None was applied if the former leader returned before the loss (2 runs). With a dead secondary site instead of a promotion, the rejections were `outcome-unknown`.
- **Cause.** `markTermUnconfirmed` and `mayHaveRevivableEntries` consider only members in the other site, but a forced recovery commits the whole log of any survivor.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueRecoveryCanReviveFinalRejection`.
