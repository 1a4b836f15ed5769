# Testing the recovery commands together

Each recovery command had passing tests of its own, and they gave wrong results where two met. The check had to compose them, run their production code, replay from a seed,
and cost at most 2 s of one core. It was written from the invariants and the manual while the commands were being rewritten, and is model-labelled.

## How the commands run

| Option | Judgment |
|---|---|
| Real processes | A request ID takes up to 16.5 minutes to expire, and no run repeats |
| Call the libraries from `test/sim` | `ops/backup` has goroutines, timers and gRPC, and would need a sequential twin. Exit codes and export files stay untested, and the test breaks with each change of a signature |
| The command line in a `testing/synctest` bubble, on the simulated cluster | Chosen. The product's only seam is `cli.Environment`. A seed takes 1.6 s of one core on a busy machine, with the `invariants` tag |

The simulation proceeds only while every goroutine of the command is blocked. It sorts the calls that they have posted, and runs one at a time.

- The first version hung in 2 of 40 seeds. A goroutine that waits for a mutex does not count as blocked, and two places hold one across a call. New calls now run first, and
  `GetShardMap` is answered without a wait.
- 2 of 50 seeds did not replay, both in a rejoin after a restore. A restore draws random request IDs, so the bridge renames them. Its numbering first restarted with each
  cluster, and collided with the IDs in a backup, which looked like a product fault.
- A channel belongs to its bubble, and pooled compressors would carry theirs to another seed. Each seed therefore has a process.
- Hours pass while all processes are paused. A shard counts at most 30 s between two writes, so a pause has 36 parts with a rejected write between them.

## The model

An account has one request in progress, so its history is a sequence, and the model predicts each result without a search. The only unknown is the request in
progress at a disaster. Each transaction increments a counter of its own, which identifies the retained prefix, and shows a half or a repeated application.

The model was wrong in four cases: a merged export omits a key that was absent before and after; a reconcile may put back a key that a salvage lost and no client had written;
after a restore, a retry may get either of two rejections; and the replay of a retained success does not conflict with a dropped second execution.
That last one was the only failure in seeds 20,001 to 21,500 on commit 493bd3b.

## The known faults

All of 100 seeds fail on commit 387dc92, which precedes the fixes. Further runs without the steps that fail first show the other faults.

| Fault | Found |
|---|---|
| `--consistent` exits 0 without a consistent state, or refuses after a plain link cut | Yes |
| A retry is acknowledged after a restore or a revert has removed its write | Yes |
| A salvage discards a key that another replica can read | Yes |
| `restore --overwrite` leaves half a transaction | Yes |
| A refused incremental backup breaks `restore DIRECTORY/*` | Yes |
| Reconcile applies a put without its delete, applies a rejected retry, or omits an acknowledged write | Yes |
| One conflict discards a shard's removed writes | Yes |
| An incremental backup after a reconcile cannot be restored | Not in 650 seeds. It needs five steps in one order |
| `--consistent` removes what a both-sites snapshot read returned | Not in those seeds |

## New faults

| Fault | Cause |
|---|---|
| No promotion of a restored cluster could be reconciled | Three places derived "since the promotion" from the generation, and a restore skips four generations of versions |
| `--consistent` refused in 30 of 150 seeds | A checkpoint counted the entries that it rewrote as late arrivals |
| `key_diverged` stopped all dropped writes of a shard | A merged export could not compare the retained tail with any entry |
| `restore_dropped` did the same | A merged export included the request IDs of a retained restore |
| Acknowledged writes on two readable disks were `unproven` | The entry before a third voter's archive was not used to prove the old leader's tail |
| `request_repeated` without a retry since the promotion | The old site had executed the request twice, over 10 minutes apart |
| A restore or a revert failed after a salvage | The salvage's record counted as the start of the restore |
| Reconcile overwrote a key that a client had written and a salvage had lost | The key had no tombstone |
| A reverted write got `partly_reverted` after a salvage | The salvage made the revert itself uncertain |
| A restarted node exported unrelated transactions as one | It applied its log before it knew the cluster version |
| A shard had no leader for over a minute | A pause during a sync entered the latency estimate that delays campaigns |

A restore first reduced the keys that a salvage had lost to their common prefix, so the retries of other writes to that prefix failed too. Repeating the exact list
in every request record has no size bound, and importing the loss with its epochs would need an epoch boundary between the earlier and the later request IDs.
The restore now imports each list once for a shard, and a record names it by an 8-byte hash. A shard that lacks the list falls back to the prefix.

