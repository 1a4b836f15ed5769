# The speed of `apply`

This analysis is model-labelled.

**Problem.** The target is 50,000 transactions/s at 20,000 shards beside live traffic. `apply` reached about half of that, while most cores were idle.

**Roofline.** A payment costs the command 65 µs of CPU, most of it in two passes of JSON decoding, and the four nodes about 130 µs together, with the live traffic. So 16 cores allow about 80,000/s.
The first pass validates the whole file before any write, and takes about 5 s for 1,000,000 payments. The target leaves 15 s for the rest.

| Change | Cause | Gain by itself | Kept |
|---|---|---|---|
| Read the shards with a stride of 67 | The CPU time of each node, sampled every 2 s, showed two of four busy at a time. A window had about 380 consecutive shards, and those share their voters | From 25,456 (one run) to 37,000 to 39,200/s | Yes |
| Validate the contents of lines in the decoder's goroutines, and reuse the lines | The first pass did that on one goroutine | Its serial share of the CPU fell from 17% to 10%, and the command's CPU by 3 to 6%. The change in throughput is within the noise | Yes |
| Concurrent requests to a node | A node executes one recovery request at a time, which is why an earlier attempt in the command alone gained nothing | With two, 20,334 and 29,336/s, and about twice the p99 of clients. Four stalled clients for 12 s in the one run with transfers | No. Commit 80dc8835 has it |
| Fill a window while the last is sent | Filling takes about 4 µs for each payment, and parsing already overlaps | Not built. The profile suggests 4 s of 26 | No |

The stride reads the file in pieces of one shard, not sequentially. That was measured only with a cached file.

## Runs

All runs, in order, on 16 shared cores of a 32-core machine. The load average is that of the machine at the end of the run. Runs with 20,000 shards have 1,000,000 transactions,
and the others 400,000 payments or 200,000 transfers. A profiler ran during parts of four early runs.

| Build | Benchmark | Shards | Load average | Transactions/s | Write p99, ms | Longest stall, ms | Command CPU, s | Command MiB |
|---|---|---|---|---|---|---|---|---|
| Before | Payments | 4,000 | 127 | 14,914 | 85 | 154 | 29 | 325 |
| Parallel validation, 4 requests of any kind | Payments | 4,000 | 251 | 14,999 | 372 | 599 | 29 | 301 |
| Parallel validation, 4 requests of any kind | Transfers | 4,000 | 259 | 4,683 | 2,462 | 12,028 | 24 | 747 |
| Parallel validation | Payments | 4,000 | 246 | 11,966 | 99 | 180 | 28 | 298 |
| Before | Transfers | 4,000 | 226 | 6,019 | 589 | 986 | 22 | 808 |
| Before | Payments | 4,000 | 150 | 16,047 | 79 | 132 | 29 | 321 |
| Parallel validation, 2 requests | Payments | 4,000 | 123 | 19,268 | 142 | 246 | 28 | 277 |
| Parallel validation, 2 requests | Payments | 20,000 | 63 | 20,334 | 152 | 312 | 68 | 338 |
| Before | Payments | 20,000 | 38 | 27,124 | 63 | 132 | 67 | 352 |
| Parallel validation | Payments | 20,000 | 33 | 25,456 | 79 | 160 | 64 | 327 |
| Parallel validation, 2 requests | Payments | 20,000 | 21 | 29,336 | 119 | 288 | 64 | 335 |
| Before | Payments | 20,000 | 24 | 23,593 | 67 | 123 | 67 | 352 |
| Parallel validation and stride (chosen) | Payments | 20,000 | 18 | 39,164 | 73 | 128 | 65 | 329 |
| Parallel validation and stride (chosen) | Payments | 20,000 | 13 | 38,983 | 77 | 137 | 65 | 328 |
| Parallel validation and stride (chosen) | Payments | 20,000 | 12 | 36,966 | 68 | 122 | 65 | 331 |
| Parallel validation and stride (chosen) | Transfers | 4,000 | 12 | 9,990 | 307 | 536 | 22 | 736 |

## Open

- The runs did not alternate strictly, and the load average was lowest during the chosen build, so part of its gain may come from that.
- The target is missed. Next are the overlap of windows, and concurrent requests together with the stride, which was not measured.
- Transfers were neither profiled nor tuned, and not measured at 20,000 shards.
