# The log of a removed learner revived a rejected write

**Found by** a model-labelled reading, and reproduced on real processes by a model-run independent test.

**How it showed.** In async, a debit reached only the leader and the learner, which both failed. The learner was removed, and the retry was `not-applied`. A promotion without the current secondary members used the learner's log, and applied the debit.

**Cause.** A rejection was final once the current members in the other site had confirmed the leader's term.

**Fix.** The configuration that removes an unconfirmed member of the other site has a flag. Rejections are `outcome-unknown` for 20 minutes from that removal, or from the election of a leader that finds the flag.
A retry cannot follow its first attempt by more. The leader clears the flag when it next plans a step after that.

| Rejected option | Reason |
|---|---|
| Wait until most secondary nodes know of the removal of the node | A repair or a move also leaves such a log, on a node that stays promotable |
| The promotion drops the unproven entries if a member is missing | After a link cut they include sync writes |
| Keep the member until it confirms | A dead node would block its repair |

**In sync.** The first fix exempted a rejection that both sites held. But a promotion without the secondary voter continues from the learner, and one without both from a replaced replica, and either may have missed the term.
The exemption is gone. A learner confirms up to 40 ms after the voter, so for the first second of a term, a leader whose unconfirmed members are reachable makes the sender repeat the write instead.

**Moves.** A model-run independent test then found those 20 minutes without any fault: in 6 to 16 of 256 shards after concurrent drains in both sites, and in 32 after an added node had died.
A new leader removed a reachable learner before its acknowledgment, and a learner that the term had added counted as unconfirmed. Such a removal now waits for up to 10 s from the election, and a member added in the term needs no confirmation to be removed.
`TestRejectionIsFinalAfterDrainOfLearnerDuringElection` and `TestRejectionIsFinalAfterRemovalOfLearnerOfSameTerm` fail without that. The Python and Java clients then [ignored `call_not_applied`](http-clients-ignore-call-not-applied.md).

**Test.** `TestRejectionIsNotFinalAfterRemovalOfUnconfirmedLearner`, `TestRejectionInSyncIsNotFinalWithoutLearner`, `TestRejectionInSyncIsFinalRightAfterElection` and `TestRejectionsAreFinalOnceRemovalOfUnconfirmedLearnerHasExpired`.

**Cost.** The absence of that member and those 20 minutes, in every mode, in shards that changed their leader while a secondary member was away. One bit in a configuration, from cluster version 6 on.
