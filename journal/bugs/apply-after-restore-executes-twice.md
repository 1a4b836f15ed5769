# `apply` repeated transactions of a restored backup

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** After a promotion and the restore of a backup from the outage, `apply` made 40 of 40 settled payments pending again.
- **Cause.** A restore or a revert leaves no version and no tombstone for a key that is absent before and after it, and its rewind expires.
- **Fix.** Under cluster version 4, a restore of the cluster's own backup from an earlier generation durably records its prefix and the last version of each shard in the backup. Exported writes up to that version are `key_restored` conflicts, and later ones still return.
- **Elsewhere.** A revert to before a promotion records its prefix for all versions. Shards of cluster version 3 cannot store the record (`TestKnownIssueVersion3ApplyIgnoresRestore`). For a backup's last deletes, see [bug-apply-recreates-key-after-restore.md](apply-recreates-key-after-restore.md).
- **Test.** sim/recovery: `TestApplyRespectsRewindSincePromotion`.
- **Cost.** Such a restore reads the backup once more, and each shard keeps one small record.
