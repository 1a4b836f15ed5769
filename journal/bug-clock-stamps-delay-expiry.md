# Clock stamps delay the removal of due keys

- **Found by** an independent model-labelled test, on real processes.
- **Symptom.** With 4,096 shards on two primary nodes, 10,000 keys with a `ttl` were written and deleted. Ten further keys, the cluster's only ones, were then removed up to 6.3 s late, instead of 1 s.
- **Cause.** From the code: `advanceExpiry` charges a step that only records the time to the same budget as a removal, so shards without a due key slow the pass down.
- **Open.** No fix was tried. Such steps could have their own budget, and wait for a later pass once it is used.
- **Test.** sim: `TestKnownIssueClockStampsDelayExpiry`.
