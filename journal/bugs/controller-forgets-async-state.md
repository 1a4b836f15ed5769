# A rolled-back controller forgets an async state (the verdict is fixed)

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** Behind a cut link and with one controller down, the other two started async state 2, which only a shard's two primary replicas learned. Those and the controller leader
stopped, and the second controller was rolled back. The remaining two elected a leader, which announced state 1 (I5). With the same disks, its leases gave `no-data-loss` in a simulation.

**Cause.** With a voter unheard, a controller takes the first storage node that it hears as its witness.

**Fix.** The leader grants no lease while some shard is not current in both sites, and some running voter has not had its disk checked by every other voter. A shard that is current in
both sites has no write in one site only. The verdict thus names the forgotten state until the shard's nodes return, or `dr recover` has reported their loss.

**Cost.** One protocol field. If one controller is down, another has restarted since, and a shard is unavailable, a stop time no longer proves `no-data-loss`. An earlier binary sends no such field.
Granting those leases would restore the false verdict. The leader still counts a withheld lease, so a link outage of 2 s starts no async state (`TestShortCutWithoutLeasesStaysInSync`).

**What stays.** The controllers still announce state 1. No running process has seen state 2, and the survivors have the same disks as after the same failures without any rollback, so
they must act alike in both cases. To wait for the dead machines stops every shard after a power loss from which one controller and two nodes do not return, and `dr recover`, which would end it, needs
the controllers (`TestRecoveryNeedsControllersWithoutWitnesses`). To start async at once would leave sync in every staggered power-up.

**Attempts.** Both rules were built, run and withdrawn.

| Rule | Result |
|---|---|
| Elect no leader until every voter has checked the disks | The known issue's schedule passed. But `dr recover` failed in `TestRecoveryNeedsControllersWithoutWitnesses`, and `TestLeasesResumeWithoutAbsentController` lost its `no-data-loss` after the storage nodes had returned |
| Start async while a shard is unavailable and a disk is unchecked | The leader still announced state 1 first, because it must admit nodes before it knows of unavailable shards. Without any rollback, the cluster then went through states 2 to 6, and the verdict named five states instead of one |

A jump to an unused range of IDs is no better. A new sync ID would claim that the forgotten writes are in both sites (I7), and a new async ID is the second rule, which the manual policy forbids.

**Tests.** `TestControllersWithoutWitnessesProveNoSync`, `TestLeasesResumeWithoutAbsentController` and `TestLimitRolledBackControllerForgetsAsyncState`.
