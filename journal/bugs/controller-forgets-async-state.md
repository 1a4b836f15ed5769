# A rolled-back controller forgets an async state (open for a single witness)

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** Behind a cut link and with one controller down, the other two started async state 2, which only a shard's two primary replicas learned. Those and the controller leader
stopped, and the second controller was rolled back. The remaining two elected a leader, which announced state 1 (I5). With the same disks, its leases gave `no-data-loss` in a simulation.

**Cause.** With a voter unheard, a controller takes the first storage node that it hears as its witness.

**Fix.** The leader grants no lease while some shard is not current in both sites, and some running voter has not had its disk checked by every other voter. A shard that is current in
both sites has no write in one site only. The verdict thus names the forgotten state until the shard's nodes return, or `dr recover` has reported their loss.

**Cost.** One protocol field. If one controller is down, another has restarted since, and a shard is unavailable, a stop time no longer proves `no-data-loss`. An earlier binary sends no such field.
Granting those leases would restore the false verdict. The leader still counts a withheld lease, so a link outage of 2 s starts no async state (`TestShortCutWithoutLeasesStaysInSync`).

**Second fix.** The survivors have the same disks as after the same failures without any rollback, so they must act alike in both cases. With such an unchecked disk, they now elect no leader while both
primary replicas of some shard are silent. A controller or a node on an empty disk is no witness. The wait ends when one of the three machines returns, or with `dr recover-controllers`, which did not exist at the first attempt.
Its group shows state 2 at once and passes through it, so that state continues instead of starting twice. No wait is needed in async.

It costs the controllers after four faults: one is down, another has restarted since, and a shard has lost both primary replicas. The other shards then have no mode switch, and after a reboot no admission, until that command.
The command needs half of the primary nodes, or one of them and most secondary ones. So the wait [also ends](witness-wait-has-no-exit.md) once all three run on empty disks.

**Open.** One node suffices to acknowledge a write in state 2, if its follower stored the entry before the switch and heard nothing of the switch until that node died. That write survives, but its ID is used again.
A leader and its third voter can hide a state likewise. [Limits](../design/limits.md#attempts-that-failed) has the attempt to wait for every primary replica.

**Earlier attempts.** Both rules were built, run and withdrawn.

| Rule | Result |
|---|---|
| Elect no leader until every voter has checked the disks | The known issue's schedule passed. But `dr recover` failed in `TestRecoveryNeedsControllersWithoutWitnesses`, and `TestLeasesResumeWithoutAbsentController` lost its `no-data-loss` after the storage nodes had returned |
| Start async while a shard is unavailable and a disk is unchecked | The leader still announced state 1 first, because it must admit nodes before it knows of unavailable shards. Without any rollback, the cluster then went through states 2 to 6, and the verdict named five states instead of one |

A jump to an unused range of IDs is no better. A new sync ID would claim that the forgotten writes are in both sites (I7), and a new async ID is the second rule, which the manual policy forbids.

**Tests.** `TestControllersWithoutWitnessesProveNoSync`, `TestLeasesResumeWithoutAbsentController` and `TestRolledBackControllerWaitsForWitness`. `TestKnownIssueAsyncStateOfOneNodeIsForgotten` shows the open case.
