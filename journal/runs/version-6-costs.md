# What the fixes of cluster version 6 cost

Each series ran three times, alternately with dc4230ee, on an otherwise idle machine with 32 AMD EPYC cores and one disk. Values are in the order of the runs.

## CPU time and peaks

Both builds used their `bench/cpu.pgo`. That profile dates from 434c7867, so it lacks the functions of version 6. The peaks used `DURATION=10s WARMUP=4s`. No write failed, and all were acknowledged in sync.
The host withheld 74 s of processor time from the first round of dc4230ee, and at most 10 s from the others.

| Run | Figure | dc4230ee | e3ee3fe7 |
|---|---|---|---|
| `bench/run.sh --rate 60000 --connections 2000 --duration 16s --warmup 6s` | Server CPU for a write, µs | 213, 186, 186 | 184, 200, 186 |
| | Write p50, ms | 11.7, 8.1, 8.3 | 7.9, 8.7, 7.6 |
| | Write p99, ms | 37.0, 14.8, 21.4 | 14.8, 16.3, 12.8 |
| `bench/targets.sh peak` | Thousand writes/s | 394, 469, 461 | 450, 489, 451 |
| | Server CPU, µs | 48.8, 42.4, 40.9 | 42.7, 42.3, 41.0 |
| `bench/transfers.sh peak` | Thousand transfers/s | 88, 104, 106 | 103, 99, 107 |
| | Server CPU, µs | 190, 169, 168 | 172, 176, 168 |
| `bench/targets.sh transactions` | Thousand transactions/s | 167, 156, 161 | 137, 138, 141 |
| | Server CPU, µs | 89, 85, 85 | 100, 99, 91 |
| | Bytes written to the disk | 5,265, 5,116, 5,119 | 5,690, 5,651, 5,596 |
| | Write p99, s | 0.8, 1.2, 0.8 | 1.7, 1.6, 1.3 |

The medians of single writes and transfers are at most 2.2% worse, which is less than the spread of the runs.

**A transaction of three puts on one tag still takes 16% more CPU time, and its median peak is 14% lower.** It writes 10% more bytes.
One CPU profile of each build, from an overloaded machine with the data on tmpfs, had these shares:

| Function | dc4230ee | 3dedefca |
|---|---|---|
| `executeCommand` | 15.4% | 11.5% |
| Flushes | 8.4% | 10.3% |
| Ticks | 4.6% | 6.5% |
| `MADV_COLLAPSE` | 7.8% | 10.5% |

So the [compact record](../design/plain-command-records.md) has removed the cost of the apply. The flushes now carry that record and the values that an epoch replaces, which an export needs.
The profile does not explain all of the 16%.

## After the queue limits of keys and the memory budget

The same method. No write failed. The host withheld 39 s from the first round of dc4230ee, and at most 8 s from the others.

| Run | Figure | dc4230ee | 9a3938ef |
|---|---|---|---|
| The reference run | Server CPU for a write, µs | 204, 180, 187 | 197, 193, 193 |
| | Write p99, ms | 18.7, 13.4, 13.7 | 16.2, 14.2, 13.1 |
| `bench/targets.sh peak` | Thousand writes/s | 426, 465, 440 | 424, 463, 474 |
| | Server CPU, µs | 45.3, 42.0, 40.9 | 47.4, 43.0, 41.7 |
| `bench/transfers.sh peak` | Thousand transfers/s | 97, 106, 107 | 101, 103, 95 |
| | Server CPU, µs | 177, 167, 167 | 181, 176, 174 |

By the medians, a write takes 2 to 3% more CPU time, a transfer 6% more, and the peak of transfers is 5% lower. The spread of the runs is about as large, but transfers took more CPU time in all three pairs.

## With a new CPU profile

The same method, after `bench/cpu.pgo` was rewritten on d982db42. No write failed. The host withheld 335, 218 and 113 s from dc4230ee, and 223, 171 and 240 s from 12f06359, of about 1,000 s in each round.

| Run | Figure | dc4230ee | 12f06359 |
|---|---|---|---|
| The reference run | Server CPU for a write, µs | 225, 191, 191 | 210, 207, 212 |
| | Write p99, ms | 92, 29, 27 | 58, 39, 60 |
| `bench/targets.sh peak` | Thousand writes/s | 312, 420, 470 | 347, 402, 361 |
| | Server CPU, µs | 50.5, 44.2, 42.6 | 50.6, 47.6, 49.5 |
| `bench/transfers.sh peak` | Thousand transfers/s | 64, 73, 89 | 76, 90, 84 |
| | Server CPU, µs | 220, 191, 182 | 191, 184, 192 |
| `bench/targets.sh transactions` | Thousand transactions/s | 152, 164, 160 | 197, 152, 135 |
| | Server CPU, µs | 98, 94, 95 | 97, 104, 108 |

By the medians, a write takes 10 to 12% more CPU time and its peak is 14% lower, while the peak of transfers is 16% higher. The figures follow the withheld time, so this series decides nothing about a bound of 3%.

## Slow nodes, catch-up, promotion and scans

Each scenario had its own cluster and cores, and up to four ran side by side on one disk. dc4230ee missed the bound of each scenario in every run, and 3dedefca met it in every run.

