# A compact record for commands without additions

This analysis is model-labelled.

## Problem

The [record of each command](exported-commands.md) made a transaction of three puts [28% dearer](../runs/version-6-costs.md). `perf` on the storage nodes gave these shares of their CPU time, under the workload `transactions` at its peak:

| Function | dc4230ee | Exported form | Compact record |
|---|---|---|---|
| `executeCommand` | 14.8% | 20.0% | 12.1% |
| Of that, the exported form and the search for overwritten puts | None | 6.0% | None |
| Of that, `ListUnwrittenConditions` | 2.3% | 2.7%, in two calls | 0.1% |
| Flushes | 10.0% | 12.2% | 12.8% |
| The installer's visits of all replicas | None | 2.3% | About as much |

Each is one run of 15 s, with four nodes and 10,000 shards on tmpfs. Every replica built three maps and several slices for a record that is read only after a promotion, and stored each key twice.
The visits are unrelated, and end 10 s after a node has started. They inflate only short benchmarks.

## Options

| Option | Judgment |
|---|---|
| No record: two bits in each changed key, as for a single write | Not built. It loses the request ID once that expires, the values below 21 bytes that later commands replace, and the exact expiry |
| Merge the commands that share a key and an epoch, as version 5 did | Not built. It would save the intermediate values too, but one conflict then blocks all of them |
| **Store what the changed keys lack, and compute the exported form when it is read** | Chosen. The export is the same, which a random test compares with the full record |
| Search a short command without a map | Chosen. It gains 2% by itself, also against dc4230ee |

A command that replaces its own put still gets the full record. The write finds that for free, because the replaced value has the command's version.

## Measurements

`BenchmarkApply` with 300,000 commands on tmpfs, alternately, at a load average of over 140 on 18 cores. That load makes the times imprecise. The sizes are exact.

| Workload | dc4230ee | Exported form | Compact record |
|---|---|---|---|
| `insert-pair`, µs | 9.0, 11.7, 9.6 | 13.1, 11.5, 11.8 | 12.4, 10.8, 8.8 |
| `transaction`, µs | 18.8, 20.2, 23.0 | 25.8, 22.6, 22.8 | 25.3, 23.1, 17.0 |
| `insert-pair`, further bytes on disk for a command | | 117 | 38 |
| `transaction`, further bytes | | 159 | 53 |

What remains is the flush of those bytes, and of the values that an epoch replaces.
