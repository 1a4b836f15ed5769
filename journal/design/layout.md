# Splitting the controller, and one place for timeouts

## The problem

`internal/controller` was one package, in which `leader` embedded `*Controller`. Every decision could therefore reach the Raft group, the log and
the peers, and the heartbeat code called back into decisions. Status was built from the same fields. Apart from a fuzz test and a percentile test, nothing
could be tested without a simulated cluster. The package had its own log writer and its own liveness predicates.

Timeouts were literals in a dozen packages, and some depended on others without saying so. The agent's `resumeDuration = 1400 ms` was the node's echo
timeout plus its longest extension. A change of either would have made status count the shards of a resumed node too early.

## The split

| Package | Within the controller, depends on | Unit tests need |
|---|---|---|
| `metadata` | `controlpb` | Nothing |
| `consensus` | `metadata`, and a `Host` of five methods | Three replicas on memory disks |
| `clusterstatus` | `metadata` | An `Input` value |
| `leader` | `metadata`, `clusterstatus`, the interfaces `Proposer` and `Group` | A stub of both interfaces |

Options considered, but not built:

- **Keep `leader` in the root package, and only remove the embedding.** The compiler would not stop the next decision from reaching the Controller again.
- **Give `leader` only a proposal interface.** Lease rounds, the admission of controllers and the confirmation of the generation travel in heartbeats, not
  in the log. Hence the second interface, `Group`. With 11 methods it is the widest boundary that remains.
- **Put the lease rounds into `leader`.** A follower has to remember them, and has no `Leader`. `consensus` owns the `Grantor`, and lends it to the mode machine.
- **Share the node's whole failure detector.** Controllers need no echoes, latency comparison or starvation extension, and their heartbeat is a
  protobuf message. They share `liveness.Contact`. Likewise they share `raftlog.Appender` and not the record format, because their stored batches must still open.

Two operations still read the status, on purpose: a switchover and a node removal are refused for what the operator can see.

## Evidence that behavior did not change

The simulation's digest covers the time and bytes of every frame and response.

| Step | Runs | Result |
|---|---|---|
| The split, with `timing` and assertions in controller, mode and agent | 24 seeds of each of three scenarios: faults, promotions, operator errors | 72 of 72 digests equal |
| Handlers, renames, and `timing` in failover, catch-up and router | 12 seeds of the same | 36 of 36 equal |

The shared appender is a commit of its own, and was not compared by digest: it releases and prepares segments in two tasks instead of one, which changes the
simulated schedule. The simulation's checkers and the stored fixtures cover it.

## Performance before and after

`bench/targets.sh reference peak` on 32 cores, alternating between 08109f1 (before the split of the node and the controller) and f46fbe4 (after it), with no
warm-up run. The target is a regression of at most 5%. Rows are in execution order. The vCPU wait is the host's figure for the whole run.

| Run | Reference writes/s | p50, ms | p99, ms | Server CPU per write, µs | Peak writes/s | Server CPU per write, µs | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| Before 1 | 59,872 | 47.33 | 2,922.50 | 262.3 | 176,921 | 72.1 | 192.9 |
| After 1 | 59,960 | 12.32 | 39.46 | 218.7 | 181,996 | 70.4 | 55.9 |
| Before 2 | 59,946 | 9.50 | 25.22 | 214.8 | 188,636 | 65.9 | 8.3 |
| After 2 | 59,967 | 8.12 | 19.47 | 205.1 | 216,809 | 61.8 | 0.8 |
| Before 3 | 59,968 | 7.94 | 16.35 | 206.4 | 223,861 | 61.8 | 2.2 |
| After 3 | 59,965 | 7.64 | 15.19 | 207.8 | 224,801 | 61.3 | 1.8 |
| Before 4 | 59,963 | 7.46 | 14.50 | 213.6 | 227,877 | 60.2 | 1.1 |
| After 4 | 59,970 | 7.49 | 15.87 | 211.2 | 230,151 | 59.8 | 1.3 |
| Ratio of medians, after / before | 1.00 | 0.90 | 0.85 | 0.98 | 1.07 | 0.96 | |

The medians meet the target. They are no evidence of a speedup: both commits got faster during the series, and the older one always ran first. In the last two pairs,
throughput and CPU differ by about 1%, and p99 by -7% and +9%. The first reference run, which had the highest vCPU wait, rejected 4,139 operations as `overloaded` and
stalled for 3.6 s. No other run had an error, and none had a wrong answer or a write outside sync.

## Timeouts

`core/timing` has four base intervals: tick, heartbeat, report and failover. Every value stayed the same, so each formula was written for an existing number.
Some are real derivations (`MaxDetectionTime`, `ControllerPauseThreshold`), and others only a scale (`StableAfter`). The tests of the orderings carry the
weight. All of them held at the first run. The tightest is a shard's election, 950 ms against a `FailoverInterval` of 1 s.

