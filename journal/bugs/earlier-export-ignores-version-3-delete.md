# The earlier export ignores a delete that the later export put back before `upgrade finalize`

- **Found by** a model's search for other cases of [the bug with reapplied deletes](earlier-export-ignores-reapplied-delete.md).
- **Symptom.** Each export required and deleted the same version of a key. The second export, `upgrade finalize` and then the first export restored both transactions without a conflict.
- **Cause.** A shard of cluster version 3 records no reapplied delete. Under that version `apply` makes up for it with `requireUpdatedKeys`, but under version 4 it relied on the records.
- **Fix.** The shard knows whether the later export started below version 4. A transaction of the earlier export that required a key which is now absent is then `possibly_deleted`.
  The conditions of every other transaction still hold, so it counts as following the later export.
- **Elsewhere.** The rule also covers a later transaction that required the expiry of the key. Merged and removed transactions of version 3 do not say which keys they required,
  so [`apply` refuses them](earlier-export-ignores-reapplied-condition.md). With `--ignore-missing-conditions` it applies them without this check, because one new key would otherwise stop a whole merged transaction for good.
- **Test.** sim: `TestEarlierExportConflictsWithVersion3Delete`, and `TestEarlierExportFollowsUnrelatedLaterExport` as the control.
- **Cost.** Up to two reads for each required key that is absent. In such a shard, a required value that has only expired is a conflict too. No format changes.
