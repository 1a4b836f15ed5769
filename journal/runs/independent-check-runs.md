# Runs of the independent check

Both runs are of commit 018400a, with 60 storage nodes, 6 controllers, 20,000 shards, and the default settings except for `recover_after = "3s"`.
The [README](../../test/independent/README.md) of the check has the commands.

| | One machine | Separate machines |
|---|---|---|
| Hardware (AMD EPYC) | 11 cores for the servers, 2 for the recorder and 1 for the link emulator. Other clusters run on the remaining cores and share the one disk | 12 virtual machines of 2 cores for the servers, with mutual TLS, and one of 4 cores for the recorder. Their traffic passes through tunnels on the same cores, and their speed varies |
| Duration; actions a second | 31 min; 1,000 | 13 min; 2,000 |
| Calls: Go client, gRPC, HTTP | 1,511,895; 365,918; 321,601 | 1,283,599; 295,897; 224,614 |
| Acknowledgments: sync, async, sync-recover | 756,777; 359,177; 52,759 | 598,530; 256,337; 44,763 |
| Faults | 88 scenarios of 36 kinds: killed and paused nodes and controllers; empty, old and bit-flipped disks; a cut, one-way, flapping and gray link; lost sites; drain; switchover; five faults at once | 12 power losses: 4 of a machine, 6 of a site, 2 of both sites. 15 partitions, between and within the sites, 4 of them one-way. 20 s of packet loss, reordering and duplication. A paused machine. A clock that jumps by an hour and back |
| Promotions: `no-data-loss`, `possible-data-loss` | 11; 18 | 2; 2 |
| Acknowledged writes that promotions drop, all reported and exported | 26,283 | 25,152 |
| Longest get or write: Go client, gRPC, HTTP | 9.2; 8.3; 8.3 s | 9.6; 9.3; 8.9 s |
| Violations | None | None |

The longest durations omit scans, and gRPC and HTTP calls that overlap a fault which leaves a node paused, powered off or unreachable. For those a caller
[needs its own timeout](../../docs/using/guarantees.md#limits). On one machine no call of any kind exceeds 10 s. On separate machines these do:

| Calls above 10 s | Longest | Why P5 allows them |
|---|---|---|
| 2,594 gRPC and 759 HTTP calls | 15.0 s, the recorder's timeout | They overlap such a fault |
| 4 scans of the Go client during power losses, and the final scan of all keys | 13.5 s | They have several pages, and each page is a request |

The power losses drop unsynced writes in the page cache but keep direct writes, so they test the applied state, not the sync of the write-ahead log.

## Judged cases

| | Promise | One machine, separate machines |
|---|---|---|
| P1 | Every write acknowledgment carries the state ID that it committed under | 2.4 M, 1.8 M |
| P2 | A write acknowledged in sync mode, or that requires both sites, is on a voter in each site. Losing a site loses none | 2.1 M, 1.6 M |
| P3 | Reads and writes of a key are linearizable in every mode | 3.6 M, 2.8 M |
| P4 | Nothing commits without a majority, except through a forced recovery | 31 k, 38 k |
| P5 | A request ends within `max_write_stall` (10 s), with success or an explicit outcome | 4.4 M, 3.6 M |
| P6 | The secondary site never promotes itself. An operator fences the primary, then promotes | 33.9 M, 3.6 M |
| P7 | Promotion reports no data loss, or the state IDs whose writes may be missing | 1.1 M, 873 k |
| P8 | The cluster reports sync only after every shard has caught up | 584 k, 733 k |
| | A `not-applied` write never takes effect | 110 k, 107 k |
| | A version is never reused, also across promotion | 34.8 M, 4.2 M |
| | A request ID applies once and returns the first result | 36 k, 31 k |
| | A write is applied only if its conditions hold, and fails only if one does not | 902 k, 719 k |
| | A transaction is atomic, and a page of a `{tag}` scan is a snapshot | 592 k, 453 k |
| | A scan returns each key once, and in order within a `{tag}` | 1.7 M, 1.3 M |
| | Damaged data is never served | 1.7 M, 1.3 M |
| | A request beyond a size limit is `not-applied`, and one at the limit is accepted | 1.4 M, 1.1 M |
| | `dr reconcile` exports every acknowledged write that a promotion dropped | 36 k, 35 k |

## Late deadlines on starved machines

Five nodes on a 2-core machine are starved when its isolation from the other servers ends, and calls there have ended up to 2 s after their deadline, at 10.1 s.
A profile shows no idle time for about 2 s: each node gets about 0.2 cores, a third of that goes to TLS handshakes, and a runnable goroutine waits up to 0.6 s.

## With the new promises

Both runs of f28903a passed at the first attempt (docs/using/guarantees.md). The one on one machine shared its cores with test suites, at a load average of 40 to 55,
and its longest call took 9.1 s. That does not show that starvation is harmless: a short run on a busier machine had 10.05 s (`independent-check-coverage.md`), and five
nodes on a 2-core machine were not tried again. The store on separate machines fitted in memory. Five product fixes followed these runs, so both need repeating.
