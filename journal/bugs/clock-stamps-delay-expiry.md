# Clock stamps delay the removal of due keys

- **Found by** an independent model-labelled test, on real processes.
- **Symptom.** With 4,096 shards on two primary nodes, 10,000 keys with a `ttl` were written and deleted. Ten further keys, the cluster's only ones, were then removed up to 6.3 s late, instead of 1 s.
- **Cause.** From the code: `advanceExpiry` charges a step that only records the time to the same budget as a removal, so shards without a due key slow the pass down.
- **Fix.** Such steps wait in a queue with its own budget. Skipping them until a later pass was rejected: the pass has a fixed order, so the same shards would be skipped each time.
  That alone left 3.2 s: each shard also lists its index once to learn its earliest deadline. Only a step that finds a due key is charged now.
- **Test.** sim: `TestClockStampsDoNotDelayExpiry`.
