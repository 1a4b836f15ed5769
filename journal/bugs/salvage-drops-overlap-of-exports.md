# A salvage can drop the overlap records of two exports

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** After two promotions, the earlier export is applied, a salvage drops a range of request IDs, and the later export is applied.
- **Symptom.** A transaction of the later export applies although the earlier export has deleted the key that it required. With one damaged block, 74 of 1,000 keys with an acknowledged delete existed again, in 2 of 2 runs. Without the damage, all 1,000 transactions were `key_changed`.
- **Cause.** From reading: `isProgressLost` heeds `lostConflictsSuffix` only if the shard had a conflict before. The lost range also has the records of `overlapSuffix` and `earlierAbsenceSuffix`, which exist without one.
- **Fix.** After a second promotion, the mark alone makes each unprocessed transaction of its generation `progress_lost`.
- **Elsewhere.** That also covers the records of `recordLaterAccess`, if the later export is applied first.
- **Test.** `TestReapplicationConflictsAfterSalvageOfOverlap`. Its control now loses a record of another generation instead of another key, because the mark covers a generation.
  The script passes on real processes (one run).
- **Cost.** The application must resolve all of those transactions, also the ones whose records are intact.
