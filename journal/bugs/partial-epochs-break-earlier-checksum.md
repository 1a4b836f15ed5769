# An earlier release called an intact backup damaged

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** Its `backup verify` reported a wrong checksum for a backup that spanned a large `dr reconcile apply`. No release writes such a backup.
- **Cause.** The checksum covers the new field `first_partial_epoch`, but the format version was unchanged.
- **Fix.** Only a manifest with that field has format version 4, which the earlier release names in its refusal.
- **Elsewhere.** It reads the other backups of this release.
- **Test.** `TestOnlyPartialEpochsRaiseFormatVersion`.
- **Cost.** A new format version.
