# Both sites were promoted to one generation

**Found by** an independent test of the core (model-labelled).

**How it showed.** East failed during a switchover. West was promoted to generation 2, acknowledged 200 writes, and failed. East was then fenced and promoted to generation 2
and the same state ID. The report called the 200 absent writes retained, their versions were issued again, and both sites served after west's return.

**Cause.** A switchover makes either site promotable, and each decides alone. A node that saw a later generation stored only that it was fenced, and a controller stored nothing.
Frames identify a promotion only by its generation.

**Fix.**

- Nodes store the observed generation. Fence, promote, coverage, recover and import refuse it unless an answering node has entered it or accepted its plan, so an interrupted
  promotion can still finish. A controller stores that its generation has ended, so no leader accepts `dr confirm-no-promotion` after a restart.
- Nodes store whether the other site has a node set. The first fence then needs `--confirm-no-promotion`, unless most of that site answers without a plan. The report's summary
  names the writes that a false confirmation loses. Its verdict and lists of state IDs rely on the confirmation.
- Control messages carry the planning time of their promotion. Those of another promotion are dropped, as are frames of stores that the promotion retired. The nodes
  of the earlier promotion fence themselves. Both sites compare the same two numbers, so a wrong clock cannot keep both serving.

**Cost.** One more confirmation in a disaster during a switchover, and 9 bytes in each control message after a promotion. Earlier binaries ignore the new fields, and have no such protection.

**Second fix.**

- The arbiter stores the site of a generation's first fence. In a switchover, `dr fence` goes there before it fences a node, and refuses if the arbiter has the other site or a later generation.
- A site that was cut off in step 1 did not know that the other had become promotable, and asked for no confirmation. The primary site's nodes now get their node set only after half of the other site has stored that it exists.
  That site learns of its end only after half of the primary site's nodes have dropped it. Step 1 takes one more exchange with the nodes.
- The second site of the cluster file skips two [gaps of state IDs](old-disks-reuse-state-ids.md), because the first may skip one, and 65,536 terms. That is the second attempt below, with the versions:
  a lower ID is wrong too, but it names no other write, and no condition on a version holds by mistake.

**Open.** After a false confirmation without an arbiter, the first promotion's writes are absent, and one order has lower IDs; see [Limits](../design/limits.md#arguments). A shard that resumes later, through `dr readmit` or `dr import`, skips no terms.
Both promotions have the same generation, and so the same recovery token. Only a controller detects the conflict, and a node that joined after the promotion does not fence itself.

**First attempt.** One site was made to skip 99 more states in a switchover. In one order of the failures the two promotions then started with states 5 and 104, and in the other with 104 and 5.
The second site chose the same ID whether or not the first had been promoted, because its disks are the same. So any rule without a clock gives a lower ID in one of the orders, which the
cluster later reaches again. The change was withdrawn.

**Second attempt.** One site skipped a [gap of 999,999 states](old-disks-reuse-state-ids.md), which later reports omit. The promotions started with states 5 and 1,000,004 in one order, and with
1,000,004 and 5 in the other, both in generation 2. That replaces a reuse by a decrease, which I5 forbids as well, and it does not separate the versions or recover the lost writes. It also
misses a site that has not learned of the switchover. IDs from the wall clock would be ordered, but an epoch limits a cluster to 67 million async states, which last two years at one for each second.
A slower rate lets the first generation overtake the clock. The change was withdrawn.

**Tests.** `TestObservedGenerationRefusesRecoveryAfterRestart`, `TestFenceInSwitchoverRequiresNoPromotionConfirmation`, `TestLaterPromotionToSameGenerationFencesEarlierOne`
and, for the second fix, `TestArbiterRefusesSecondPromotion`, `TestPrimaryIsNotPromotableUnlessSecondaryKnows`, `TestFenceRequiresConfirmationWhilePrimaryKeepsItsSet` and
`TestPromotionsOfBothSitesShareNoStateIDOrVersion`. `TestLimitSecondPromotionIsAccepted` shows the limit, and `TestKnownIssueSecondPromotionLowersStateID` the lower IDs.
