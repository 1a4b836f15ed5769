# A controller leader with a wrong MTU stayed leader

**Found by** a model-run independent test of the core.

**Symptom.** The leader's port dropped packets above 1,400 bytes. The status stayed stale, and a restarted node was not admitted.

**Cause.** Elections depended on heartbeats alone, which are small.

**Fix.** Repeated requests of a node, or an entry that does not commit, make all voters send padded probes to the controllers of that site. The leader steps down if none of its
probes returns while those of a majority do, and starts no campaign for 4 s. It does not transfer, because it may be unable to replicate its log.
On real processes, the restarted node was admitted in one run without TLS and one with it, there after 3.3 s.

**Elsewhere.** The rule covers a fault of only the leader's route across the link. A faulty follower can win a later election, and then steps down in the same way.
The probes go to controllers, so they miss a fault that affects only the paths to storage nodes.

**Test.** `TestControllerLeaderWithWrongMTUIsReplaced`, and `TestWrongMTUOfAllControllersChangesNoLeader` against needless elections.

**Cost.** Two heartbeat fields. From cluster version 4 on, each voter exchanges 20 KiB a second with a site while that is suspected.
