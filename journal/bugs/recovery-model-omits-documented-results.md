# The recovery model rejected two documented results

- **Found by** `TestRandomRecoveries` on commit 05ac875e.
- **Seed 41001450.** A salvage lost a key of a shard, which drops its tombstones. After a second promotion, `apply` of the first export listed `possibly_rejected`, as the manual says.
  `predictConflicts` permitted that for a salvaged shard, but `interruptApply` did not. It does now, only for such a shard.
- **Seed 41000718.** The shard of an expiring key changed its leader twice, and the key was gone 14.7 s after its write. The model waited 14 s for a `ttl` of up to 12 s, but the manual allows about 1 s for each change.
  `checkExpiryProgress` keeps its 14 s, and adds 1 s for each leader change of that key's shard after the first.
- **Test.** With these changes, 41000718 passes on 05ac875e, and 41001450 on the current code.
