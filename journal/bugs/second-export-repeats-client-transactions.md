# The export of a second promotion repeated transactions from within a revert

- **Found by** an independent model-run test of [the fix for a second export within a revert](second-export-within-revert.md), on real processes.
- **Symptom.** Clients created and deleted 1,500 keys between two commands of a revert. `apply` was interrupted twice among those transactions, the second time behind a cut link, and the site was lost.
  After the first export and then the second, 624 and 572 deleted keys existed in two runs, and every command exited with 0. A build from before that fix had 649. In the other order, none existed.
- **Cause.** The first export completes the revert, so the shard has no partial revert any more. `apply` then recognizes a repeated part only by a command of the revert, and the second export has none.
  Its puts expect absent keys, and find them absent again. A shard had one position for each promotion, and no record that related two exports.
- **Fix.** For each key that one export writes and the other may have, the shard records the version. The other export skips a transaction whose writes are all at or below those versions, and deletes
  a record when it reaches that write. Until then, any other use of the key is `key_changed`. A skipped command has no effect, so a third promotion does not export it.
  This replaces the comparison of a revert's versions with the earlier position, and compares only versions of writes, which every reapplication preserves.
- **Elsewhere.** The same rule fixes these cases, which the new tests showed:

| Case | Test in `test/sim` |
|---|---|
| [Conflicts instead of repetitions](earlier-export-blocks-second-export.md), also if the first export is interrupted again | `TestSecondExportCompletesRevertThatEarlierExportContinued` |
| Writes were resumed within the revert, and a client's sum in the second export replaced the later additions of the first | `TestSecondExportDoesNotReplaceUnseenWriteOfEarlierExport` |
| The same with another revert instead of the sum. A conflict of a later command would split it, so the shard refuses its first | `TestRevertInSecondExportIsNotSplitByEarlierExport` |
| A merged second export | `TestMergedSecondExportChangesNoKeyOfCompletedRevert` |
| No revert: the site was lost in sync during `apply`, and the second export had its uncommitted entries. Both orders failed | `TestUncommittedReapplicationsReturnOnce` |

- **Test.** sim: `TestSecondExportRepeatsNoTransactionWithinRevert`, `TestThirdExportOmitsSkippedTransactions`, `TestClientWriteInSecondExportHidesNoDroppedWrite`.
  On real processes, with 400 created and deleted keys, 190 existed without the fix and none with it, in one run each.
- **Cost.** Under cluster version 4, a shard stores one record for each key that an export of the promotion before the last writes, or that two promotions dropped. It stays unless the other export has that write.
  After two promotions, each command reads two more records, and one for each key if the other export has written. No command format changes.
