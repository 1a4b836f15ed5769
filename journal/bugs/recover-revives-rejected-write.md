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
- **Open.** With both sites current, the same takes the loss of all three other replicas. It also remains once the former leader is no longer a member: `TestKnownIssueRecoveryCanReviveFinalRejection`.
  The recovery must keep the entry, which may have been acknowledged. The attempts below would avoid it earlier.
  Requiring both sites does not prevent it: in an independent model-labelled test, 10 of 32 such debits were applied after their rejection, in 2 of 2 runs.

## Attempts for a shard with two sites

The recovery cannot decide it, but an earlier step can, so it is a known issue and not a limit.

| Attempt | Result |
|---|---|
| The leader waits for the members of its own site too, as for the secondary ones. Built: three conditions in `rejection.go` | The test passes. But one dead primary node then made rejections `outcome-unknown` in 2 of 6 simulated shards for 25 min 11 s. Without a spare node it was 3 of 6, and had not ended after 45 minutes. A program that repeats unknown outcomes would stop at its first rejection after any node failure, so it was undone |
| `dr recover` omits the entries above the commit index, and lists them. Not built | A follower learns of a commit with the next message, and every replica stores it 100 ms late. So the ordinary recovery, in which two nodes have failed together and no leader has followed, would drop the last copy of acknowledged writes |
| The leader stores the term and index of its first entry at the controllers before a rejection is final. `dr recover` drops the entries of earlier terms from that index on. Not built | It is exact, and the fix left to try. It needs a record in the controllers for each term that a member has missed, also for a leader that died before storing its own, and a forced configuration that truncates. Without a controller quorum, it has the cost of the first attempt |
