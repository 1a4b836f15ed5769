# The earlier export ignores a condition that the later export has put back

- **Found by** an independent model-run test of [the fix for reapplied deletes](earlier-export-ignores-reapplied-delete.md), on real processes.
- **Symptom.** The first export made a key with a `ttl` permanent, on the condition of its version. The second required that the key was absent, after its expiry. Under cluster version 4, the second export and then the first restored both, and exited with 0. The other order restored one.
- **Cause.** A client's transaction that the later export puts back leaves no tombstone, and does not count as a client's command. Only its deletes were recorded for the earlier export, and an expiry is no conflict.
- **Fix.** `recordLaterAccess` also records the keys of its conditions. A write of such a key in the earlier export is `key_in_condition`.
- **Elsewhere.** Two more checks missed such a transaction, as the simulation showed. Its write could split a revert of the earlier export, whose first command the shard now refuses.
  And `apply` accepted a transaction without its conditions, because writes were held. It now refuses before any change, unless `--ignore-missing-conditions` is passed.
- **Test.** sim: `TestEarlierExportConflictsWithReappliedCondition`, `TestLaterExportDoesNotSplitRevertOfEarlierExport`, `TestEarlierExportWithoutConditionsIsRefusedAfterLaterExport`.
  `TestEarlierExportFollowsUnrelatedLaterExport` is the control.
- **Cost.** The export of a second or later promotion stores a record for each key of a condition, and rewrites one more for each key. The earlier export has one more read for each write.
  If the later export is applied first, any client's transaction in it stops the earlier export's reverts of several commands in that shard.
