# A merged export omitted or added request IDs

**Found by** a model-run independent test of the limits in this journal, and seed 12002389 of the random recoveries.

**How it showed.** After a salvage and a second promotion, a restored debit lacked its request ID, and its retry applied twice. In the seed, a restore's request IDs were exported as those of dropped writes, and refused the shard's writes.

**Cause.** Both a restore and `dr reconcile apply` store request IDs with old versions. The export told them apart by the epoch of the last apply's position, which a salvage can lose and which any later apply advances.

**Fix.** A restore marks the records that it imports, and the export uses that mark instead of the position.

**Elsewhere.** The export of a consistent promotion made the same guess in an epoch that is one transaction. It uses the mark too.

**Test.** `TestMergedExportHasReappliedRequestIDsWithoutPosition` and `TestRetainedImportDoesNotConflictWithMergedExport`.

**Cost.** The mark needs cluster version 4. An unmarked record in the last retained epoch is exported, which can list a needless conflict but loses no request ID.

**Check.** The script's control can cut the link before the restarted nodes are admitted, and they then wait for `dr confirm-no-promotion`. An independent copy gives that confirmation, and still
applies the debit twice on eb74a1b. With the fix it passed once, and its control four times, three of them with the confirmation.
