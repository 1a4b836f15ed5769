# A rejected write was applied after a promotion

**Found by** a model-run independent test of the limits that this journal admitted.

**Symptom.** In async, a client's retry of a debit was rejected as `not-applied`. After the promotion the debit was applied, in two ways: a secondary node was
still forwarding the first call, or the secondary voter had stored a first attempt that both primary voters had lost.

**Cause.** The outcome covered only the attempts of one call, and an async rejection exists in one site.

**Fix.**

- A call with a caller's request ID carries the generation in which it began. A leader of a later one refuses it, and the router ends the call. That covers
  the Go client, the commands, the proxy, and forwarding by nodes, which all use one function. An idle client or proxy may not know the current generation, so the
  refusal says how old that is, and a younger call continues. The first version lacked this, and failed the first write after each promotion.
- A leader marks a rejection while a member in the other site has not acknowledged the first entry of its term, because only such a member can hold an entry
  that the leader lacks. The client reports `outcome-unknown`.
- The independent checker accepts no effect of an earlier call after a `not-applied` rejection.

| Rejected option | Reason |
|---|---|
| Every async rejection is `outcome-unknown` | A program that repeats unknown outcomes would loop at each failed condition for the whole outage |
| The promotion drops an unconfirmed end of a log | That entry may have been acknowledged in sync |
| The promoted site waits for `max_write_stall` | It delays every recovery, and stops no revival |

**The same mistake elsewhere.** `dr reconcile apply` already remembers rejected retries. Three cases remain, in which no surviving process knows of the rejection
and the first call looks new: a network or a paused proxy delivers that call only after the promotion; an earlier release's client or proxy sends it; or `dr recover`, which
starts no generation, drops the rejection within the call's deadline. A write that requires both sites has a final rejection across any promotion.

**Tests.** sim: `TestRevivableRejectionSaysSo`, `TestPromotedSiteRefusesCallOfEarlierGeneration`, `TestRejectionIsFinalUnderLeaderFromBeforeOutage`.
client: `TestRevivableRejectionHasUnknownOutcome`, `TestCallWithRequestIDEndsAtPromotion`.

**Cost.** If a shard's leader changes during an outage, its rejections of chosen IDs have an unknown outcome until the link returns. A call with a
chosen ID that is waiting during a promotion fails as `unavailable`. The stream uses spare bits of a request's tag, which earlier servers ignore.
