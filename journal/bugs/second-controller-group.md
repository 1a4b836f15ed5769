# Empty controllers restarted from the promotion's state

**Found by** a model-run independent test of operations.

**Symptom.** A promoted site restarted without its controllers' volumes. The controllers created a new group, without the drains and imports since the promotion. Late nodes imported their shards a
second time, and 16 of 200 gets were stale.

**Cause.** A node offered its promotion after every restart. The guard against old control state saw nothing, because a restarted node reported topology version 0.

**Fix.** A node that has stored the settings of a leader no longer offers the promotion, and reports its stored topology version. A controller that hears such a report creates no group for that
generation. An empty controller also needs the offers of half of the site's storage nodes, because one that has been down since the promotion knows of no leader.

**Elsewhere.** The same zero hid controllers that were all restored from old copies, if every node had restarted. A new cluster's bootstrap already stops at any node that belongs to a cluster.

**Tests.** `TestEmptyControllersDoNotRestartFromPromotion`, `TestRestartedNodesExposeRolledBackControllers`.

**Cost.** If a promoted site loses all its controllers' disks before the rejoin, empty controllers no longer take over. That was already so after the loss of two.
