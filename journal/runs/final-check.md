# The final check of cluster version 5

A model that wrote none of the product listed the promises of the requirements and the manual, extended the [independent check](../../test/independent/README.md), and ran it.
The list is model-labelled. [test/PROMISES.md](../../test/PROMISES.md) names the other tests of each promise.

## The final run

Commit 983d66e7, run once: **no violation**. The machine has 32 Intel Xeon cores and one disk. Simulations and builds ran beside it, with a load average of 60 to 155. It used 7.2 GB of disk.

```sh
taskset --cpu-list 0-4 bin/independent run /tmp/check --duration 30m15s --rate 1000 --transfer-rate 200 --feed --link-cpus 5 --cluster-cpus 6-19 \
  --scenarios cut-link,kill-primary-node,switchover,promote-sync-stop-time,flap-link,no-majority,promote-consistent,kill-secondary-node,gray-link,promote-all-writes,overlap-1,promote-async-state-id \
  -- --nodes 60 --shards 20000 --recover-after 3s
```

| | |
|---|---|
| Duration; calls without transfers | 1,831 s; 2,777,953 |
| Faults | 50 of the 59 scenarios, with 25 separations of the sites, 2 switchovers and 21 promotions (10 `no-data-loss`) |
| Acknowledgments: sync, async, sync-recover | 495,744; 344,087; 173,422 |
| Acknowledged writes that promotions dropped, as their reports said | 15,262, and 418 transfers |
| Longest call: Go, gRPC, HTTP, proxy | 9.0; 8.1; 8.2; 9.0 s |
| Transfers | 77,471 acknowledgments and 38,911 rejections in 3,989 ledgers; 3,793 ledger states in snapshots and exports |
| Feed, each consumer | 1,033,425 requests and 1,565 reapplied changes. 238 writes arrived merged |
| Feed: default, single-site | 151 and 195 kills; 2,250 and 2,627 comparisons of a prefix with its snapshot; 0 and 19 rollbacks |
| Recovery tokens; expiry | 5,587 writes; 13,604 assertions, and a removal at most 36 s late |

What it did not exercise:

- No promotion split a transaction, so no retry got `partly_applied` and no change was `partial`. Only rehearsals 1 and 4 had those, on 128 shards: 27 split transactions, and 17 such answers.
- The time ended before `duplicate-process`, `hang-node`, `incremental-rejoin`, `overlap-rejoin`, `overlap-switchover`, `promote-async-none`, `promote-manual-forced`, `promote-sync-none`, `remove-needed-nodes`.
  So `rejoin` had no case; rehearsal 6 had one at this size.

## Promises

