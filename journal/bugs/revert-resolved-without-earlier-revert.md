# A revert that was resolved without an earlier one replayed an absent write

- **Found by** `TestRandomRetriesAroundDroppedReverts`, in one of 200 new seeds.
- **How it showed.** Two dropped reverts had the same target. The first stayed open, the second was applied, and the retry of a write from before the target succeeded although its key was absent.
- **Cause.** A revert has only the keys that differ from its target. The first one had brought the write back, so the second lacked its key, but its rewind claimed the whole target. Only a common key made one resolution depend on another.
- **Fix.** A restore or a revert is `earlier_open` while an earlier one of its shards is open. After a discarded one its rewind is inexact, so such a retry fails with `partly_reverted`.
- **Test.** `TestRevertDependsOnEarlierRevert`.
