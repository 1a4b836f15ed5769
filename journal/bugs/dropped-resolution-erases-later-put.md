# A dropped resolution of a multi-tag transaction erases a later put

- **Found by** an independent model-run test, on real processes.
- **Symptom.** A promotion drops a multi-tag transaction and a later put of one of its keys. The transaction has a conflict, and is resolved in async. A second promotion drops that resolution,
  and a client changes the transaction's other key. After both exports are applied, `dr conflicts list` has the put first, and a resolution of all conflicts leaves the older value.
  No conflict stays open, and the status says that every dropped write is back. It does not occur with a single tag, or with a resolution in sync.
- **Cause**, suspected. The second export lists the transaction again, with the generation and the versions of its resolution. `addKeyEdges` orders only the writes of one generation,
  so the ranks decide, and they put the first promotion's conflicts first.
- **Open.** The proposed fix keeps the first position of a transaction that is listed again. The alternative is to refuse the resolution of the put while that transaction is open.
- **Test.** `TestKnownIssueDroppedResolutionErasesLaterPut`.
