# What the fixes of cluster version 6 cost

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

Single writes and transfers are unchanged. A transaction of several puts on one tag takes 28% more CPU time, and its median peak is 9% lower.
The likely cause is its new [record in the history](../design/exported-commands.md), without which an export cannot tell a put from a put and a delete. A later profile confirmed that, and the record [became compact](../design/plain-command-records.md).
