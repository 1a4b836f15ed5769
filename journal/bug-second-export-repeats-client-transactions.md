# The export of a second promotion repeats transactions from within a revert (open)

- **Found by** an independent model-run test of [the fix for a second export within a revert](bug-second-export-within-revert.md), on real processes.
- **Symptom.** Clients created and deleted 1,500 keys between two commands of a revert. `apply` was interrupted twice among those transactions, the second time behind a cut link, and the site was lost.
  After the first export and then the second, 624 and 572 deleted keys existed in two runs, and every command exited with 0. A build from before that fix had 649. In the other order, none existed.
- **Cause.** The first export completes the revert, so the shard has no partial revert any more. `apply` then recognizes a repeated part only by a command of the revert, and the second export has none.
  Its puts expect absent keys, and find them absent again.
- **Not fixed.** No fix was tried. Skipping the versions that the earlier position has passed has the [same problem after a third promotion](bug-earlier-export-blocks-second-export.md).
- **Test.** sim: `TestKnownIssueSecondExportRepeatsTransactionsWithinRevert`.
