# The CPU of a transfer

## Problem

The peak was 81,000 to 97,000 transfers/s, against a target of 120,000. The leaders' event loops were the limit, and each part outside the home had since gained a receipt.

## Profile

8 nodes with 2,000 shards on 7 cores of a busy Xeon, 2,400 transfers in flight, 160 to 220 µs of server CPU for each.

| Share of all nodes | Part | Its largest items |
|---|---|---|
| 51% | Apply, on four replicas of two shards | Writing parts 8%, decoding steps into intents 7%, first reads of keys 6%, the commit of the batch 6% |
| 15% | Flush | Sorting 5%, building tables 4% |
| 5% | Huge pages, which a node pays for once | |
| 0.3% | Storing receipts, without their part of the commit and the flush | |

The loop and the client sockets are 29% of a leading node. Of those points, the replies at the coordinator take 4.7, starting a call 3.5, the results at the participant 3.8, Raft messages 2.9, flushing replicas 2.4,
proposals 2.0 and system calls 2.3. No function but `memmove` and the system calls has one point by itself. So 120,000/s needs a coordinator and a participant that run in the stripes of a
[parallel step](parallel-steps.md), or more leading nodes. Neither a local change nor fewer entries can remove a quarter of the loop.

## Changes

Each variant ran at the same time on the same 8 cores, with 4 nodes, at a load average of over 300. Only the ratios count, and the spread is as large as the gains.

| Change, alone | µs for each transfer, without and with | Kept |
|---|---|---|
| The eight messages of a transfer no longer escape to the heap, on the loop | 216, 215; 226, 214; 267, 252 | Yes |
| A flush drops the intents and decisions that it both sets and deletes before the sort, instead of after it | 215, 215; 214, 191; 252, 244 | No. The profile predicts 3%, and it changes the steps of every simulated flush, so it needs a sweep. It is commit 1cfd6d19 |
| A new profile for the compiler | 212, 210; 209, 211; 220, 196. A write: 52, 60; 50, 52; 53, 48 | No gain |

## On a quiet machine

983d66e7 on 32 AMD EPYC cores, with 8 nodes and 20,000 shards, in runs of 10 s of which 4 s are warmup. Each round ran the rows in this order. The host withheld 22 s of CPU time from the first run of 3a9764a,
9, 2 and 5 s from the rounds of the other rows, and below 1 s otherwise. No operation failed, no answer was wrong, and every total was conserved.

| Measurement | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 3a9764a, `targets.sh peak` with 16,384 in flight: writes/s; µs of server CPU | 182,969; 100 | 241,397; 83 | 247,543; 82 |
| `transfers.sh peak`: transfers/s; p50 and p99 in ms; µs | 82,472; 25.2, 66.1; 191 | 109,199; 21.1, 42.3; 164 | 109,568; 21.0, 41.6; 162 |
| `transfers.sh rate`, 100,000/s offered: the same | 99,229; 31.1, 65.2; 174 | 99,474; 22.6, 57.1; 169 | 99,324; 26.7, 65.7; 176 |
| Its longest stall, ms | 108 | 94 | 109 |
| PostgreSQL 15, the same transfers for 20 s: 8 clients, one synchronous and two asynchronous standbys | 1,793 | 1,938 | 1,749 |
| `targets.sh peak`, 65,536 in flight: writes/s; µs | 472,986; 42 | 463,289; 41 | 482,349; 43 |
| Transfers relative to PostgreSQL | 46 | 56 | 63 |
| Writes relative to 3a9764a | 2.6 | 1.9 | 1.9 |

[The earlier runs](transactions.md#on-a-quiet-machine) failed over 150,000 transfers at 100,000/s. They did not alternate with these, and did not wait for the leaders to settle, so the difference is no measured gain of
the code. The offered rate was no longer above the capacity, so these runs say nothing about [overload](../bugs/transfer-overload.md). PostgreSQL once reached 2,650/s on another such machine, against which the
ratios would be 31 to 41. Dragonboat needs five minutes to start, and was not run again. The peak is 1.1 to 1.2 times [its earlier best](peak-throughput.md), against a target of 2.

## Writes, gets and idle nodes

The profile of [a write](node-cpu.md) is as flat as before, at 40 µs with 4 nodes and 20,000 shards on those cores: apply has 30%, system calls 10%, `memmove` 6%, and prefetching 8%. The disabled change feed has
0.2%. A get took 16 µs, with the preload and the warmup: the lookup has 15%, starting requests 15%, flushing replicas 19%, receiving frames 10%, and the
polling and the huge pages 11% each. Each of 30 idle nodes with 10,000 shards took 15 ms a second, against the 8.3 that the target allows: Go's scheduler has 23%, sending frames 18% and reading them 11%.
These are one run each. They show nothing that [the earlier profiles](overload-feedback.md#what-remains) lacked, so nothing was changed.
