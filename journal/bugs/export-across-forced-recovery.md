# An export omitted writes after a forced recovery, or from a stale disk

**Found by** a model-run independent test of recovery.

**How it showed.** `dr reconcile` exited with 0, and neither exported acknowledged writes nor named their shards. There were three ways:

1. The data directories also held stores that an earlier `dr recover` had retired.
2. `dr recover` had continued from a lagging replica while the secondary site was unreachable, and that site was then promoted.
3. The only disk was of a voter that a third voter had replaced.

**Cause.** A forced recovery reuses indexes, and the export compared indexes across it: the discarded log seemed the best, and new writes seemed retained.
The test for a missing majority used only the voters that the stale disk knew.

**Fix.** The export follows the highest recovery number, and uses a log of a lower one only if that is proven to be a prefix. If the recovery dropped committed entries of the promoted log,
the export starts at the branch point in the recovery's record. The later promoted versions are then diverged, so a conditional write of their keys is a conflict.
Below cluster version 4 there is no record. The forced entry or a stored version then gives the branch point, and without either the writes are `unproven` and the exit code is 1.
The voters come from the later of the best stored log and the promoted log.

**Elsewhere.** The commit index, the known terms and the start of each task all took input from superseded logs; they now get the filtered list. A store with entries that the recovery dropped no longer counts as exported.
One case has no witness: the secondary site never heard of a recovery, and only a disk that it retired is exported. So the command also names each shard with an unread replica.

**Test.** `TestExportIgnoresStoresFromBeforeForcedRecovery`, `TestExportHasWritesWithIndexesOfRetainedEntries`, `TestMergedExportKeepsKeysThatOnlyPromotedSiteRetained` and `TestExportFromReplacedVoterNamesShard`.

**Cost.** A merged transaction after a branch is usually a `key_diverged` conflict, because a retained entry may have deleted one of its keys.

**Check.** The script of the second way restarts the only surviving primary node behind a cut link, which now waits for `dr confirm-no-promotion`. With that confirmation, an independent copy
still omits 60 of 60 writes on eb74a1b. With the fix all 60 were exported and restored, and the control passed, in one run each.
