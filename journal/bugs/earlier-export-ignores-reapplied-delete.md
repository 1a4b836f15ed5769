# The earlier export ignores a delete that the later export has put back

- **Found by** an independent model-run test of [the exports of two promotions](version-3-applies-two-exports-twice.md), on real processes.
- **Symptom.** Each export had a transaction that required and deleted the same version of a key. Under cluster version 4, the second export and then the first restored both, and exited with 0. The other order restored one.
- **Cause.** `recordOverlap` records only the writes that may be in both exports. The version of a later put is a conflict by itself, but a reapplied delete leaves no tombstone.
- **Fix.** Under cluster version 4, the later export records each key that a client's transaction deletes. For the earlier export, that key is then `key_changed`.
- **Elsewhere.** A value with a `ttl` gets the same record, because it can expire. A shard of cluster version 3 cannot store it, so a later export that is applied before `upgrade finalize` needs [another rule](earlier-export-ignores-version-3-delete.md).
- **Test.** sim: `TestEarlierExportConflictsWithReappliedDelete` and `TestEarlierExportConflictsWithExpiredReappliedValue`.
- **Cost.** One record for each such key in the export of a second or later promotion, and one more read for each absent key of the earlier export.
