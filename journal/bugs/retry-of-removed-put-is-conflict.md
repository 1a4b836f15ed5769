# The successful retry of a removed put was a conflict

**Found by** a model-run independent test.

**How it showed.** `apply` listed such puts as `retried`, and the report counted them as lost. After a second promotion, a resolved put opened again, and its second resolution erased later writes.

**Cause.** Only a recorded transaction of the history was a command, and only a command is looked up by its request ID or closes its own conflict.

**Fix.** The list of changes marks a command of one write, and has the kind of its condition. A unit of one such command is a command. Several that wrote one key within an epoch are still one unit, because the earlier values are not stored.
Such a unit is skipped if the last retry is that of its last write, and the shard then stores the request IDs of the others (`TestSuccessfulRetryOfMergedPutIsSkipped`).

**Test.** `TestSuccessfulRetryOfRemovedPutIsSkipped`, and the comparison of the exports in `TestRandomCommandsReturnWithKeysOfOldSite`.

**Cost.** Two unused bits of each change.
