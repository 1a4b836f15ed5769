# A `ttl` in the export made `apply` refuse the inserts of its shard

- **Found by** a model-run independent test of [an earlier fix](apply-overwrites-expired-write-after-version-3.md), which caused it.
- **Symptom.** In a restored cluster that was promoted under version 3 and then finalized, a dry run previewed 200 inserts as applicable. The real run listed all as `possibly_deleted`. Without a dry run, the same happened from the first `ttl` of each shard on.
- **Cause.** A started expiry clock stood for "a client's value may have expired". Any command with a `ttl` starts it, also a dry run or a conflict.
- **Fix.** A dry run sends no `ttl`. If an `apply` of cluster version 4 starts the clock, the shard records that entry. No value has expired before it, and each later one gets its tombstone in the correct set, so the deleted keys are complete.
- **Elsewhere.** The check for a required value that has expired also reads the clock, but only for an absent key that the transaction updates.
- **Test.** test/sim: `TestExportedTTLCausesNoConflictAfterVersion3Promotion` and `TestVersion3DryRunCausesNoLaterConflict`.
- **Cost.** At most one record of cluster version 4 in a shard. In a restored shard without a recorded promotion, each expiration reads it.
