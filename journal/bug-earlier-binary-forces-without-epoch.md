# An earlier binary forced shards below published snapshots

**Found by** a model-run independent test of the fixes to forced recovery.

**How it showed.** After `dr recover` of the previous release on a cluster of version 4, a chain of backups restored 25 keys that the source lacked. So it did with the
current command and nodes of that release. Its controllers also audited no summary of the recovery.

**Cause.** The earlier command sends no minimum epoch, and the earlier node ignores it; see bug-epochs-fell-after-forced-recovery.md.

**Fix.** From cluster version 4 on, a node refuses the earlier command; see bug-earlier-commands-change-finalized-cluster.md. Below it, the retirement's event has the summary too.

The bug is open below version 4 while an earlier binary takes part. An earlier node cannot be made to skip epochs. If only the upgraded nodes refused, the earlier
command would force some shards and print no report. A refusal by the current command would keep shards down until their nodes are upgraded.

**Elsewhere.** `dr import` has the same check. A promotion starts a generation, and needs none.

**Test.** `TestFinalizedClusterRefusesEarlierCommands` and `TestKnownIssueEarlierBinaryForcesShardBelowPublishedSnapshot`.

**Cost.** None. A first fix refused only the request without a minimum epoch, by when the command had retired the dead nodes' disks.
