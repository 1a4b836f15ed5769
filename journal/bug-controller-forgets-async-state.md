# A rolled-back controller forgets an async state (open)

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** Behind a cut link and with one controller down, the other two started async state 2, which only a shard's two primary replicas learned. Those and the controller leader
stopped, and the second controller was rolled back. The remaining two elected a leader, which announced state 1 (I5). By reading, its leases could then support a false `no-data-loss`.

**Cause.** With a voter unheard, a controller takes the first storage node that it hears as its witness.

**Why it stays.** No running process has seen the state. The survivors have the same disks as after the same failures without any rollback, so the only remedy is to wait for the dead
machines in both cases. In the second case that stops every shard after a power loss from which one controller and two nodes do not return, and `dr recover`, which would end it, needs
the controllers. `TestRecoveryNeedsControllersWithoutWitnesses` runs that schedule. A wait is acceptable only with a new operator command that ends it, and was not built.

**Test.** `TestKnownIssueRolledBackControllerForgetsAsyncState`.
