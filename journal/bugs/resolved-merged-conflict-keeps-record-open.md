# The record stayed open after the resolution of a merged conflict

- **Found by** a model-run independent test. Version 5 has it too.
- **How it showed.** A merged transaction was a conflict. A later export with more disks had its single transactions. After the resolution, every `apply` of that export still listed them, and the record counted 554 as missing.
- **Cause.** The shard answered from the range that the merged conflict had passed, and did not read its item.
- **Fix.** A transaction without an item of its own has the resolution of the merged one that includes it. The next `apply` then closes the record.
- **Test.** `TestResolutionOfMergedConflictCoversItsTransactions`.
