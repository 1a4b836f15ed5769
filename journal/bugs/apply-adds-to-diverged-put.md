# `apply` puts an earlier write back after a diverged put or delete

- **Found by** an independent model-run test. Version 5 had no such case for an addition.
- **Symptom.** Only the secondary site stored the first attempt of a put of 500. The restarted primary site executed an addition of 7, and then the retry of the put. After the promotion, `apply` left 507, and listed the put as
  a conflict that `--apply` refused as `possibly_applied`. An earlier put likewise revived a deleted key.
- **Cause.** An addition may follow a diverged value, and a put an absent key. The key does not show that the diverged entry was a later transaction of the export, and the shard learned that only when it reached that transaction.
- **Fix.** A run first sends the puts and deletes of each shard with diverged entries as `ReapplyMarkReplacements`. The shard marks the keys of those that a diverged entry has executed, and the earlier writes of these keys are
  `key_diverged`. Their resolution then omits an addition, or is followed by the repair of the later transaction.
  Repeating the later put instead would have shown the wrong value for a time, and erased what clients had added. A conflict for every write before a put or a delete would have listed each temporary key of the shard.
- **Cost.** If a shard has diverged entries, a run reads its files once more, and sends one more entry, without values, for each transaction of that shard with a put or a delete. Other runs do no more work.
- **Limit.** A run whose files lack the later transaction cannot know it. A later run lists that, and it stays `possibly_applied` (`TestDivergedReplacementIsListedAfterEarlierWrite`). The key keeps the wrong value (`TestKnownIssuePartialExportAddsToDivergedPut`).
- **Test.** `TestEarlierWriteConflictsWithDivergedReplacement`.

## Retries after a put with a `ttl`

A value with a `ttl` has no `SumOrigin`, so the first repaired addition made the key look rewritten, and the next stayed `possibly_applied`. A resolution now moves the version in the record of the replacement to its sum
(`TestResolutionRepeatsRetriesAfterExpiringPut`). The addition of a client between two resolutions still looks like a put (`TestKnownIssueErasedRetryStaysPossiblyApplied`). A fix needs a `SumOrigin` in values with a `ttl`, which changes the path of every such write.
