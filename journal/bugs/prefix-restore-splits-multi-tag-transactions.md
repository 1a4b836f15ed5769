# A restore by prefix split multi-tag transactions without a refusal

**Found by** a model-run independent test.

**How it showed.** A backup preceded the first multi-tag transaction. `restore --prefix` without `--overwrite` brought settled holds back beside their credits: a total of 4,000 instead of 2,000. A backup by the binary of version 4 gave a total of 10,000 instead of 0, and after its full restore 87 of 100 retries failed.

**Cause.** The restore consulted the target only with `--overwrite`, and the backup only through a field of the manifest that the earlier binary omits.

**Fix.** Restores and reverts share one check of both sides. A restore also looks for receipts in the files, and the nodes refuse that binary ([design](../design/retries-after-rewinds.md)).

**Tests.** `TestRestoreOfBackupFromBeforeMultiTagTransactionsSplitsNone` and `TestBackupOfVersion4KeepsMultiTagTransactionsWhole`.

**Cost.** A restore of a backup without multi-tag transactions decodes its request IDs once more.
