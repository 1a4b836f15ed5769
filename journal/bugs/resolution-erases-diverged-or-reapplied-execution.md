# A resolution erases an execution that was no direct retry

**Found by** a model-run independent test of the [fix for retries](resolution-erases-retried-later-write.md).

**How it showed.** In each case, no conflict stayed open.

1. A second promotion dropped the retry of a payment, or the resolution of the earlier put. The balance ended as 100 instead of 107.
2. Only the secondary site stored the first attempt of a payment. The restarted primary site executed a put and then the retry. The resolution of the put erased the payment in 192 accounts.
3. With those roles swapped, `apply` added the earlier payment to the diverged put, and skipped that put as present. Version 5 did not have this case.

**Cause.** Only a client's command of a later generation counted as erasable, and only a resolution's own entry recorded the keys that it replaced. An addition could follow any diverged value.

**Fix.** `isRetry` is the one definition: any execution that the old site did not know and that the transaction's own export has not ordered. That is a diverged entry, a retained intent, or a retry, also one that a later export has put back.

- Executions and replacements are ordered by the versions of their entries in the current log, which a second promotion does not disturb.
- A resolution that an export puts back records its keys for the earlier export. That then lists an erased retry even if the earlier transaction has no conflict any more.
- A conflict stores the range of diverged entries, which a resolution does not carry. Without it, the resolution would execute the listed transaction a second time.
- A part that retained entries have written reports its dependency with `StatusRecoveredDependent`. The transaction is then listed whole, and repaired like a retried one.
- A diverged shard records the writes that return, and lists a later diverged put or delete of their keys, which stays `possibly_applied`. A conflict of the addition would have been better for a put,
  but before the first promotion no value has a `SumOrigin`: that attempt made every addition to a diverged sum a conflict, and failed `TestDivergedAdditionIsBookedOnce`.
- The receipt of a retry could reject a resolution as `parts_missing` before the home had answered. The command now attempts the repair after such a rejection.

**Cost.** One record for each write that returns to a shard with diverged entries, and up to two for each put of a dropped resolution. No client's write does more work.

**Later changes.** The export of a dropped multi-tag resolution now [has the position of its parts](dropped-resolution-erases-later-put.md), and the earlier write of case 3 [is a conflict](apply-adds-to-diverged-put.md).

**Test.** `TestErasedRetryIsRepairedAfterSecondPromotion`, `TestResolutionKeepsDivergedExecution` and `TestDivergedReplacementIsListedAfterEarlierWrite`. `TestRandomResolutionsAroundRetries` now also drops a random range of its steps in a second promotion.
