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
| Every async rejection of a chosen ID is `outcome-unknown` | This was built, and withdrawn. Each repetition then stayed unknown, through all four interfaces. A program that repeats unknown outcomes, as the manual says, would loop at each failed condition in every outage |
| The promotion drops an unconfirmed end of a log | That entry may have been acknowledged in sync |
| The promoted site waits for `max_write_stall` | It delays every recovery, and stops no revival |

**The same mistake elsewhere.** `dr reconcile apply` already remembers rejected retries.

- A paused proxy or node gave a call the generation in which it resumed. A forwarded call now counts as sent at the last round trip of its connection, or when that was established.
- An earlier release's client, proxy or node sends no generation. The leader derives the call's greatest possible age from its remaining timeout.
- `dr recover` starts no generation. For 10 minutes after it, a leader reports its ID and age, and only a younger call continues.

**Not fixed.** A load balancer can hold the first call, and open its connection after the promotion. The promoted site has never heard of the rejection, and receives what it would for a
new call. The primary site also received the same with and without that held call. So either every such rejection says that it is not final, or the promoted site refuses new calls too. Both
are in the table above. A paused proxy of an earlier release, or one that the call has not reached, is such an intermediary.

**Tests.** sim: `TestRevivableRejectionSaysSo`, `TestPromotedSiteRefusesCallOfEarlierGeneration`, `TestRejectionIsFinalUnderLeaderFromBeforeOutage`, `TestRecoveredShardRefusesEarlierCall`,
`TestPromotedSiteRefusesEarlierCallOfEarlierRelease`, and the expected failure `TestKnownIssueLateCallOutlivesRejection`. e2e: `TestPausedProxyAppliesNoRejectedWriteAfterPromotion`.
client: `TestRevivableRejectionHasUnknownOutcome`, `TestCallWithRequestIDEndsAtPromotion`, `TestCallWithRequestIDFollowsOnlyEarlierRecovery`.

**Cost.** If a shard's leader changes during an outage, its rejections of chosen IDs have an unknown outcome until the link returns. A call with a chosen ID fails as `unavailable` if it is
waiting during a promotion or a forced recovery, and so do those of the first 100 ms on a connection that was idle throughout it. A recovered shard's calls need a second round trip for 10 minutes.
An earlier release's writes with a short timeout fail for up to 9 s after either event. The stream uses spare bits of a request's tag, which earlier servers ignore.

**Check.** The original script restarts both primary nodes behind a cut link, which now waits for `dr confirm-no-promotion`. An independent copy gives that confirmation, and still shows the fault on
eb74a1b. With the fix the rejection is `outcome-unknown`, in one run with a debit and one with exclusive keys, and the control passes.
