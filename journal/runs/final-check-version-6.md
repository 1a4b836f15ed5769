# The final check of cluster version 6

A model that wrote none of the fixes ran the [independent check](../../test/independent/README.md) on 60 nodes and 20,000 shards. The check is model-labelled.

## The question

A rehearsal at that size gave the servers 8 cores of a shared machine with a load average of 250. It failed in two ways:

- 28 calls exceeded the 10 s of P5, and the longest took 11.4 s.
- A `restore --prefix --overwrite` of 75 keys had staged 9,743 of the 20,000 shards when the driver ended it after 5 minutes.

Does the product cause these, or the lack of CPU? The shared machine cannot tell, because other work occupies it.
The smallest setup that can is one machine with 32 cores that runs nothing else.

## Result

**No run of 30 minutes has passed.** The one attempt ended after 21 minutes with three violations, all of availability, and the evidence points to the setup for each.
No run lost data or gave a wrong answer.

- **P5 held on the idle machine.** No call that it covers exceeded 9.1 s, even with the rehearsal's 8 cores.
- **The restore needs CPU.** It took 12.7 s with the default `--concurrency` on 22 cores. On 8 cores, its scenario had not ended after 85 s.

## Runs

One virtual machine with 32 AMD EPYC cores, 64 GiB of memory and one disk. Every run had 60 nodes and 20,000 shards. Runs B and C overlapped, on different cores.
B and 1 to 4 had `--rate 1000 --transfer-rate 200 --feed`.

| | Commit | Cores: servers, link | Load and faults | Result |
|---|---|---|---|---|
| A | fcd45fbc | 22 for both | The recorder without transfers or feed, for 17 s. One restore of 75 keys in a new cluster, with the default `--concurrency` | The restore took 12.7 s. No violation |
| B | 07482562 | 8, 1 | The rehearsal again: `conflicts`, `recover-sync`, `restore` | The tester's timeout of 215 s ended it in `restore`, which is its only violation. The longest call took 9.0 s |
| C | 07482562 | 2 for both | Meant as run A without enough CPU | `dev up` reached its timeout after 3 minutes, so nothing was recorded |
| 1 | 9f87e41e | 22, 1 | The command below | **Failed** after 1,245 s: two of `mode-changes`, one of `operations` |
| 2 | 9f87e41e | 22, 6 | `drop-link-briefly` and `flap-link`, four times each | No violation |
| 3 | 9f87e41e | 22, 1 | As run 2 | **Failed**: each of the four drops started async, and no flap did |
| 4 | aa10aea5 | 22, 6 | 14 scenarios with 2 promotions: 10 that run 1 had not reached, and the three in which it had failed (the drop twice). 271 s and 401,732 calls | No violation, and the replicas were equal. The longest call took 9.0 s |

## Run 1

```sh
taskset --cpu-list 0-4 bin/independent run /tmp/check --duration 30m15s --rate 1000 --transfer-rate 200 --feed --link-cpus 5 --cluster-cpus 6-27 \
  --scenarios drop-link-briefly,rolling-restart,conflicts,recover-sync,salvage,recover-async,cut-link,flap-link,gray-link,switchover,no-majority,promote-consistent,promote-all-writes,overlap-1,revert,restore \
  -- --nodes 60 --shards 20000 --recover-after 3s
```

| | |
|---|---|
| Calls without transfers | 1,822,617 |
| Faults | 41 of the 67 scenarios, with 17 separations of the sites, 13 promotions (4 `no-data-loss`), 2 forced recoveries, a salvage, a revert, a restore and a switchover |
| Acknowledgments: sync, async, sync-recover | 388,489; 189,738; 97,971 |
| Acknowledged writes that promotions dropped, as their reports said | 12,982, and 272 transfers |
| Longest call: Go, gRPC, HTTP, proxy | 9.0; 8.1; 8.1; 9.0 s. Calls to a paused node, which P5 does not cover, took up to 13.6 s |
| Transfers | 51,854 acknowledgments and 25,116 rejections in 2,665 ledgers |
| Feed, each consumer | 677,000 requests and 1,415 reapplied changes. `changes_lost` three times, which the forced recoveries and the salvage permit |
| The `revert` and `restore` scenarios, with `--concurrency 256` | 17 and 39 s, including their backups and checks |
| Mean use of the cores: servers, link, recorder | 56%, 69%, 45%. In the last rejoin, the servers used up to 96% and the link 99% |
| Peak memory and disk | 25 GiB, 9 GiB |

### The violations

- **`drop-link-briefly` and `flap-link` each started async once**, which they must not. The drop lasted 3 s, async started after 3.27 s, and the nodes heard their peers again after 3.35 to 3.7 s.
  The link emulator had one core for the connections of all nodes. Runs 2 and 3 show that this decides the drop: none of four started async with six cores, and all four did with one.
  The default `async_after` leaves only 250 ms beyond such a drop, so a real link that needs longer to carry the new connections would start async too.
  The switch in `flap-link` did not repeat in nine tries, four of them with one core, so the emulator is only its likely cause.
- **`maintenance start` exited with 3**, "no controller leader answered", which ended the run. The controllers had no leader for 8 s, from 2 s after a rejoin had reached sync, with no fault in force.
  All 60 nodes logged a stalled disk in those seconds, and all processes share one disk. Nothing measured the disk itself, so the cause of its stall is unknown.
  The cluster then switched to async, and was in sync 5 s later without an operator. The command is safe to repeat, but the driver does not repeat it. So the replicas were not compared at the end.

## Not covered

- The scenarios that neither run 1 nor run 4 reached: `amended-verdict`, `duplicate-process`, `incremental-rejoin`, `overlap-rejoin`, `promote-across-cut-link`, `promote-arbiter-async`, `promote-arbiter-sync`, `promote-async-state-id`, `promote-during-stall`, `promote-first-sync`, `promote-in-switchover`, `promote-sync-none`, `promote-sync-recover`, `promote-sync-state-id`, `remove-needed-nodes`, `unmounted-disks`. No run had an upgrade.
- No promotion of run 1 split a transaction.
- Faults during `apply`, a resolution, `dr recover`, a restore, a revert, a salvage or an upgrade.
- Conflicts with conditions, bounds, a `ttl` or a second promotion.
- Losses under the main load: its writes pause while `conflicts`, `recover-async` or `salvage` can drop one.
- A restore into another cluster, `dr import`, the recovery of the controllers, clock faults and TLS.
- Separate machines and disks, a real link, and the changes after the commits above.
