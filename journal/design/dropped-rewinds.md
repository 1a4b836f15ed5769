# Putting a dropped restore or revert back

## Problem

The original command is atomic ([atomic-rewinds.md](atomic-rewinds.md)). Its export is one transaction in each shard, which `apply` and `resolve` decided alone.

## Options

| Option | Judgment |
|---|---|
| Return a revert only while writes are held | Needs no protocol, but reads and snapshots during the run stay partial, and so does an interrupted run |
| Execute it as a new `JobRewind` | The keys would get new versions, and every later exported write of them would be a conflict |
| One node of the schedule of multi-tag transactions | A transaction outside the prefix can precede the commit in one shard and follow it in another. The schedule would break that cycle anywhere, also against a shard's own order |
| **Each shard's transaction is a prepared `JobReapplication`, with one decision** | Chosen. It reuses the decision, the inquiries of the leaders and the pause of snapshots |

## Choice

- The end marker names the command: a revert by its two epochs and prefix, a restore by its job ID. It now also has the number of shards. For an earlier export that is inferred: one for a prefix with a tag, and otherwise all.
- The command returns only if each of those shards has a transaction in the run, or has it installed. The run reads the job tables for that.
- The commands divide a run into segments, with one pass over the files for each segment and one for each command. Memory stays that of one window.
- A multi-tag transaction follows a command if any shard prepared it after that. So does [all that depends on it](rewind-boundaries.md).
- The validation is tentative. After a conflict all jobs are aborted, and each shard lists its transaction in the next segment. A run that stops in between leaves a listed conflict, which makes the next run refuse the rest.
- The lock is the whole shard, not the prefix: any client's command is a conflict of a revert, so none may follow the validation.
- A job could not give its writes new versions, which a revert needs after a reapplied multi-tag transaction. A tentative job now carries that in its verdict.
- The shard records the number of shards, so backups notice if a second promotion drops the result in only some.
- `resolve` extends to all conflicts of the command, so that a loop over IDs keeps working. It refuses to extend to a merged transaction, which may hold writes of clients.

## Cost

All shards of the command refuse requests from their prepare until their installation. The leaders learn of the decision within a tick. A dead run blocks them for up to 6 s.

## Left

- If a merged transaction has two commands, the other shards [merge theirs too](../bugs/apply-shows-part-of-merged-reverts.md). Where a multi-tag transaction prevents that, reads see the second in part until it returns. Backups refuse those snapshots.
- A restore still returns only by a resolution, without the request IDs of its backup. The export would need their scopes and origins, and the key lists of the restore.
- A revert of cluster version 4 was never atomic, and returns shard by shard.
