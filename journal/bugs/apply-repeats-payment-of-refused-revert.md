# `apply` booked a payment twice after a refused revert

- **Found by** a model-run independent test on real processes. Version 5 has it too.
- **How it showed.** A revert in async removed two additions that cancel, so it did not write their counter. One was retried, and a promotion dropped the revert and the retry. The revert had a conflict, and `apply` added the retry to the first execution without one.
- **Cause.** Only a common key made a transaction depend on a refused revert.
- **Fix.** `apply` marks every transaction after a refused rewind. If the shard has the writes of an earlier execution of that request, it is an `earlier_conflict`. `--apply` executes it once the revert has returned, and otherwise answers `possibly_applied`.
- **First attempt.** The shard's own record of conflicts needed no new flag, but a dry run stores none, so it predicted another result.
- **Second attempt.** Every resolution beside an earlier execution was `possibly_applied`, which two random tests showed to be needless. An independent test also found the conflict listed as `restore_dropped`. The shard now records the mark with the conflict.
- **Test.** `TestSecondExecutionWaitsForRevertThatLeavesItsKeyUnchanged`.
