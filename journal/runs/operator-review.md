# Following the manual as an operator

A model that had not built the system followed the manual on commit 9c49ef6, so this review is model-labelled. Each row is one run of real processes on a shared,
overloaded machine. The stalls are therefore not performance figures.

| Procedure | Result |
|---|---|
| Primary killed in mid catch-up; 8 nodes, 256 shards, 1,500 writes/s and the ledger without `WithBothSites`; `dr promote --consistent --hold-writes` | The ledger balances with 7,080 credits |
| `dr reconcile`, `dr reconcile apply` | 53,223 transactions and no conflict. The ledger balances with 14,401 credits, and none of 45,469 load keys lacks a write |
| Rolling restart, a wiped node, a new node, full and incremental backup, rejoin, failback | 73,019 writes and no error; longest stall 0.77 s. Protected 37 s after the wipe |
| Upgrade from dd09ec1, 12 nodes, under that release's load generator at 2,000 operations/s | No error, no missing write; stall 4.3 s |
| The four units under systemd 252 in `systemd-nspawn`, with TLS: restart, SIGKILL, promotion, failback | 33,236 writes and no error. The arbiter kept its ID and a restarted node its watermark, so the verdict was a proven `no-data-loss`. Exit code 2 caused no restart. The container capped `LimitNOFILE` at 20,000 |

## What went wrong

- **`dr rejoin` returned 0 in async mode** directly after `systemctl start`, because no process of that site had reported yet. The runbook's next step deletes the quarantined
  stores, which turns an incremental rejoin into a full copy. The tests missed it because `dev start` waits until the processes listen. The command now waits up to 15 s for
  the first report. Waiting without a limit would be simpler, but would hang scripts of the first release that run the command before they start the site.
- **An upgraded cluster keeps scatter width 1**, even with 4 in its file: 3 pairs among 6 nodes, where a new cluster has 12. The manual gave no way out. Draining one node of
  each pair and canceling the drain gave each of 8 nodes 6 or 7 partners, in sync and with no failed write. A node's largest pair then had 31 to 48% of its shards,
  against 25% at width 4. The repair rate after that was not measured.
- The manual did not say that an application that requires both sites stops for the whole time in one site, nor did the runbook ask for a backup after the promotion.

## The fixture of cluster version 2

History and tombstones must be in the applied state, or the fixture would test only the log. A graceful stop does not flush it. Forcing a checkpoint with 20 MiB of zeros
made an archive of 1,001 kB, because every sector of the log has a checksum. A rejoin installs each shard durably and needs no padding: 156 kB.

## Memory

The budget is 832 MiB with a 256 MiB cache. Four writers of 1 MiB values reached 734 and 690 MiB on one shard, and 743 and 723 MiB on all shards.
The `hot-key` workload at 150,000 offered writes/s reached 675, 830 and 785 MiB, without the 640 MiB that the budget adds for an overload.
