# A restore succeeded without one of its backups

**Found by** a model-run independent test, and a review for the other schemes.

**How it showed.** With a mistyped `s3://` path for the last incremental backup, `restore` and `backup verify` exited with 0, and half of the keys were absent. `backup gs://bucket/path` wrote a local directory.
The directory of a whole chain was called an unfinished backup.

**Cause.** Any path without a file counted as a backup that had not finished, which `CHAIN/*` must skip. Any path without `s3://` counted as local.

**Fix.** Only the marker file, or the lock of a running backup, means unfinished. A backup now writes that marker before it calls a node, so a killed one leaves no empty directory. A path with another scheme is refused before anything is created.

**Elsewhere.** An empty local directory, such as a mount point, was skipped in the same way. Refusing every empty one was a regression that a model-run test found: `lost+found` broke `DIRECTORY/*`.
Skipping each empty directory beside another argument brought the first bug back for an unmounted volume, as the next test found. A shell hides the pattern, so the two cannot be told apart.
Now only `lost+found` and the matches of a quoted pattern are skipped. The cost is that the empty directory of a failed backup, if a job has created it, makes an unquoted pattern fail with that advice (`TestEmptyDirectoryBesideBackupsBreaksNoChain`).

**Test.** `TestPathWithoutBackupIsRefused`.
