# The secondary site cannot serve its snapshot while both replicas of a shard move

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both secondary nodes of a shard drain, and the primary site is lost in sync before the copies end.
- **Symptom.** 54 of 256 gets at `secondary_snapshot` failed as `unavailable`, and `export` and `backup` did not finish. `dr coverage` found every shard. Without the drain, all succeeded.
- **Cause.** `Router.listReplicas` asks the nodes of the layout, the presumed leader and other primary nodes. The layout already names the empty successors.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueSnapshotReadOmitsReplicasOutsideLayout`.
