# Jobs: changes that span several entries

## Problem

`restore`, `revert` and `dr reconcile apply` wrote live keys entry by entry. Every reader, backup and recovery had to infer "unfinished" from side records, which a salvage
or an expiry could lose, and a revert that stopped between two shards left no such record at all.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Unit of a step | One opaque part, named by a data-free entry | Steps that carry their part: the lock would last as long as 200 MB take across the link |
| Epoch and version | Those of the commit, so both sites produce the same keys whichever finishes the job | Those of the last step: every reader of the history would need a table of epochs |
| Export of a dropped job | Each replica keeps an installed part until the archive passes its step | Reading the staging entries, which may have left the log long before the commit |
| A key that is absent again | The shard records deletes while a job is staged, so the begin precedes the compared snapshot | The leader's check of its own history, which cannot be part of a replicated validation |
| A snapshot between two shards | Each shard remembers 32 installed jobs, and each names its number of shards | A record of the begin in the other shards, which a promotion can drop |
| Values | Copied at the installation | Sharing the part's address: the cleaner's files can only find addresses that had a record when they were written |
| An interrupted revert of version 4 | No conversion. Its unfinished rewind keeps its meaning, and the repeated command covers it | A migration entry |

[design-atomic-rewinds.md](atomic-rewinds.md) makes the jobs of several shards atomic.

## Measurements

`restore --overwrite` of values of 730 bytes, on four nodes of a 32-core machine with other work (load 10 to 33). The figure is the longest gap between two successful gets.
The variants did not alternate, so the ratios are rough.

| Data | First version | Without the validation of an unchanged shard |
|---|---|---|
| One shard of 1 MB, with request IDs | 34, 58, 55 ms | |
| One shard of 200 MB | 2.3, 2.7 s | 1.6, 1.6, 1.8 s |
| The same, with 274,000 request IDs that the shard already has | 6.1 s; 10.0 and 14.7 s when repeated, as each restore adds a record for each ID | 6.8 s at load 33; not repeated |
| 64 shards, 200 MB in all | | 0.4 to 0.8 s |

Lookups of request IDs were 53% of the profile of the third row. The installation now makes one instead of two; with the validation, that took 4.9 s at load 26.
The whole restore of the last row takes 3.4 to 4.8 s, and 3.2 to 3.4 s in version 4, whose longest gap is 50 ms.

## The lock while request IDs are imported

`BenchmarkRequestImport` validates and installs 500,000 IDs that the shard has. The figures are CPU time, from three alternating runs on a busy machine.

| Lookups | Time |
|---|---|
| One for each ID | 5.1, 4.8, 4.8 s |
| A prefetch before those | 4.4 s, in one run against 5.5 s. It tested each filter twice |
| **All IDs of a part together, one slot at a time** | 3.3, 3.2, 3.1 s |

On real processes at a load average of 50 on 32 cores, a restore of 500,000 keys with their IDs stalled a put for 19 s before, and for 12 s with the prefetch.
The lock stays linear (`TestKnownIssueImportOfRequestIDsLocksShard`). Ending it before the IDs are installed needs an index of the staged IDs that each write consults, and steps between
other commands. Exports, salvage and the change feed all rely on a job being one entry, so that was not built.
From version 6 on, gets and scans outside the job's prefix continue (`TestRunningJobRefusesOnlyReadsOfItsPrefix`), because no step changes their keys. Only writes still wait.
