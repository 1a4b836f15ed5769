# Without a promoted disk, the import of a shorter log does not amend the report

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** After a promotion without loss, no promoted disk answers, and `dr import` continues shards from older copies of the old site.
- **Symptom.** The verdict stayed `no-data-loss` with 99 of 200 sync writes absent, and the disks that had them rejoined without an export. `node purge` still refused.
- **Cause.** `announceResumedLogs` reads [the controllers' plan](export-needs-promoted-disk.md) after they have recorded the imported logs, and so compares each log with itself.
- **Fix.** It compares with each shard's first log in the plan, which is that of the promotion.
- **Elsewhere.** `ListResumptions` already does.
- **Test.** `TestShorterImportAmendsReportWithoutPromotedDisk`.
- **Cost.** None.
