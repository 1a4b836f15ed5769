# A forced recovery dropped the writes of an outage although a third voter survived

**Found by** a model-run independent test of the journal's open limits.

**How it showed.** Behind a cut link, both primary replicas lost their disks. After the heal, `dr recover` dropped 26 of 64 acknowledged writes.

**Cause.** The third voter's log did not connect to the secondary's. It started at the applied index, seconds after the cut, and it freed each entry that both primary replicas had.

**Fix.** The same run on real processes now drops none.

- Its first image precedes the entries that another member lacks, if no other change of the configuration or a marker lies between (otherwise [it copies the data](replaced-third-voter-does-not-connect.md)). A node pulls about 64 MiB of those at most.
- It keeps its log while the other site has only learners. When the node's archives reach their limit or its disk is low, it frees those entries before any other archive is trimmed.
- A forced configuration resets the index through which it may free entries. Without that it freed them before its new partner had pulled them, which `TestRandomForcedRecoveries` showed.

The first version started early only if the member's addition had committed before its pull. Beside 3,000 operations/s, one run of it still dropped 17 of 64 writes.
Without that condition, three runs dropped none (`TestThirdVoterConnectsToSecondaryBeforeItsAdditionCommits`).

The shard still needs `dr recover`, because two of its three voters are gone (I1). Writes that had not reached the third voter are on no surviving disk.

**Elsewhere.** A third voter that replaces a primary node starts earlier too, so that node can catch up from it.

**Tests.** `TestRecoveryKeepsOutageWritesWithoutPrimaryReplicas`, `TestThirdVoterFreesOutageEntriesAtArchiveLimit`. `TestThirdVoterLogStaysBounded` now sets an archive limit, which is the new bound.

**Cost.** The primary site stores an outage's log three times instead of twice, within `max_archive_size`. No format changes.
With 2,000 shards on 8 nodes at 4,000 operations/s, on a heavily shared machine, all shards were protected 8.8 and 8.6 s after a cut, against 8.6 and 8.4 s before.
