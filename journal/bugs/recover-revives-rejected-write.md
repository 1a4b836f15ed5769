# `dr recover` in a promoted site applies a write that was rejected as `not-applied`

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Before the rejoin, a leader appends a debit that no follower stores, and dies. The next leader commits another debit, and rejects the retry of the first.
  The other two nodes lose their disks, the former leader returns, and `dr recover` runs.
- **Symptom.** The command exited with 0, and 10 of 32 debits that were answered `out_of_bounds` and `not-applied` were applied, in 3 of 3 runs. The report warns only of missing writes.
  None was applied if the former leader returned before the loss (2 runs). With a dead secondary site instead of a promotion, the rejections were `outcome-unknown`.
- **Cause.** `markTermUnconfirmed` and `mayHaveRevivableEntries` consider only members in the other site, but a forced recovery commits the whole log of any survivor.
- **Fix.** In a shard with one site, a rejection is `outcome-unknown` until every member has an entry of the leader's term.
- **Test.** sim: `TestRejectionInOneSiteIsNotFinalWithoutFormerLeader`.
- **Cost.** Before a rejoin, that applies to the calls with their own request ID for as long as a member that missed the election is down.
- **Open.** With both sites current, the same takes the loss of all three other replicas. It also remains once the former leader is no longer a member: `TestLimitRecoveryCanReviveFinalRejection`.
  The recovery must keep the entry, which may have been acknowledged. The only other fix would make no rejection final while any node is down.
  Requiring both sites does not prevent it: in an independent model-labelled test, 10 of 32 such debits were applied after their rejection, in 2 of 2 runs.
