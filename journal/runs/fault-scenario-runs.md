# Runs of the fault scenarios

The single runs behind the summary in [Fault scenarios](../../docs/using/performance.md#measured-on-an-earlier-release).

60 nodes, 20,000 shards and the load generator share 10 cores of an AMD EPYC virtual machine, and one disk with other clusters. Each row is one run of commit 018400a:

```
twinkv chaos NAME --nodes 60 --shards 20000 --workload reference --rate 10000
```

That is about a fifth of what these cores sustain, and a sixth of the reference run. Every run met its requirements: a linearizable history, and no
write missing that a promotion did not report.
The stall of a promotion includes the link cut or the outage before it. Mode changes count the state IDs after the first that acknowledged writes.

| Scenario | Operations/s | Longest stall | Mode changes | Failed operations | |
|---|---|---|---|---|---|
| `startup` | | | 0 | 0 | Every shard written after 1.6 s; idle CPU 1.06 times that of 200 shards |
| `primary-kill` | 10,000 | 0.37 s | 0 | 0 | |
| `primary-pause` | 10,000 | 0.69 s | 0 | 0 | |
| `primary-disk-hang` | 10,000 | 0.14 s | 0 | 0 | |
| `secondary-kill` | 10,000 | 0.29 s | 0 | 0 | |
| `secondary-pause` | 10,000 | 0.59 s | 0 | 0 | |
| `secondary-disk-hang` | 10,000 | 0.15 s | 0 | 0 | |
| `secondary-slow` | 10,000 | 0.13 s | 0 | 0 | p99 52 ms after the swap |
| `one-per-site` | 10,000 | 0.07 s | 0 | 2,064 | The stall is that of the shards with a majority; only the others fail |
| `no-majority` | 10,000 | | 3 | 228,566 | On 32 cores. Longest request 9.30 s; memory grew by 12% |
| `controller-kill` | 10,000 | 0.08 s | 0 | 0 | |
| `controllers-down` | 10,000 | 0.06 s | 0 | 0 | |
| `cluster-kill` | 10,000 | 4.16 s | 0 | 0 | Down for 1 s |
| `power-loss` | 10,000 | 4.75 s | 0 | 0 | Down for 1 s; no node rebuilt |
| `rolling-restart` | 10,000 | 0.12 s | 0 | 0 | |
| `node-loss` | 10,000 | 0.42 s | 0 | 0 | Rebuilt in 8 s and 10 s; worst p99 34 ms before, 282 ms during |
| `reconnect` | 10,000 | 0.44 s | 0 | 0 | |
| `link-cut` | 10,000 | 4.20 s | 3 | 0 | |
| `state-propagation` | 10,000 | 4.26 s | 3 | 0 | States took 25, 41 and 31 ms |
| `flap-short` | 5,000 mixed | **3.56** s | 0 | 0 | 10 outages of 3 s, with packet drops; see below |
| `flap-recovery` | 5,000 mixed | 4.16 s | 3 | 0 | No relapse, with packet drops |
| `flap-long` | 5,000 mixed | 4.14 s | 12 | 0 | 15 outages of 8 s, with packet drops; 4 exits from sync |
| `gray-link` | 10,000 | 0.10 s | 0 | 0 | Degraded; no throughput lost |
| `cut-from-primary` | 10,000 | 4.46 s | 3 | 0 | |
| `cut-from-secondary` | 10,000 | 4.22 s | 3 | 0 | |
| `partial-cut` | 10,000 | 4.59 s | 3 | 0 | |
| `bandwidth-collapse` | 10,000 | | 0 | 42,788 | The excess is refused; longest request 4.0 s |
| `cut-controller-kill` | 10,000 | 4.34 s | 15 | 0 | Five cuts |
| `empty-disk` | 10,000 | 0.40 s | 0 | 0 | Rebuilt in 6 s |
| `old-disk` | 10,000 | 0.35 s | 0 | 0 | Rebuilt in 6 s |
| `flipped-bits` | 10,000 | 0.33 s | 0 | 0 | Rebuilt in 6 s |
| `disk-error` | 10,000 | 0.36 s | 0 | 0 | Stops after 0.1 s; the others' memory grew by 20% |
| `secondary-loss` | 10,000 | 4.23 s | 3 | 0 | An empty site reaches sync in 56 s |
| `switchover` | 10,000 | 0.19 s | 0 | 0 | |
| `promote-sync` | 10,000 | 4.30 s | 4 | 0 | Promotion takes 1.0 s |
| `promote-async` | 10,000 | 4.25 s | 2 | 0 | Promotion takes 1.0 s |
| `promote-rejoin` | 10,000 | 3.88 s | 3 | 0 | Promotion takes 1.0 s; an empty site rejoins in 5 s |
| `promote-reconcile` | 10,000 | 4.17 s | 2 | 0 | Promotion takes 1.0 s |
| `promote-recover` | 10,000 | 4.24 s | 3 | 0 | Promotion takes 1.2 s |
| `promote-relapse` | 10,000 | 4.30 s | 4 | 0 | Promotion takes 1.2 s |
| `promote-missing-node` | 10,000 | 1.57 s | 1 | 0 | Promotion takes 1.0 s |
| `promote-interrupted` | 10,000 | 8.82 s | 1 | 0 | Promotion takes 0.3 s, after 27 interruptions |
| `random` | 5,000 mixed | | 7 | 14,942 | Longest request 9.5 s |

`flap-short` misses its target of 3.5 s by 0.06 s. It has a margin of about 0.5 s to reconnect and commit the backlog before a switch to async, and 5 cores
are too few for that: they switched in two of ten outages.

On a 32-core machine, with `--rate 60000 --cache-mib 128`, these met every requirement and target, in one run each of an earlier commit:

| Scenario | Result |
|---|---|
| `promote-rejoin`, `promote-sync`, `promote-interrupted` (23 kills) | `no-data-loss`. Promotion takes at most 0.74 s; an empty site rejoins in 6.3 s |
| `promote-reconcile` | Names state 2. Promotion takes 0.87 s, and the export of every missing write 12.6 s |
| `promote-recover`, `promote-relapse`, `promote-missing-node` | Name states 2 and 3; 2, 3 and 5; and 1. Promotion takes 0.74 to 1.75 s |
| `secondary-loss` | Stall 4.5 s; an empty site rejoins in 5.5 s |
| `switchover` | Stall 0.19 s; 3 s in each direction |
| `primary-kill` | Stall 0.32 s |

`overload` pins the servers to half of the cores, measures their peak, and offers three times as much:

| Cluster | Bottleneck | Peak writes/s | Goodput | Slowest refusal | Unknown outcomes | False suspicions | Mode changes |
|---|---|---|---|---|---|---|---|
| 12 [separate machines](version-2-figures.md#separate-machines), with `twinkv bench`, at commit 7f3a4cd | CPU | 132,000 | 125% | 0.5 s | 0 | 0 | 0 |
| 60 nodes on 16 cores | CPU | 141,000 | 96% | **2.5 s** | **167** | **22** | 0 |

The last row misses targets. Each node has a quarter of a core, and falls silent for over a second before it starts to refuse.
The generator also fell 2.1 s behind its schedule.

## Checks of each scenario

These are in addition to the [checks of every scenario](../../docs/internals/chaos.md#checks).

| Scenarios | Requirements | Targets |
|---|---|---|
| `primary-*`, `secondary-kill`, `-pause`, `-disk-hang`, `-slow`, `controller-kill`, `controllers-down`, `rolling-restart`, `reconnect` | No failed operation, no mode change | Stall at most 1.5 s |
| `empty-disk`, `old-disk`, `old-disk-reboot`, `deleted-disk`, `flipped-bits` | The same, and the node gets a new disk epoch | The same |
| `duplicate-process` | The same, and no disk is replaced | The same |
| `disk-error` | The same, and the node exits with the cause | The same; the other nodes' memory grows by at most 25% |
| `node-loss` | The same, and every shard has four replicas elsewhere | The same |
| `repair-primary`, `repair-secondary` | A node that holds `--existing-mb` is rebuilt elsewhere after 10 s, with no failed write. It needs 5 times that on disk | The rate projects 267 GB within 15 minutes, at a p99 of at most 1.5 times steady |
| `gray-link` | The same, and status shows degraded | The same; at most 2% of throughput lost |
| `unmounted-disks`, `swapped-disks` | No intact disk is replaced or changed | |
| `reboot-in-outage` | Every shard serves after `dr confirm-no-promotion`, without `node trust-disk` | |
| `site-bit-flips` | No operation fails, and no store is moved aside | |
| `disk-full` | The node restarts on a full disk. It withdraws, and no operation fails. With `--nodes 4`, puts are refused as `disk_full`, and gets and deletes continue | |
| `startup` | Every shard accepts a write | Within 30 s; idle CPU within 20% of 200 shards |
| `one-per-site` | Only shards without a majority fail | Stall of the others at most 1.5 s |
| `no-majority` | Nothing is acknowledged; requests fail | Memory grows by at most 25% |
| `link-cut` | State IDs 1, 2, 3, 4; writes that span the switch carry 2; async waits for the leases; no failed operation | Stall at most 5 s |
| `state-propagation` | | Each state reaches all nodes in 100 ms |
| `flap-short` | No failed operation, no mode change | Stall at most 3.5 s |
| `flap-recovery` | No failed operation, no relapse | |
| `flap-long` | No failed operation, at most 4 exits from sync | Stall at most 5 s |
| `third-voter` | No failed operation | Every shard protected within 15 s, at most 1.5 times the steady p99 meanwhile |
| `third-voter-flap` | No failed operation; 3 s without or with the link change no voter | Stall at most 5 s |
| `node-then-link` | No failed operation | Stall at most 5 s |
| `only-site-power-loss`, `only-site-restart` | No failed operation once every shard is protected | Stall at most 1 s |
| `cut-controller-kill` | Async is reached each time, after the leases | |
| `power-loss` | No node is rebuilt | |
| `slow-network`, `-packet-loss`, `-disk`, `-cpu` | No failed operation, no mode change | From 3 s on, p99 at most 1.5 times steady; the node declares itself slow at most once |
| `silent-node` | The same | A pause of 200 ms causes no suspicion, and a longer one a stall of at most 350 ms |
| `costly-requests` | The same | p99 at most 1.5 times steady |
| `read-flood` | No failed write, no mode change; reads fail only as `overloaded`, and are served at 90% of their peak | Stall at most 1.5 s; no node suspected |
| `client-storm` | No get of up to 5,000 clients fails at a mode switch, a heal or a node restart, or after a promotion. The descriptor limit sets `client_count` | No get takes over 1 s |
| `overload`, `overload-link` | No mode change; the excess is refused | The generator keeps its schedule; 90% of peak goodput; refusals within 1 s of the scheduled time, and from 2 s on within 100 ms of sending; no unknown outcome; no node suspected |
| `remove-needed-nodes`, `promote-during-refill`, `rejoin-before-export` | The command is refused with its cause, and no disk of the primary site is replaced | |
| `rejoin-incremental` | Every dropped write is exported, and less than half of the data crosses the link. The changes are `--rate` writes a second for `--duration`, and the data is 20 times that or `--existing-mb`. It needs 6 times the data on disk | All link bytes, in both directions, are at most 1.3 times the changes (`link_ratio`) |
| The other `promote-*`, `random` | Promotion needs a fence; the report covers every missing write | Every shard serves within 10 s |

Four processes generate the load of `overload`. One of them keeps a history, and times the refusals.
