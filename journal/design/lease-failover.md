# Leases across a controller failover

## Problem

Async may start only after every lease has expired, and the write stall of a link cut must stay below 5 s even if the controller
leader dies during the 4 s wait. A new leader does not know when its predecessor last granted a lease.

## Options

| Option | Worst time from the cut to async |
|---|---|
| The new leader waits a whole lease | About 8.5 s (calculated): the leader dies just before the expiry |
| Commit a suspension of grants, and let the successor count from it (the starting design) | About 5.3 s (calculated): the leader dies just before it commits the suspension, 0.75 s after the cut, and its successor needs 0.5 s and then a whole lease |
| Commit every grant | About 4.6 s (calculated), for four log writes per second on six disks, forever, and an entry's age is still unknown after a restart |
| **Every heartbeat round carries the age of the latest granted request** | 4.64 s (measured, below) |

The last option needs no log write. A grant already needs a quorum round, and a new leader's quorum intersects it. A restarted
controller reports its start time, and the leader takes the quorum with the earliest bound, so one restart costs nothing. The suspension
is then volatile: a successor grants nothing for 150 ms, in which the nodes' reports tell it whether shards are blocked.

`go test ./internal/controller -run LeaderFailure -seeds 10 -v`, in simulated time, the worst of 20 runs each (half restart the leader at once):

| The leader loses power, after the cut | -0.3 s | 0 | 0.4 s | 0.9 s | 2.5 s | 3.5 s | 3.75 s | 3.85 s | 3.95 s |
|---|---|---|---|---|---|---|---|---|---|
| Async is active after | 3.73 s | 4.00 s | 4.03 s | 4.03 s | 4.03 s | 4.19 s | 4.44 s | 4.54 s | 4.64 s |

## Wrong guesses

- Followers first answered with their current bound. But a follower had already replaced that with the new leader's, so a restarted
  controller's start time came back from everybody and the wait began again. The test above failed at 0.9 s. A follower now answers with
  the bound that it had before the term.
- Exchanging ages in both directions on every heartbeat looks simpler, but each hop adds its transit delay, so the bound would creep
  forward for as long as the leader lives. The leader reads each follower once per term.

## What counts as impairment

- "Unreachable" cannot mean "fewer than a majority of secondary nodes answer": with two nodes, one death would change the mode. It means
  that no secondary node is heard, by the leader or by any primary node. Partial failures show up as blocked shards.
- If grants resumed whenever no shard was blocked, shards that unblock briefly with each leadership transfer could renew the leases
  forever. Holding grants for a fixed time after every impairment would instead let the leases lapse after a 3 s outage. So grants resume at once,
  unless impairments less than 1 s apart have lasted a whole lease.

## Known limit

The lease wait counts from the last grant. If the leader dies just before a 3 s outage, that grant is up to 0.75 s older than the outage,
and the two faults together can cause a switch to async.
