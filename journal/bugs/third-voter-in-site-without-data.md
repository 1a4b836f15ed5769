# A stalled switchover gave a vote to a log that a promotion discards

**Found by** the random recoveries, once they lost a site during a switchover.

**Symptom.** Both replicas of a shard in the new primary site were cut off during a switchover, and the old primary site was then lost with one of its disks.
`dr reconcile` exited 0 without a write that had been acknowledged in async.

**Cause.** The leader in the old site added a log-only third voter in the new one, and moved its partner's vote there. Writes then committed on one replica with data
and on that log, which a promotion of the new site cannot use.

**Fix.** A shard adds a third voter only while its primary site has a current replica with data.

**The same mistake elsewhere.** The same rule covers a shard that `dr recover` has left with two voters in the secondary site. In other layouts, two current voters
include one in the primary site. Not examined: a third voter that was added rightly, whose site then loses its other replica while another shard prolongs the switchover.

**Test.** `TestStalledSwitchoverKeepsTwoVotersWithData`. **Cost.** Such a shard needs both replicas of the other site until one of its own returns or is repaired.