### Tags that `--overwrite` leaves in place

Seeds 6049944, 6060337 and 6062035 of a sweep on commit 33ddf2a got `partly_reverted` for the retry of a write that was wholly present. Each has four steps: the
first write of a tag follows a backup; `restore --overwrite` leaves that tag in place; a second backup is taken; that backup is restored. The second restore reduced the
first one's list of exempt tags to "unknown" for its whole prefix. The manual called that a limit. The model was right, and is unchanged.

These lists now use the same hashes as a salvage's. A key outside one is removed, not unknown, so a rule has two sets of hashes. Evaluating each list alone would be wrong
in one case: an unfinished restore may have brought back a write that an earlier one removed, so every older removal then counts as unknown. `TestRestorePreservesPresence`
compares the presence before and after each of three restores, and passed 200,000 cases. A restore imports only the lists that a record names.

Reading the import found a worse fault, which no seed had reached. A backup's record with an unknown presence counted as a duplicate of the shard's own record, which the
running restore also made unknown. The end of the restore then marked that record as removed, and the retry executed again although its write could be present. A record that an
unfinished rewind covers is no longer a duplicate (`TestRestoreInPlaceKeepsUnknownPresence`).

### Sweep on commit 8396d97

| Seed | Cause | State |
|---|---|---|
| 7057777 | The duplicate record above: a retry incremented its counter twice | Fixed by 554bbbb, which changes the schedule. With only its duplicate rule, enabled for only the last restore, the schedule stays and the retry does not execute |
| 7067146, 7067978 | A request ID expired in the old site, the promoted site rejected a retry 21 minutes after the write, and the merged export has the write without its request ID. `apply` restores it without `request_repeated` | Fixed; see below. The fix changes schedules, and only 7067146 still reaches the conflict |
| 7060492 | The same steps, with a retry after 3 hours. Its export lines were not inspected | The same |

A rejection now also leaves a tombstone for each key that it would have written, and a merged transaction with such a key is `possibly_rejected`. A successful write of that key
has the same effect. Keeping expired request IDs in the old site would need unbounded space, and a conflict after any rejection in the shard would withhold unrelated writes.

### Two seeds of 2e0eee7

| Seed | Fault of | Cause | Change |
|---|---|---|---|
| 11000864 (`TestRandomPromotionWithGuard`) | Product (I8) | The promoted log ended in term 3, and the old site then committed another entry of term 2. `removed_versions` is one range, so it included that dropped write | The report lists `removed_version_gaps`. The checks require such a write in the export of the old disks |
| None; found by reading the users of that range | Product (I14) | The last removed unit has the last version of the promoted log. `apply` took a dropped write below it as already applied, and exited 0 | Its `transaction` now follows the removed versions, and its `version` stays (`TestDroppedWriteOfLowerTermFollowsRemovedWrites`). Ending the range at the last command would not do, because that can be in the later term too |
| 11008462 | Harness | The link was cut 0.3 ms after `dr resume-writes`. The next promotion kept the hold and reported it, but the model expected writes. No survivor can tell that from a hold that still protects an `apply` | The model reads the hold from the survivors, and compares it with the report |
| None; found by reading that code | Product | A promotion took the settings of the first node with the newest topology, although another survivor had newer ones | Nodes store the version of their settings, and the newest wins (`TestPromotionUsesNewestSurvivingSettings`) |

### Copies of a request ID after a salvage

Seed 12010042 of e5167e7 acknowledged the retry of a write whose key a salvage had lost. A restore from 4 to 3 shards copied the request ID to every shard, and the salvage stored
its loss in only one. A restore to 4 shards then put all copies into the key's shard, where one unrestricted copy suffices for a replay. The model was right, and is unchanged.

| Option | Judgment |
|---|---|
| Apply every loss to every record of the backup | A lost range would fail the retries of all shards |
| Apply a loss to the other copies of the records that it covers | Commit 3dd5879, replaced. It still acknowledged the retry if the salvaged shard's copy had expired or was lost too, and a lost range failed the retry of a key in another shard |
| Each copy records its source shard and shard count | Chosen. `TestRestoreIgnoresRequestCopiesOfOtherShards` has both cases, and both fail on 3dd5879 |

A retry has its keys, so it ignores each copy with an origin that excludes them, and gets the answer that the backup's cluster would have given. If the key's shard had lost the
request ID, the retry executes again, as it does there. An origin takes 4 to 8 bytes, and a restore to a multiple of the shard count adds none.

