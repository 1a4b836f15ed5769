# `apply` overwrote an expired write after a promotion under cluster version 3

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** In a restored cluster that was promoted before `upgrade finalize`, clients rewrote 50 keys with a `ttl`. Once they had expired, `apply` stored all 50 old values without a conflict, also after the finalization.
- **Cause.** Such a promotion has no record, so a shard derives the generation of an expired value from its version. After a restore that selects a set of tombstones that does not exist, and the real set still counted as complete.
- **Fix.** The tombstones cannot be corrected: replicas of version 3 must agree, and past expirations have left no trace. So they count as incomplete.

| Cluster version at the `apply` | With raised versions and an unrecorded promotion |
|---|---|
| 4 | An absent key is `possibly_deleted` if its shard has had a `ttl`, and a client's command since the promotion |
| 3 | `apply` refuses to start without held writes. If they are resumed during the run, a client's write makes the rest of its shard `writes_not_held` |

- **Elsewhere.** A restore after the promotion had the same effect, so `apply` [reads the raise from the logs](apply-misses-raise-on-earlier-nodes.md). No other code of the export or of `apply` derives a generation from a version.
- **Test.** test/sim: `TestExpiredWriteIsConflictAfterVersion3Promotion`, `TestExpiredWriteDuringVersion3ApplyIsConflict` and `TestRestoredVersion3ClusterAppliesWithHeldWrites`.
- **Cost.** Without held writes, such a cluster must finalize before `apply`, and a shard with a `ttl` lists every dropped write of an absent key.
