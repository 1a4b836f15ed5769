# The stripes of a parallel step shared one membership view

**Found by** a model-run independent test.

**How it showed.** After a link drop of 0.3 to 1 s under load, the status counted up to 1,138 third voters in a cluster that has no host for one. The race detector reported `buildView`.

**Cause.** `updateStatus` builds a view when a shard becomes protected again, and a stripe may do that visit. All stripes wrote to `Partition.view`, and could regrow its slice at once.

**Fix.** The view belongs to the stripe.

**Elsewhere.** Reading showed two more ways into shared state. A visit could make a member pull, and then plan within its stripe: such a plan now waits for the next visit, which is serial.
A new leader's first commit could end a joint configuration within a stripe, and write `heldAppends`: a leader is now steady only after that commit. `takeStep` and `holdConfigEntry` assert that they run serially, which every simulation checks.

**Test.** `TestParallelStepsAreIndependentAfterLinkDrops`, which CI runs under the race detector. It reports the race without the fix.
