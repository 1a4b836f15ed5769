# A restarted node kept the history of sync writes, and refused puts (open)

**Found by** a model-run independent test, as a regression of the [retention of async history](low-disk-drops-history-of-async-writes.md).

**How it showed.** Behind a cut link, the controller and then a node restarted. That node refused puts as `disk_full` while 340 MiB of its disk held history that both sites had.

**Cause.** The floor is only in memory, and only the secondary site can report it. A node that did not know it kept all history.

**Attempt, undone** (254bb0e7). Such a node kept the history from the last snapshot of sync mode, which its stored catalog names. Puts then continued, but another model-run test found that `apply` put back none of 230 async writes.
An export needs the history from the last snapshot that the secondary site knows to be complete, and that can be earlier. The attempt's test made no export.

**Left to try.** Store the floor on each primary node.

**Test.** `TestKnownIssueFullDiskKeepsSyncHistoryAfterRestarts`.