Copies with different origins are no longer duplicates. A restore omits a copy from the shards that its origins exclude, so one execution has at most as many copies as the
least common multiple of all shard counts, divided by the first count. Seed 12015840 of e5167e7 failed in the same way as 12010042.

### Seed 12002389 of e5167e7

| Fault of | Cause | Change |
|---|---|---|
| Product | A restore ended in the last retained epoch of a second promotion. Its imported request IDs have old versions, so the merged export took them for those of a dropped `apply`. The shard had other records of two of them, and refused all 63 writes as `request_repeated` | A record with an old version is exported only from the first slot of its ID, and only up to the epoch of the shard's last `apply` (`TestRetainedImportDoesNotConflictWithMergedExport`) |

A flag in each imported record would be exact, but changes the stored format. Without it, a first-slot import that precedes a dropped `apply` is still exported, and conflicts if a client
executes it again. A salvage that loses the position of a dropped `apply` also keeps the request IDs of that `apply` out of a merged export.

## Real processes

Commit 6af8461, 8 storage nodes and 20,000 shards on one shared AMD EPYC machine, 48 senders, `async_after` of 1.5 s, and a 10 s cut followed by a 130 Mbit/s link setting.
Every promotion was consistent, and every payment was present after the reconcile. So was one earlier trial with 128 senders, in sync-recover.

| Seed | Seconds after the cut | Mode | Keys removed | Payments missing before the reconcile | Both-sites records, all present |
|---|---|---|---|---|---|
| 1 | 15.6 | sync-recover | 1,035 | 228 of 12,566 | 4,521 |
| 2 | 17.7 | sync | 0 | 0 of 20,741 | 14,915 |
| 3 | 7.3 | async | 0 | 5,797 of 7,962 | 1,936 |
| 4 | 3.0 | async | 0 | 1,919 of 4,019 | 1,869 |
| 5 | 11.2 | sync-recover | 10,986 | 9,638 of 12,603 | 1,760 |
| 6 | 5.3 | async | 0 | 4,526 of 6,527 | 1,776 |
| 7 | 7.0 | async | 0 | 4,603 of 6,592 | 1,813 |
| 8 | 13.8 | sync-recover | 9,944 | 4,717 of 13,001 | 1,767 |
| 9 | 12.1 | sync-recover | 9,940 | 6,264 of 11,526 | 1,650 |
| 10 | 13.1 | sync-recover | 10,712 | 4,213 of 11,340 | 1,664 |
| 11 | 9.4 | async | 0 | 7,690 of 9,618 | 1,737 |
| 12 | 11.8 | sync-recover | 12,517 | 8,878 of 13,020 | 1,687 |
| 13 | 7.5 | async | 0 | 8,035 of 10,281 | 1,944 |
| 14 | 23.8 | sync | 0 | 0 of 25,425 | 24,444 |
| 15 | 12.2 | sync-recover | 9,788 | 9,003 of 15,354 | 2,142 |
| 16 | 11.4 | sync-recover | 10,675 | 10,000 of 14,981 | 1,937 |
| 17 | 15.9 | sync-recover | 8,452 | 3,181 of 20,636 | 3,322 |
| 18 | 7.2 | async | 0 | 6,166 of 7,960 | 1,681 |
| 19 | 3.7 | async | 0 | 2,641 of 4,633 | 1,841 |
| 20 | 2.0 | async | 0 | 852 of 3,289 | 2,117 |

Seeds 21 to 40 pass on commit e1118c0, which has the new storage engine. More of them fell after the catch-up.

| Mode | Seed (seconds after the cut) |
|---|---|
| sync, before the switch | 35 (1.4) |
| async | 21 (10.1), 23 (8.0), 24 (5.6), 27 (2.4), 29 (1.5), 34 (5.9), 37 (9.6), 39 (10.6) |
| sync-recover | 40 (12.7) |
| sync again | 22 (22.7), 25 (17.5), 26 (23.1), 28 (25.2), 30 (24.7), 31 (25.4), 32 (19.7), 33 (23.9), 36 (19.2), 38 (16.8) |

The test now waits for async, and repeats the outage if its catch-up ends before the drawn time. Seeds 1 to 20 pass on commit 5f3bff4, with seven repetitions: 11 in async, which
removed no key, and 9 in sync-recover, which removed 1,340 to 11,828. The same seeds had passed before the wait was added, two of them before the switch.
