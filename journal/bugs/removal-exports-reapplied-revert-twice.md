# A removal exported two ends of a reapplied revert

**Found by** a model-run independent test.

**How it showed.** `apply` put two reverts back outside sync, and a second consistent promotion removed them from some shards. They then returned in only some shards, and `resolve --apply` refused the conflicts.

**Cause.** A reapplied revert stores its original end, and a `Rewind` in the new site's epochs that decides retries. The removal made an end from each. The second has another identity, which the exports from the logs lack.

**Fix.** A removal exports only the original end.

**Test.** `TestRemovalExportsOnlyOriginalEndOfReappliedRevert`.

**Cost.** None. A removal that is already exported keeps both ends.
