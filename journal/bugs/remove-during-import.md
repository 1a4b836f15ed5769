# `node remove` accepted a node that was importing a shard

- **Found by** an independent model-run test of [the refusal to remove a late node](remove-accepts-late-node.md), on real processes.
- **Symptom.** While a late node imported a shard, `node drain` printed `finished` and `node remove` needed no confirmation, in 6 of 6 runs. The shard stayed unavailable until `dr import` read the removed disk.
- **Cause.** A node reports no replica of a shard that it is importing. The drain replaced it in that shard's layout at once, and the refusal ended with the grant instead of the import.
- **Fix.** The target of an unfinished import keeps its slot until the shard is imported, and cannot be removed while it runs. The refusal for the other late nodes lasts until every import has ended.
- **Elsewhere.** The target of `dr import` had the same bug. That command could also place a shard on a node that was removed after its survey, which the controller now refuses.
- **Tests.** sim: `TestLateNodeIsNotRemovedDuringItsImport`, `TestImportTargetIsNotRemoved` and `TestImportRefusesRemovedTarget`.
- **Cost.** After a failed import, the drain of its target waits until `dr import` is repeated. A stopped target can still be removed with `--confirm-data-loss`.
