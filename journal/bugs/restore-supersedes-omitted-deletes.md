# `restore --overwrite` kept `apply` from performing the deletes that it had omitted

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** The restore of a backup from the outage kept 50 deleted keys as `extra`, and `apply` then listed their deletes as `key_restored`.
- **Cause.** The record of the superseded writes covered the whole prefix, including the keys that the restore left alone.
- **Fix.** The record exempts the tag of each extra key that stays and is older than the backup. The restore changes no key of that tag, so all its transactions return in order, as without a restore. In a tag that `--allow-partial-transactions` splits, only the extra key is exempt.
- **Rejected.** Exempting only deletes, or only existing keys, would let some transactions of a tag return without the others. The rewind's list of tags is limited to 10,000, and includes tags that already equal the backup, where a conflict could leave a recreated key.
- **Elsewhere.** `--delete-extra-keys` and a revert leave no key of their prefix alone.
- **Test.** sim/recovery: `TestApplyListsOnlyWritesThatRewindDecided/overwrite`. storage/kv: `TestSupersededRangeCollectsExemptions`.
- **Cost.** A shard keeps one small record for each such tag. The command of cluster version 4 has an optional list.
