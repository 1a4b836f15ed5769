# A restarted node kept the history of sync writes, and refused puts

**Found by** a model-run independent test, as a regression of the [retention of async history](low-disk-drops-history-of-async-writes.md).

**How it showed.** Behind a cut link, the controller and then a node restarted. That node refused puts as `disk_full` while 340 MiB of its disk held history that both sites had.

**Cause.** The floor is only in memory, and only the secondary site can report it. A node that did not know it kept all history.

**Fix.** Short of space, such a node keeps the history from the last snapshot of sync mode, which its stored catalog names. If sync ended over 36 hours ago, the catalog has none, and all history stays.

**Test.** `TestFullDiskKeepsOnlyAsyncHistoryAfterRestarts`.
