# A promotion trusted a disk whose rollback had erased a replica

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** A new secondary voter reached only the two primary replicas, and held a sync write alone. It was rolled back to before that replica, and drained. After the loss of the
primary site, the verdict was `no-data-loss` without the write.

**Cause.** The node's verification waits only for absent replicas that its layouts name. The verdict takes a member without a log for one that has received nothing.

**Fix.** A promotion counts a disk as unverified if the best log of a shard lists it as a member, the newest layout omits it, and it neither has nor has removed a replica of that shard.

**Elsewhere.** `dr recover` counts a voter without a log as dead. The record of removed replicas names only the shard, so a node that had removed an earlier replica of the same shard, or that is
assigned to it again before any leader reaches it, still needs a witness.

**Test.** `TestVerdictNamesErasedReplicaOutsideLayout`.

**Cost.** A member that was added and unassigned again before its first image makes a promotion in that interval say `possible-data-loss`, unless the operator attests the disks.
