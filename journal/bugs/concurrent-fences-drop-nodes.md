# Concurrent fences counted healthy nodes as missing

- **Found by** an independent model-run test of the [fix for a hung node](fence-counts-hung-node.md), on real processes.
- **Symptom.** In 14 of 100 pairs of simultaneous `dr fence` commands, one listed a healthy node as missing, or advised `--confirm-data-loss` for its shards.
- **Cause.** Both reserve the same revision. The one that got the majority took the refusals of the minority for failures of those nodes.
- **Fix.** Such a node stays in the fence. Only the majority must have reserved the revision for this run, as before that fix.
- **Elsewhere.** The two earlier steps of a fence refuse no concurrent run.
- **Test.** sim: `TestFenceIncludesNodeReservedByConcurrentFence`.
- **Cost.** None.
