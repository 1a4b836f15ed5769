# A call that had followed one forced recovery outlived a second

**Found by** an independent model-run test of the clients.

**How it showed.** Shortly after a `dr recover`, a debit stalled behind a cut link, and the network dropped the packets of its proxy. Its retry was rejected in async as `not-applied`. A second `dr recover` dropped that rejection, TCP retransmitted an attempt to the new leader, and the debit was applied, in 2 of 2 runs. Without the first recovery it was not.

**Cause.** An attempt said only that its call had begun after a forced recovery, and not after which one.

**Fix.** The leader's refusal names the recovery, the next attempt repeats that ID, and a leader accepts only the ID of the shard's last one.

**Elsewhere.** IDs repeat in each generation, so the refusal for a promotion clears the call's ID, and the router takes none from a leader of an old generation. Promotions were already named by their generation.

**Test.** `TestSecondRecoveryRefusesCallThatFollowedFirst`.

**Cost.** One byte in such a refusal. A request's tag has 15 bits for the generation instead of 20. No earlier release uses either.
