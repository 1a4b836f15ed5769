# Retries after a dropped revert has returned

## Problem

A [rewind](rewinds.md) selects requests by their epochs, and `apply` gives every request a new one. The shard therefore converted the epochs of a revert to versions, and fell back to a rewind that
refused all earlier retries. Each point fix to the bounds of that fallback broke another case, because the version of a reapplied record is old for a single write, new for a receipt or a resolution, and of a third generation after a second promotion.
`TestRandomRetriesAroundDroppedReverts` was written first, and judges each retry by its keys.

The missing invariant: **a rewind and a record are compared in the timeline of the generation that executed the revert, and only if the record took effect before the revert returned.**

## Options

| Option | Judgment |
|---|---|
| Tighten the version bounds of the inexact rewind | Repairs the false successes after a second promotion, and none of the needless refusals. Kept for the data of version 5 |
| Give each covered record a scope when the revert returns | Scans all request IDs of the shard under its lock |
| Give it the scope when the record itself returns | The revert may then be a conflict, and never return |
| Keep the original epoch only in the shard | Needs no change of the exports, but a second promotion loses it |
| **Each request keeps its epoch in every generation that dropped it** | Chosen |

## Choice

- `apply` adds the export's epoch to the `PastEpochs` of each request. They are a part of its record, so the log, the history, a removal, the work list, a backup and the next export all carry them. A receipt gets those of its home.
- A revert that returns stores its original range and its generation. It is itself a record with past epochs, so a later revert undoes it as in the old site.
- A record also has the version of the entry that put it back. A conflict that is resolved after the revert is therefore present, although its epoch is in the range.
- An export without entries and history lists the epoch of each request. An unknown epoch gives `partly_reverted`.
- A resolution also replaces keys that were written after the promotion. Its value may include such a write, if that was the retry of a dropped one, so the answer is unknown. An inexact rewind lists those keys, up to 10,000 of them or 32 parts of a job.
  That also covers a resolved restore. Neither rewind counts as the end of a revert, which has its own record.
- The history records each reapplied job, restore and revert like any other reapplied transaction. A removal no longer infers their request IDs from versions, and merges no two reverts.

## What the random test found besides

| Symptom | Cause |
|---|---|
| The second execution of a reverted transfer was skipped, or refused as `possibly_applied` or `retried` | Its reapplied first execution had a new version, and counted as a client's retry. The past epochs now order the two |
| A resolution put a transfer after the revert that had removed it | Both exports listed the conflicts, and only the multi-tag ones kept the epoch of the later export |
| A retry succeeded falsely after a second promotion that had kept the whole `apply` | A merged export repeated a retained request because of its old version, which put it after the revert |

By reading: a second execution replaced the receipt of the first, and the reader of an export kept only the last of two adjacent executions of one request ID.

## Cost

A reapplied request ID or receipt takes about 10 to 20 bytes more. A reapplied part reads one receipt more. The history has the keys of a reapplied job twice. A client's write is unchanged.

## Left

A shard cannot tell which receipts an `apply` of version 5 has stored. So a revert that a promotion of that version has dropped keeps the earlier conversion (`TestKnownIssueRevertWithoutPastEpochsRefusesEarlierRetries`).

Of the last 200 new seeds of the random test, two failed:

- A removal gives a reapplied transaction an ID of its own generation, and the log keeps the original one. A resolution ordered by that generation first, and executed a transfer after the revert that had removed it. It now compares with the revert of the same shard (`TestRemovedAndDroppedConflictsKeepTheirOrder`).
  Open: in that seed, the resolution still refuses one repeated transfer as `possibly_applied` (`TestKnownIssueTransferAfterTwiceDroppedRevertsStaysPossiblyApplied`).
- After a dropped resolution of three reverts had returned, the retry of an intact transfer got `partly_reverted`. A later seed with that symptom had [a job of six parts](../bugs/resolved-revert-in-six-parts-refuses-other-retries.md).
