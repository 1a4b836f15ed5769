# No snapshot was taken after `dr recover` of all primary nodes

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** With 12 nodes and 6 shards, every shard served in the secondary site, but `snapshot create`, `export` and `backup` timed out. The random recoveries gave the lead.
- **Cause.** The coordinator connected only to the primary site and to the members of its own shards, so its poll missed some leaders.
- **Fix.** It also connects to every storage node of its own site.
- **Elsewhere.** Leaders in both sites can still prevent snapshots, as the manual says of a switchover.
- **Test.** sim: `TestSnapshotsContinueAfterRecoveryOfAllPrimaryNodes`.
- **Cost.** A coordinator in the secondary site has a connection to each node there.
