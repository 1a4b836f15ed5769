# A stated state ID let a promotion of old disks reuse state IDs

**Found by** a model-run independent test of the [gap of state IDs](old-disks-reuse-state-ids.md), on real processes.

**How it showed.** The secondary disks forgot four outages in which no client wrote. The primary site was lost in state 13, and the operator truthfully passed `--highest-acked-state-id=1`.
The new generation started with state 8. The report stayed true.

**Cause.** The promotion skipped states only if nothing limited the acknowledged ones. A stated ID limits those, but not the states that idle clients have missed.

**Fix.** The skip depends only on the cluster's own evidence. The verdict still uses the stated ID.

**Elsewhere.** A stop time, an arbiter and the manual policy prove nothing with such disks, so they already led to the skip. A fence on every primary storage node reads the highest state.

**Test.** `TestStatedStateIDDoesNotLimitSkip`.

**Cost.** Such a promotion uses one of the 100 gaps.
