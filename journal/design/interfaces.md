# The cost of each interface

## Problem

The Go client has its own protocol, and the other three interfaces are layered on it. `BenchmarkInterfaces` times five operations through each.
All figures are from four shared cores of a busy machine. The first run (p50, ms):

| | Go | gRPC | HTTP | CLI |
|---|---|---|---|---|
| get, 100 B | 0.7 | 1.4 | 0.9 | 24 |
| put, 100 B | 3.4 | 4.5 | 4.6 | 25 |
| get, 1 MiB | 3.1 | 6.1 | 4.6 | 48 |
| transaction, 3 MiB | 45 | 50 | 54 | 123 |
| batch, 3 MiB | 38 | 40 | 50 | 122 |
| scan, 3 MiB | 5.5 | 12 | 24 | 77 |

Small gRPC and HTTP requests cost one more hop, about 1 ms. The worst gap was the CLI with large values: 70 to 85 ms above the Go client.

## The CLI

`GODEBUG=gctrace=1` showed four collections in one `twinkv txn`, and `perf stat` 4,900 page faults. Each variant ran 41 times, interleaved with
the others. The figures are the command's median CPU time in ms; wall time moved with the machine's load.

| Change, cumulative | version | get 100 B | get 1 MiB | scan 3 MiB | put 1 MiB | txn 3 MiB |
|---|---|---|---|---|---|---|
| Start | 15.4 | 21.6 | 51.1 | 67.3 | 47.8 | 84.7 |
| No `{0,252}` in the host name pattern, compiled at every start | 14.6 | 21.8 | 49.1 | 67.9 | 46.8 | 83.1 |
| An input buffer that never grows | 14.4 | 21.5 | 50.2 | 63.9 | 43.5 | 69.6 |
| Rejected: an untouched 32 MiB allocation to delay the collector | 14.7 | **29.5** | 39.2 | 48.5 | 34.7 | 58.8 |

The allocation looked free, and needs no global setting. But it starts a collection by itself, which cost small commands 8 ms. A GC percentage of
800 has the same threshold without that. A second interleaved run:

| | version | get 100 B | get 1 MiB | scan 3 MiB | put 1 MiB | txn 3 MiB |
|---|---|---|---|---|---|---|
| Start | 15.3 | 20.2 | 42.1 | 60.5 | 40.4 | 70.1 |
| Pattern and buffer | 14.4 | 20.2 | 42.7 | 56.8 | 35.6 | 59.4 |
| With GC percentage 800 | 14.6 | 20.4 | 28.3 | 37.2 | 24.4 | 44.0 |

## What remains

- About 14 ms of every command is the process start: 269 package initializers and 1,100 page faults, none dominant. A separate client binary
  would avoid Pebble's and Prometheus's, but the product is one binary. `twinkv batch` spreads the cost.
- An HTTP scan of 3 MiB takes about twice as long as a gRPC one. Encoding 1 MiB as JSON takes 1.7 ms and decoding it 2.0 to 2.6 ms, which explains
  11 to 13 of the 12 to 16 ms. Only a binary format would remove that, and gRPC is that format.
- The table output of a binary 1 MiB value takes about 100 ms, because every byte is quoted. `--raw` and `-o json` do not.

## Every operation

`bench/operations.sh` times 14 operations through six interfaces; `docs/using/api.md` has the table. No new operation has a gap of its own.

| Gap | Finding |
|---|---|
| A long CLI table | `strace` showed six writes for each row. With a buffer, a scan of 50,000 keys takes 0.18, 0.17, 0.17 s instead of 0.55, 0.49, 0.55 |
| The CLI with 3 MiB, 35 ms above the Go client | 14 ms are the start. Of its CPU time, page faults are 30%, JSON 17% and the pipe 11%, with overlap. `GOMAXPROCS` of 1 or 2 changes nothing |
| A gRPC get of 1 MiB, twice the Go client's time | A write buffer of 256 KiB instead of 32 gave 5.7 and 5.1 ms against 5.5 and 5.2, and was rejected. The library's copies on both sides are the likely cause |

## Memory under bad requests

The unit tests of the memory limit passed, so the guess was that the limit held. Seventeen kinds of bad request against a real node, with its peak
resident memory read from `/proc`, showed three holes. All were in responses: a small request can ask for a large answer.

| Requests | Cause | Before | After |
|---|---|---|---|
| One batch of 3,000 gets of a 1 MiB value | The apply worker read every value before it answered any | 6,096 MiB | 317 to 365 MiB |
| 100 unread batches of 32 such gets | Values were charged only after the whole batch had been read | 3,785 MiB | 477 to 585 MiB |
| 500 unread scans of a value of control characters | The charge ignored JSON escapes, six bytes for one | 1,437 MiB | 424 to 680 MiB |

The worker now pauses after 8 MiB, answers, and continues with the same task. Refusing the excess would have failed other clients' small reads. Moving
it to the next task would have let later operations, such as the removal of the replica, run before those reads.

The other kinds stayed below 480 MiB: oversized (refused within 0.3 s), malformed on each port (0.4 s), and silent or slow (closed after 5 or 10 s).
The cluster stayed in sync mode. The limit is on memory, not on CPU: during 1,000 concurrent documents of 21,000 empty operations, a valid
request to the same node waited up to 5 s.

## Deadlines and request IDs

A deadline is shorter than `max_write_stall` to leave time for delivering the error. It is at most 3 minutes, so that no call outlives its request ID. A node or a proxy
that resumes after a pause of over 3 minutes discards the requests that waited for it. A shard remembers an ID for at least 19 minutes, which covers shorter pauses,
so no repetition within the promised 10 minutes outlives its ID.

Outside sync mode, a rejection is `outcome-unknown` if an attempt of the call went unanswered. It also is if the caller chose the ID and a replica in the other site,
or before a rejoin in the only one, has not heard from the shard's current leader.

The Go client's `Close` waits up to 0.5 s for its state report, and as long again for the shard map if its own is outdated.
