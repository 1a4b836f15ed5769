# An export to a pipe let `node purge` delete the only copies

**Found by** a model-run independent test of the fixes to reconcile.

**How it showed.** `dr reconcile | gzip` onto a full disk, or `| head -1`, stored nothing. The rejoin and the purge then needed no confirmation.

**Cause.** A write to a pipe succeeds whatever its receiver does, and the disks counted as exported.

**Fix.** The promotion's record tells piped exports from synced ones. Either permits the rejoin, which deletes nothing. Only a synced one permits the purge.

**Elsewhere.** Terminals and devices already counted for neither. A consistent promotion writes its own file.

**Test.** `TestPurgeKeepsUnexportedWrites`.

**Cost.** Two more lists in that record. Nodes and controllers of earlier releases drop them, and then count a pipe as stored.
