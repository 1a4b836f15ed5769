# One unrepairable block of keys stopped all cleaning

**Found by** a model-run review of the storage engine.

**Symptom.** While one block of keys was damaged and no intact replica was reachable, the node reclaimed no partly dead file of any shard.

**Cause.** The cleaner finds live values by scanning the keys, so it did not run at all while some were unreadable.

**Fix.** It skips the block's range in that run and in all older ones, whose records the block may hide. It leaves every file alone that a table with skipped records refers to.
Later writes go to other files, so what stays is bounded by the size of the store when the damage occurred.

**The same mistake elsewhere.** Merges already continue above a damaged run, and a damaged value delays only its own file.

**Tests.** engine: `TestCleaningContinuesBesideDamagedKeyBlock`. `TestCleaningKeepsValuesOfUnreadableKeys` makes the block readable again, and fails if those files are cleaned.

**Cost.** None without damage.