| Source | Promise | In this check |
|---|---|---|
| Requirements | An acknowledgment has its state ID; status never goes back | `P1` |
| | A sync write is in both sites, and survives the loss of either | `P2` |
| | Each key is linearizable in every mode | `P3` |
| | No commit without a majority | `P4` |
| | A request ends within 10 s, with an explicit outcome | `P5`, with 0.5 s of tolerance |
| | Only an operator promotes, after a fence | `P6` |
| | The report says no loss, or names the state IDs | `P7`, `amendments`, `blocked-writes` |
| | Sync is reported only after every shard has caught up | `P8` |
| | A switch reaches 20,000 shards, and none commits in async unnoticed | Through `P2`, `P5` and `P7` |
| | No thrashing on a flapping or gray link | No. Both faults run, but only the chaos scenarios count mode changes |
| | Catch-up neither saturates the link nor doubles latency; 4 TB; 60,000 writes/s; recovery in minutes | No. Each scenario must only return to sync within 4 minutes |
| API | `not-applied` is final; a request ID applies once; versions are never reused | `not-applied`, `deduplication`, `versions` |
| | Conditions, counters, one-tag transactions, scans, size limits, intact values | `conditions`, `counters`, `atomicity`, `scans`, `limits`, `values` |
| | A request that requires both sites returns only what survives | `both-sites-reads`, `P2` |
| | The recovery token is the same in all shards, and rises at a promotion | `recovery-token` (new) |
| Expiry | No key is removed early, and each is removed | `expiry` (new), without clock faults |
| Snapshots | One state of all shards, closed under real-time order; the secondary site serves its own | `I12`, `secondary-snapshot` |
| Transactions | Strictly serializable; whole in snapshots, exports and default promotions; no lock remains | `strict-serializability`, `whole-transfers`, `operations` |
| | The retry of a split transaction is `partly_applied`, and writes nothing | `partly-applied` (new: each split one is retried) |
| | `dr audit` lists the split ones; `partly_reverted` | No |
| Feed | Each transaction once, with one ID, and no rejected one | `feed-once` (new) |
| | Whole, or marked `partial` | `feed-whole` (new) |
| | A copy equals its cursor's snapshot; each key in order | `feed-copy` (new) |
| | No promotion takes a default change back; a rollback undoes the others | `feed-final` (new) |
| | A cursor survives failures, moves, switchovers and promotions | `feed-cursors` (new) |
| | `reset`, expiry as a change, retention, prefixes, gRPC, Python and Java | No |
| Recovery | A consistent promotion is a snapshot; the export has each dropped write; `apply` puts it back once | `consistent-promotion`, `export`, with held writes only |
| | No accident costs the last copy; a third voter lets one site survive a failure; a rejoin sends only changes | `I11`, `third-voter`, `rejoin` |
| | Conflicts, `dr recover`, `dr import`, salvage, lost controllers, the audit log | No |
| Operations | The status claims no more safety than exists | `I13`, for the status only |
| | The cluster returns to sync by the runbooks, no process exits, and replicas are equal | `operations` |
| | A switchover and a rolling restart fail no write | No. Switchovers run, and the other promises hold across them |
| | Backup, restore, revert, upgrades, TLS and roles | No |

## Rehearsals

All had `--feed` and transfers, on a 32-core machine with a load average of 80 to 390. Runs 2 and 4 together have every scenario.

| | Commit | Nodes, shards | Seconds | Calls | Scenarios | Violations |
|---|---|---|---|---|---|---|
| 1 | cdd6f225 | 8, 128 | 131 | 68,855 | 5 | 92 of `feed-once`: merged writes |
| 2 | cdd6f225 | 8, 128 | 739 | 387,761 | 35 | 86 of the same kind |
| 3 | cdd6f225 | 60, 20,000 | 283 | 283,936 | 5 | 18 of `I13`: third voters counted late |
| 4 | 21d7ef8d | 8, 128 | 570 | 299,749 | 24 | 1 of `I11`: a port conflict |
| 5 | 05576bb6 | 60, 20,000 | 432 | 425,205 | 8 | 29 of `I13`, as in run 3 |
| 6 | 70c37576 | 60, 20,000 | 433 | 632,712 | 10 | None |

The package's two `-real-time` tests also passed once with the new checks.

- **Merged writes.** The export of a consistent promotion joins the removed transactions that wrote a common key within one second. After `apply`, the feed has them as one change without a request ID,
  and with only the last value of each key: 48 writes in run 1. The page on reconciling had that limit, and the feed's page did not. It has it now. The checker was changed to accept such a change,
  only for writes without additions that the report lists as removed, and only if one change covers all their keys. The records of runs 1 and 2 then passed.
- **Third voters counted late.** From 6 s into a link cut, the unprotected shards and those with a third voter added up to about 1,000 less than the 20,000. A leader cleared the first flag when it proposed the third voter,
  and set the second at its next plan, which a node that is short of CPU delays by 200 ms. Commit 8a0648eb fixes that, and run 6 has the fix.
- **The port conflict.** The duplicate process could not bind a port that the driver had just found free, and so never met its refusal. Another program had exhausted the ephemeral ports in that minute.
