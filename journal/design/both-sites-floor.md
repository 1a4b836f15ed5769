# The floor

## Problem

Outside sync mode, a request that required both sites appended a pin to its shard, and a consistent promotion kept that shard's writes through the pin. With mixed
requests, five of five async outages gave no consistent state. One failed scan of an empty prefix exempted 854 of 1,024 shards. A snapshot read appended no pin, so a
promotion removed values that it had returned. A promise about one shard and a return to one snapshot contradict each other, unless the promise is about a snapshot.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| Who computes the floor? | The controller leader, from the reports that already had each node's complete snapshot. It keeps no state, and sync mode needs no further message | The snapshot coordinator, or all secondary nodes: new heartbeats between nodes that share no shard, and a second definition of the majority. In return, the floor would advance without controllers |
| Which replicas must hold it? | Both in the secondary site, except one that is down, is being rebuilt, or is below the floor | Either one: a promotion without that node must refuse, throughout each catch-up. Always both: one dead node would stop every such request until its repair |
| Where does a response wait? | In one queue of the node, after it has left the load limiter and its leadership | In the shard's queues, as with pins: waits of a second look like overload, and a leadership transfer would make outcomes unknown |
| When is it stale? | When it lacks the epoch that the node had 3 s ago | The snapshot's time, which is another node's clock. The distance to the newest snapshot, which is zero when rounds have stopped |
| Cluster version 2 | No floor, so such requests are refused outside sync mode. A promotion still reads the pins of old leaders, and refuses to remove a pinned write | Writing pins until the upgrade ends: two mechanisms |
| A round on demand | Not built | It would save about 0.5 s of the mean wait, and delay ordinary responses more often |

In sync mode a response no longer compares its index with the secondary voter's. Every entry that such a leader knows to be committed is in both sites.

A silent node counts as down only once a majority has been up for 3 s. After a heal, the nodes that reconnect first could otherwise raise the floor above the others.
Two faults in the secondary site can still make the floor unreachable: one node is cut off while it advances, and its partner is lost with the primary site.

## A restarted secondary site

Three things were missing, of which the first guess named only admission.

| Missing | Now |
|---|---|
| Admission | After 2 s without a controller, a node that is not fenced serves snapshots and nothing else. A snapshot never changes, so an old disk cannot give a wrong answer |
| The shard map, which nodes did not store | Secondary nodes store it, at most once a second |
| The commit indexes | A read commits the replica's entries below the stored complete epoch. Saving them when the link fails would not cover a power loss of both sites |

The last one needs every entry below a complete epoch to be committed. By the code, that was false for a replica with the tail of a deposed leader, which learned the
epoch of the next committed entry from a pull. It now ignores that epoch until the tail is gone.

## `secondary_snapshot` during a catch-up

A node reports the minimum over its replicas, and half of those are learners. They heard of their voter's progress only every 16 KiB, which is more than the whole backlog of a
small shard. A voter now also sends a notice when its epoch has risen, at most once a second for each shard, and passes on the epoch of its next entry.

`TestConsistentPromotionDuringCatchUp -shards 20000 -chains 96 -link-mbit 130 -backlog 30s -remaining-percent 3`, with a status every 2 s, on a shared machine with a
load average above 30. Each row is one run, with a backlog of about 200 MB. The figures are the seconds of load that `secondary_snapshot` has.

| Version | About 150 MB left | About 85 MB left | About 45 MB left | Catch-up took |
|---|---|---|---|---|
| No notice for epochs | 0 | 0 | 0, as at 7 MB | 44 s |
| A notice within a second of the last is dropped | 0 | 0 | 10 | 32 s |
| It is deferred | 8 | 22 | 42 | 92 s |

In the second version, the oldest voter of a node was at epoch 30 while 1% of its learners were at 12 or below. Their voters had pulled two slices within a second, and were then
too far ahead to get a third. The last run also had a new rule for the catch-up budget, and stayed near 20 MB for 50 s under load. The two changes were not separated.

## Faults that shifted schedules exposed

- After a heal, a controller that heard the other site first took over the leadership, which restarted the wait for sync-recover. `TestShortFlapsDoNotDelayRecovery` failed in
  13 of 60 seeds before the floor, and in none of 60 after the correction.
- A replica with an unreadable range counted itself as the source of its next copy, and discarded the range while the only other replica was damaged.

## A report belongs to its topology

A sweep of 27,000 seeds found one both-sites acknowledgment of an entry that no secondary replica had. Both secondary replicas of a shard were dead, and the
controller assigned it to another node. That node's last report listed no missing shard, because it did not know of the assignment yet, so the floor jumped past the
entry. A report now names the topology version of its layouts. The controller waits for a current one from each node that is up, and ignores older ones of the others.

## Two failures on real processes

- Eight concurrent both-sites scans failed once in `TestConsistentPromotionAfterBothSitesRequests`. With 32, the cause showed: a page keeps its scan slot while it waits for the floor,
  so the others are refused as overloaded. Skipping the client's limit only moved the refusal to the node. The test was reduced to three scans until the [wait was deferred](#one-wait-for-a-page).
- A restarted secondary node sometimes refused a snapshot that it held. Its log had a commit index above the flushed state, and nothing applies entries while a node takes no part in Raft.
  A snapshot read now does. Applying them once, when the node starts to serve only snapshots, would be simpler.

## One wait for a page

| Option | Judgment |
|---|---|
| An ordinary scan, and then a both-sites read of every shard | Not built. It visits 20,000 shards twice, and queues a waiter for each |
| The node releases its slot, and waits with its merged page | Not built. The client keeps its slot, and waits again in each of its rounds |
| Create a snapshot after the scan, and wait until the floor has it | Not built. It omits the check of the primary site's copy, and adds a round in sync mode |
| **Each read returns its epoch at once. The finished page waits with one ordinary read of the shard with the highest** | Chosen. It needs no new kind of wait, and covers unordered scans |

A client does not know the cluster version, so it asks with a bit of the request's tag, which an older node ignores. The test has eight scans again, and another has 64.
Adding that bit showed that the earlier one, for expiry times, had made every cancellation of a node scan miss its tag.

## A node that stalls at the floor

The floor passed a node that was down, blocked or below it. A node that was up and received nothing stayed exactly at the floor, and held it for good, with the history and all
both-sites requests. It now counts as failed after 10 s without a new snapshot while the site has a later one, which replaces the rule for a blocked catch-up. Passing it at once would let the floor follow the faster replica in
every round, and a promotion without that one would refuse.
