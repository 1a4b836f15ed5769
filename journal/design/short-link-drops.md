# Staying in sync through a real 3 s drop

## Problem

On 60 machines, one of three real 3 s link drops started async 0.7 s after the link was back, with 89 shards still blocked. The simulation never showed it,
because its frames flow again within 200 ms of a heal.

The last lease expires 3.8 to 4.0 s after a cut. That leaves under a second for a new connection on each lane, a heartbeat exchange, a log write and a
controller commit to attach again, a probe and its rejection for each shard, and 3 s of writes. TCP's backoff was the first suspect, but the transport already
dials every 100 ms beside a stalled connection. One handshake that loses a packet does cost 1 s.

## Options

Only the last was built.

| Option | Judgment |
|---|---|
| A longer `async_after` | Every real cut would stall longer, and that is the number that matters most |
| A faster reconnection | Worth having, but a lost packet or a busy machine would still decide the mode |
| Grant leases as soon as the site is heard | A link that returns for a moment would add a whole lease: 7.5 s |
| Wait while the number of blocked shards falls | It does not fall while a handshake times out |
| Delay the switch by up to 1.5 s if the site has returned, and grant nothing | Chosen. Waiting longer is always safe, and a cut that lasts is not delayed |

The cost: a site that returns only in part, within those 4 s, stalls its blocked shards for 5.5 s instead of 4.

## Measurements

8 processes with TLS in a network namespace, 2,667 shards, 8,000 `payment-lifecycle` writes/s, and nftables dropping the link's packets once in 11 s. The machine's load average was 40 to 90.

| Build | Drops | Switches to async | Failed writes | Longest stall |
|---|---|---|---|---|
| Before | 8 of 3.55 s | 1 | 0 | 4.02 s |
| After | 16 of 3.55 to 3.6 s | 0 | 0 | 4.16 s |
| After | 30 of 3.05 s | 0 | 0 | 3.39 s |

On 8 + 8 two-core machines, three drops of 3 s stalled writes for 3.4 to 3.56 s and kept sync. A real cut there stalled them for 4.21 s.
`TestShortDropsWithSlowReconnectionKeepSync` holds the foreground lanes back by up to 1.3 s after each of 30 drops, and fails without the change.
