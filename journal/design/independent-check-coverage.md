# Extending the independent check

## Problem

The check covered P1 to P8, but no snapshot, counter, amendment, third voter, proxy or operator accident. The authors of the system had also added three
exemptions to its checker. This extension and the review are model-labelled, and derive from the requirements and the manual.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Which keys test a snapshot? | The 64 payments closest to its time, each in a random shard, and three busy groups. Each must have every write that was exposed before the latest included write was sent | Chains of dependent writes: the record already orders all writes. A full scan: nearly all of its keys are far from the boundary |
| How is a counter's value attributed? | Each addition also puts a key of its own, so the read-back gives every retained addition a version, and the checker recomputes the sums | Bounds on the sum over unknown outcomes: they hide a doubled addition |
| How is `reconcile apply` modeled? | A dropped write is absent from the fence to the start of the command, optional during it, and retained afterwards | Treating it as retained: reads before the command would go unchecked |
| How does false evidence get past the fence? | The driver restricts the workload to the primary's gRPC nodes. Otherwise the Go clients and the proxy refute it | |
| Is a rejoin incremental? | The link's bulk lane carries less than 128 MiB of unchanged values. It carried 0.3 to 21 MB; a rejoin on empty disks carried 33.9 MB for 33.6 MB of values | |

## Review of the exemptions

| Commit | Exemption | What the manual justifies |
|---|---|---|
| 0703260 | A rejected write may take effect if an abandoned attempt outlives a lossy promotion | Only if that promotion can have dropped the rejection: it was sent before the fence, answered outside sync and after the last sync status, and did not require both sites. The same rule now limits when a request ID may get a second result |
| 04e9a9d | `later_states_possibly_missing` covers any later state | Only if the report names restarted or rolled-back nodes |
| 04e9a9d, for 0dbdf76 | `no-data-loss` with an async last state, given `highest_fenced_site_state_id` | Only for a promotion during a switchover |

Two older exemptions were also too wide. A paused node excused late gRPC and HTTP calls to every node, and a scan could spend the time of all its pages on one.

## Runs

All ran on one shared machine with 32 cores and a load average of 40 to 120, without CPU lists. Together they cover all 58 scenarios.

| Nodes, shards | Scenarios; promotions | Seconds; calls | Longest Go, gRPC, HTTP and proxy call (s) | Result |
|---|---|---|---|---|
| 8, 64 | 25; 13 | 374; 279,234 | 9.0, 8.1, 8.1, 9.1 | The checker's fault below |
| 8, 64 | 30; 12 | 435; 326,075 | 9.1, 8.2, 8.3, 9.1 | No violation |
| 8, 64 | 30; 13 | 435; 325,869 | 9.1, 8.2, 8.2, 9.2 | An amended proof |
| 8, 1,024, with TLS and `twinkv bench` | Scripted; 1 | 89; 131,059 | 9.4, 8.2, 8.3, 9.2 | No violation |
| 12, 20,000 | 14; 5 | 502; 734,562 | 9.9, 8.5, 8.5, 9.7 | No violation |
| 20, 20,000 | 9; 4 | 371; 538,825 | 9.3, 8.4, 8.3, 9.2 | Stale pins, not yet asserted |
| 8, 4,096 | 3; 3 | 154; 224,702 | 9.0, 8.1, 8.1, 9.0 | Stale pins in all three |
| 60, 20,000 | 13; 5 | 368; 541,906 | 10.05, 8.7, 8.6, 9.5 | One call above 10 s, within the tolerance |
| 20, 20,000, after 1487d1c | 3; 3 | 181; 267,023 | 9.0, 8.2, 8.1, 9.0 | No violation |

Nine shorter runs on 64 shards found nothing else in the product.

- **Stale pins.** `--consistent` reported `consistent: false` although no request had required both sites since the end of sync. Such a request in sync pinned the
  shard's next write in async. With 64 shards that write nearly always precedes the snapshot, so only thousands of mostly idle shards show it. The report was true, and
  the first version of the check accepted it. 1487d1c fixes the fault.
- **An amended proof.** The fence stopped every primary storage node in sync, and their controller activated async 11 ms later. When it returned, it amended a proven
  `no-data-loss`, although no write was lost. That is fixed at 29f66a4. A state ID as evidence still permits such an amendment: the check counts it as `amendments_by_unused_states` and checks the data against the original report.
- **The checker's fault.** It first treated a restored write as single-site forever, and rejected its later replays and reads in both sites.
- **The late call.** The Go client expires a request after 9 s. In the second before this one ended, the recorder started as few as 4 calls in 100 ms instead of 100, so
  its process was probably starved. Of the 3,890 Go calls that lasted over 8.9 s, 10 exceeded 9.4 s.
