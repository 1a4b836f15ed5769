# A dropped resolution of a multi-tag transaction erases a later put

- **Found by** an independent model-run test, on real processes. Seed 27 of `TestRandomResolutionsAroundRetries` found the second case.
- **Symptom.** A promotion drops a multi-tag transaction and a later put of one of its keys. The transaction has a conflict, and is resolved in async. A second promotion drops that resolution,
  and a client changes the transaction's other key. `dr conflicts list` then had the put first, and a resolution of all conflicts left the older value, with no open conflict.
  In the second case, the repeated resolution added to a key that a later transaction had deleted.
- **Cause.** The second export lists the transaction with the generation and the versions of its resolution, and its ID has no version of a part. Neither the order of the list nor a shard could relate it to
  the conflicts of the first export.

## Fix

The header of a part that is executed again has its position in the first export. The next export has that as `original_position` in each write, and so does the work list.

- The order of a resolution has the edges of both generations. That also covers a transaction of one tag before a later one of several, which had the same bug until the first export was applied again.
  The edges of a shard now end at a generation: a client's write before the dropped resolution would otherwise close a cycle.
- A shard records a replacement with that position, so it knows whether that precedes an addition or a retry. The position was zero before, which made the second case and a `possibly_applied`.
- The resolution of an addition looks for retried later puts in both generations.
- A resolution under the rules of the first export also records its replacements for the second. A retry of a client's addition from between the promotions was erased without a conflict.
- A part that cluster version 5 has put back has no position. `--apply` refuses it as `value_unknown` if the first export has a conflict of one of its keys, unless all only add.

Keeping the first listing of the transaction was the alternative. It fails if the promotion has dropped that listing too, and it leaves the second case, in which the later transactions are no longer open.

## What the stricter random test found

`TestRandomResolutionsAroundRetries` accepted open conflicts after a second promotion. It now accepts none, and conditions of clients make dropped resolutions conflicts again.

- An addition that an export puts back keeps its version, which can be below that of the preceding delete. The key then looked rewritten, and a retry stayed `possibly_applied`.
- A rerun of one export reopened a retried transaction that a resolution had found intact under the rules of the other.
- The second export has no line for a part whose additions a resolution has all omitted, so the first export lists that transaction again with them. The retried put was no longer listed
  if the second export had closed its transaction, and the additions landed on it. The earlier export now lists its puts and deletes after a conflict, whatever their decision.

**Cost.** Up to 9 bytes for each write of a part that is exported again, and one more record for each key that a resolution replaces, or three after a second promotion. No client's write does more work.

**Test.** `test/sim/transactions/reconcile_dropped_resolution_test.go`, from `TestDroppedResolutionPrecedesLaterPut` on.
