# A promotion trusted a disk whose rollback had erased a replica

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** A new secondary voter reached only the two primary replicas, and held a sync write alone. It was rolled back to before that replica, and drained. After the loss of the
primary site, the verdict was `no-data-loss` without the write.

**Cause.** The node's verification waits only for absent replicas that its layouts name. The verdict takes a member without a log for one that has received nothing.

**Fix.** A promotion counts a disk as unverified if the best log of a shard lists it as a member, and the node cannot account for that replica. The node sends the serial number of each
shard's last removed replica, or of an empty one that a leader has checked. A process that created its disk is exempt.

The first fix exempted every node of the newest layout, and every node that had ever removed the shard. Simulations gave a false `no-data-loss` through each exemption.

**Elsewhere.** `dr recover` counts a voter without a log as dead. A node with an earlier binary sends no serial numbers, and still needs a witness.

**Tests.** `TestVerdictNamesErasedReplicaOutsideLayout`, `TestVerdictNamesErasedReplicaAfterEarlierRemoval`, `TestVerdictNamesErasedReplicaAfterReassignment` and `TestMemberWithoutImageKeepsVerdict`.

**Cost.** A promotion says `possible-data-loss` if a new member on a disk that has had a restart has not exchanged one round trip with its leader, unless the operator attests the disks.
