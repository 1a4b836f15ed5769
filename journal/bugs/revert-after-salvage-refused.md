# A revert was refused as if an `apply` had been unfinished

- **Found by** seed 2100630 of `TestRandomRecoveries`, at commit d9278acf.
- **Symptom.** `revert --all-keys` failed with "would split transactions", although no transaction had been in part at that time.
- **Cause.** A shard without condition tombstones counted as promoted below cluster version 4, and got the conservative estimate of partial snapshots. A salvage, or too many tombstones, also discards them.
- **Fix.** The first reapplied command of cluster version 4 stores a record of its own, which decides that.
- **Elsewhere.** Backups use the same estimate.
- **Test.** kv: `TestVersion4ApplyMarksNoEarlierSnapshot`. That seed passes at that commit with the fix.
- **Cost.** One record in each shard that `apply` writes.