Batching delays, pacing, load shedding and log rate limits stayed in their packages. Nothing else depends on them.

## Admin requests stay in frames

A node forwards an operator's request to the controller leader in a control frame, with its own ID, resending and deadline. gRPC would replace those. But the simulation sends every
operation and every status check through this path, under loss, reordering and changes of leader, and gRPC needs goroutines and sockets. The leader's deduplication would
be needed with gRPC too, and controllers would need a gRPC listener. So the frames stay. They carry `Any` and a gRPC status, so a new RPC needs three lines
in `server/admin/forward.go` and one case in `planOperation`. A generic handler built from the service descriptor would save those three lines, but would forward any
future RPC without a decision to do so.

## Small packages that stay

`net/shardmap` imports the public API, so merging it into `core/topology` would make `core` depend on gRPC. `server/pbjson` prints 64-bit integers as numbers and
unknown values as null. `protojson` prints such integers as strings, which would break the released JSON documents.

## Names

| Term | Its one meaning | The other uses became |
|---|---|---|
| witness | What one process remembers of another's durable log sequence | holder, for the process that remembers it |
| admission | The controller's acceptance of a process and its disk | load shedding |
| slot | A position in a shard's layout | bucket (pacer), pool index (router), keyspace (kv) |

The hash table in `engine` keeps its slots, the standard term there. The JSON field `mistakes` of `twinkv config check` is released, and keeps its name.

## A wrong guess

The first unit test of a restart of all controllers found no leader after 1 s. The guess was equal random streams in the test, and separate streams changed nothing. A
trace showed the cause: the campaign stagger counts only peers that have been heard, and the first election timeout is set before any has. Three voters that start in the same
instant split the first vote, and the second campaign starts 500 ms later. That needs starts within one sync of each other and delays only a cold start, so the code is unchanged and
the test allows two elections.

## Types out of the partition, the leader and the store

Fixes had added methods to three large types, and each method could reach every field. The second column is 4398858a.

| | Before | After |
|---|---|---|
| Methods of `partition.Partition` | 238 | 189 |
| Methods of `partition.replica` | 217 | 209 |
| Methods of `leader.Leader` | 134 | 46 |
| Lines of `node/partition`, without tests | 10,670 | 9,666 |
| Lines of `controller/leader` | 3,310 | 1,323 |
| Lines of `storage/kv` | 13,214 | 11,463 |

The last column includes the change feed, which was added meanwhile.

| From | New packages and types | Simulations with equal digests |
|---|---|---|
| `node/partition` | `responsegate`, `snapshotserver`, `retention.Expirer` | 303 of 303 |
| `controller/leader` | `roster`, `moveplanner`, `promotionrecord`, `lossrecorder`, `recoveryplanner`, `readiness` | 303 of 303 |
| `storage/kv` | `replicamerge` | 308 of 308 |
| `storage/kv` | `legacyreapply` | 308 of 308 |
| `node/partition` | `disksurvey`, `shardforcing`, `verification`, `logcomparison.Tracker`, `neighbors`, `markergate`, `proposalclock`, `inheritedwrites` | 308 of 308 |

The simulations are the tests of `requests`, `promotion`, `availability`, `disks` and `transactions` that match
`Random|BothSites|Barrier|Snapshot|Floor|Salvage|Damage|Delta`, with `-seeds 2`, and with a line in `sim.Run` that prints each digest.
`legacyreapply` also reproduces the digest that the release with cluster version 4 computes from 400 logs. No speed was measured.

- **The gate is a value in the partition, with copies of three facts.** An acknowledgment therefore makes no dynamic call. Only a delayed response calls the `Host`.
- **`replicamerge` and `legacyreapply` are below `kv`, which implements their interfaces.** Above it, they would have needed about 130 and 60 of its internals to be exported.
  `replicamerge.Shard` still has 27 methods, because a salvage must know every kind of state that it can abandon.
- **`shardforcing` and `lossrecorder` have no state.** They gain only a boundary.
- **Not moved:** peers, outboxes, apply queues and read queues, which are the write and read paths. Records and deltas in `kv` read its record formats throughout, and their
  algorithms are in `schema`, `staging` and `delta` already.

Moving the survey of a removal from the operation to `roster` exposed a panic. `repeatNodeChange` ran that survey without a waiting operation, for a node that
the fenced generation had removed, that was then admitted, and that was down when a controller of that generation returned. Such a node now stays a member until an operator removes it.

A search for repeated runs of five lines in the handwritten code without tests found imports, field lists and idioms, and no algorithm. The one repeated
function, in three packages, is now `intents.HasSteps`.
