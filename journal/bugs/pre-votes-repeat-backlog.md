# Pre-votes after a short drop repeated the backlog

**Found by** a run on twelve separate machines, at 8,300 writes/s for each primary node.

**How it showed.** After each of two drops of 2.8 s, five primary nodes sent their backlog of 19 MB once. The one whose connections returned last sent 113 and 148 MB within a second, and its writes stalled for 4.2 and 5.8 s.

**Cause.** A secondary voter that hears the leader's partner before the leader campaigns, and repeats its pre-vote. The leader answered each pre-vote with `ProbeMember`, once in the partition and once in the Raft group.
That call assumes that the entries in flight are lost, so each pre-vote sent the shard's backlog twice more. A build that counted the bytes of each caller showed it on one machine, with drops of 3.05 s and one throttled node: 20 MB for the first probes, and 74 MB for pre-votes.

**Fix.** `announceLeadership` sends an empty append, whose answer shows whether entries were lost. The partition's call is gone.

**Elsewhere.** The other callers of `ProbeMember` follow a peer's return, once.

**Test.** The Raft script `pre_vote_after_drop`. A simulation in which the leader's connections returned 200 ms after the others did not show the bug.
