# Disks could be purged after an export that could not be applied

**Found by** a model-run independent test of recovery, and a model-run review.

**How it showed.** `dr rejoin` and `node purge` needed no confirmation, and deleted the only copies of acknowledged writes. Once the export had listed the writes of unavailable shards as `unproven`, with exit code 0.
Once the operator's machine lost power after the export, which left an empty file.

**Cause.** Only an incomplete shard kept its stores from counting as exported; an unavailable one did not. And the command recorded the export after a flush of its buffer, without a sync.

**Fix.** An unavailable shard gives exit code 1, and its stores do not count as exported. If stdout is a regular file, the command syncs it and its directory before it records anything.

**Elsewhere.** The export of a consistent promotion and its parts were already synced before the removal. The command cannot sync what follows a pipe, and says so on stderr.
Output to a terminal or to `/dev/null` also released the disks, and no longer does.

**Test.** `TestStoresOfUnavailableShardDoNotCountAsExported` and `TestExportIsSyncedBeforeItIsRecorded`.

**Cost.** Two syncs.
