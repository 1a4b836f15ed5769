# An earlier binary forced shards below published snapshots

**Found by** a model-run independent test of the fixes to forced recovery.

**How it showed.** After `dr recover` of the previous release on a cluster of version 4, a chain of backups restored 25 keys that the source lacked. So it did with the
current command and nodes of that release. Its controllers also audited no summary of the recovery.

**Cause.** The earlier command sends no minimum epoch, and the earlier node ignores it; see bug-epochs-fell-after-forced-recovery.md.

**Fix.** From cluster version 4 on, a node refuses the earlier command; see bug-earlier-commands-change-finalized-cluster.md. Below it, the retirement's event has the summary too.

Below version 4, an upgraded node computes the epoch itself if the command sends none, from its newest snapshot and the active state ID. Without a controller leader it cannot know that ID,
and refuses. No base from below version 4 is trusted by an incremental backup; see bug-earlier-binary-continues-skipped-base.md.

An earlier node cannot be made to skip epochs, and a refusal by the current command would keep shards down until their nodes are upgraded. It continues above every snapshot in its
catalog, so only a token that it did not know can read other values. `TestKnownIssueEarlierNodeServesLostSnapshot` shows that such a node serves unknown tokens.

**Elsewhere.** `dr import` has the same check. A promotion starts a generation, and needs none.

**Test.** `TestFinalizedClusterRefusesEarlierCommands`, `TestEarlierCommandForcesShardAbovePublishedSnapshot` and `TestNodeWithoutControllerRefusesForceOfEarlierCommand`.

**Cost.** The refusal below version 4 comes after the dead nodes are retired, and before that node forces a shard. The current command finishes the recovery.
