# A removed node keeps rejections `outcome-unknown`

- **Found by** an independent model-labelled test.
- **Trigger.** Before the rejoin, one of the three storage nodes of a promoted site dies, and `node remove` removes it.
- **Symptom.** A minute later, 15 of 48 rejections of new request IDs were still `outcome-unknown`, in 3 of 3 runs. A program that repeats unknown outcomes would loop.
  None was after the node's restart, the addition of a node, or the rejoin.
- **Cause.** No node can replace the member, so it stays in the shard's configuration, and `mayHaveRevivableEntries` waits for it.
- **Status.** Open. An attempt exempted removed and replaced stores. But `dr import` of the removed disk then applied 10 of 32 writes that had been answered `not-applied`, in 3 of 3 runs, so it is undone.
- **Test.** `TestKnownIssueRemovedNodeKeepsRejectionsUnknown`.