| Scenario | Figure | dc4230ee | 3dedefca |
|---|---|---|---|
| One of three primary nodes is paused for 70% of the time, at 70,000 writes/s. The others pause for 6%. 10 cores | Failed writes; bound 0 | 295,721; 226,699; 245,782 | 0; 0; 0 |
| | Longest stall, s | 12.1; 11.1; 2.3 | 1.4; 0.4; 1.5 |
| | Write p99, ms | 924; 1,198; 1,527 | 252; 212; 299 |
| | Verdicts that the node is slow | 2; 2; 1 | 1; 1; 1 |
| | First sample without a leadership, s | 14; 10; 28 | 2; 2; 2 |
| A backlog of 700 MiB at 2,000 writes/s, while all six nodes pause for 15 ms in 65. 4 cores | Time to sync, s; bound 20 | 55; 65; 63 | 6; 6; 6 |
| | Write p99 in sync, before the pauses, ms | 12.9; 7.2; 9.1 | 10.1; 11.3; 11.3 |
| | In async, with the pauses | 46; 92; 38 | 73; 54; 48 |
| | In catch-up | 36; 34; 34 | 49; 51; 75 |
| A site loss in a catch-up, after 14 to 16 million writes to 600 shards. 12 cores | From `dr promote` to writes on all shards, s; bound 3.3 | 6.7; 5.5; 5.6 | 0.3; 0.8; 0.8 |
| | Exported MiB | 47; 92; 70 | 8; 26; 86 |
| | Further time for the export, s | 0.8; 1.7; 0.9 | 0.0; 0.0; 0.4 |
| An ordered scan of a tag with 100,000 keys, beside 5,000 transfers/s under its prefix. The primary nodes pause for 40% of the time. 10 cores | Keys/s; bound 7,000 | 3,750; 2,254; 2,642 | 42,052; 43,297; 38,168 |
| | Transfer p99, ms | 241; 254; 345 | 164; 178; 164 |
| The same with 150,000 keys without a tag, before 200,000 of one tag. 6 cores | Time for all keys, s; bound: no error | A timeout after 18; 14; 13 | 6.2 to 6.3; 6.2 to 7.0; 5.8 to 6.3, in three scans each |
| | Transfer p99, ms | 1,095; 809; 821 | 310; 276; 298 |

The scans miss the target of 100,000 keys/s. The faster catch-up has a higher p99 than the slow one had.
[The cost of async](../design/async-cost.md#the-final-build-on-a-quiet-machine) has the catch-up on busy nodes.

## Writes beside scans

`bench/scan.sh` has 8 nodes and 20,000 shards, and offers 60,000 writes/s. No write failed. The host withheld 100, 1 and 19 s from dc4230ee, and 68, 0 and 2 s from 004bf543.

| Figure | dc4230ee | 004bf543 |
|---|---|---|
| Write p99 alone, ms | 7.4, 7.7, 7.1 | 8.3, 7.3, 8.5 |
| Beside repeated scans of 1,000 keys | 22.1, 13.6, 12.9 | 14.7, 12.8, 14.4 |
| Beside a scan of all keys | 250, 9.2, 15.0 | 11.0, 9.6, 10.2 |
| Thousand keys that this scan returned in 4 s | 38, 257, 159 | 304, 317, 304 |
| Write p99 in the 15 s that fill the store, ms | 61, 33, 36 | 292, 17, 22 |
| A scan of 1,000 keys while idle, ms | 36, 32, 28 | 34, 30, 30 |
| At a snapshot | 76, 95, 84 | 97, 95, 109 |
| Beside the writes | 328, 36, 38 | 40, 36, 41 |
| A scan of 902,000 keys while idle, s | 1.5, 1.6, 1.4 | 1.8, 1.5, 1.7 |

## Before the compact record

dc4230ee and 5e589525 ran alternately, three times each, on an idle machine with 32 cores. The peaks used `DURATION=10s WARMUP=4s`. No write failed.

| Run | Figure | dc4230ee | 5e589525 |
|---|---|---|---|
| `bench/run.sh --rate 60000 --connections 2000 --duration 16s --warmup 6s` | Server CPU for a write, µs | 204, 186, 185 | 187, 188, 184 |
| | Write p99, ms | 15.1, 13.6, 12.9 | 13.6, 12.2, 12.9 |
| `bench/targets.sh peak` | Thousand writes/s | 420, 505, 499 | 479, 503, 496 |
| | Server CPU, µs | 45.9, 41.5, 42.0 | 43.7, 40.7, 41.2 |
| `bench/transfers.sh peak` | Thousand transfers/s | 100, 100, 102 | 88, 102, 104 |
| | Server CPU, µs | 176, 172, 171 | 189, 175, 171 |
| `bench/targets.sh transactions` | Thousand transactions/s | 192, 173, 170 | 157, 186, 152 |
| | Server CPU, µs | 95, 89, 85 | 116, 111, 115 |

Single writes and transfers were unchanged. A transaction of several puts on one tag took 28% more CPU time, and its median peak was 9% lower.
The likely cause is its new [record in the history](../design/exported-commands.md), without which an export cannot tell a put from a put and a delete. A later profile confirmed that, and the record [became compact](../design/plain-command-records.md).
