# A dropped resolution of a multi-tag transaction erases a later put

- **Found by** an independent model-run test, on real processes.
- **Symptom.** A promotion drops a multi-tag transaction and a later put of one of its keys. The transaction has a conflict, and is resolved in async. A second promotion drops that resolution,
  and a client changes the transaction's other key. After both exports are applied, `dr conflicts list` has the put first, and a resolution of all conflicts leaves the older value.
  No conflict stays open, and the status says that every dropped write is back. It does not occur with a single tag, or with a resolution in sync.
- **Cause**, suspected. The second export lists the transaction again, with the generation and the versions of its resolution. `addKeyEdges` orders only the writes of one generation,
  so the ranks decide, and they put the first promotion's conflicts first.
- **Open.** The proposed fix keeps the first position of a transaction that is listed again. The alternative is to refuse the resolution of the put while that transaction is open.
- **Test.** `TestKnownIssueDroppedResolutionErasesLaterPut`.

**A second case.** In seed 27 of `TestRandomResolutionsAroundRetries`, the second promotion drops the resolutions of three multi-tag transactions of one key. Only the first is resolved again, after the later two, so its
addition creates a key that they had deleted. A new order of the list would not fix that, because the later two are no longer open. `TestKnownIssueDroppedResolutionAddsAfterLaterDelete` runs that seed in place of the
random test. It needs a scripted version, since a change to a state machine changes the seed.
