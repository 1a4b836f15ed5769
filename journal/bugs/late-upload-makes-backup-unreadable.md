# An interrupted backup in object storage blocked its chain and all pruning

**Found by** a model-run independent test.

**How it showed.** After SIGTERM, 9 of 20 backups left shard files without the marker `unfinished`, and were `unreadable`.

**Cause.** The server completed canceled uploads after the cleanup.

**Fix.** After a signal or a failed request, the cleanup in object storage keeps the marker. `prune` deletes it a day later.

**Test.** `TestLateUploadOfInterruptedBackupBreaksNoChain`.
