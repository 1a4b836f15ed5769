# A status that claims no more than the replicas hold

## Problem

Status derived safety from the mode. On 8 real processes with 256 shards, dd09ec1 showed this:

| Fault | Shown |
|---|---|
| Both secondary nodes of 128 shards wiped, and again after their restart | 0 writes in one site |
| Both primary nodes of 128 shards wiped | 0 writes in one site |
| Link with a p99 of 40 ms | Link up |
| Link cut from the primary to the secondary | Link up, round trip 0.0 ms |
| Secondary node after the primary had gone to state 2 and died | State 1, which gives a false verdict as fence evidence |

Sync says where a write went when it was acknowledged. It does not say that those disks still exist.

## The count of writes in one site

It was the lower of two numbers: the writes acknowledged in one site since the last sync mode, and the leaders' lag in
entries. The first is no bound. It misses all data of a lost disk, and a crashed node's writes since its last report.

- **Keep the counter while it is provably complete.** That needs no restart, no silent node, no new disk and no new
  controller leader. Without those the lag is already exact, so the counter would gain nothing. Not built.
- **Use the lag alone.** Chosen. After 20,000 writes behind a cut it shows 20,000. The cost is a loose bound after an
  election behind a cut: the new leader knows no match index, and counts the whole log.
- **Start a new leader from the retain index.** Tighter, but false for a member added since. Not built.

A wiped node that is down looks like one that is cut off. Calling every unreachable copy unknown would remove the count
during a link cut, its main use. So version 2 kept the count while the whole site was unreachable outside sync mode, and
redefined it there as the writes that never arrived. That was wrong: with the secondary site destroyed, every write is in
one site, and the headline said "Up to 1 acknowledged write in one site only". The simulation's check had the same exemption.

| Option | Judgment |
|---|---|
| Count the whole log of an unconfirmed shard | A true bound, and useless during a link cut |
| Keep the field, and qualify the headline | Scripts and the metric still get a false bound |
| Two fields with one meaning each | Chosen. `single_site_write_count` is unknown while any shard is unconfirmed, and `unreplicated_write_count` has the lag. The simulation checks both in every mode |

## The shard map

The dashboard asked every node over gRPC, a path that the replication traffic does not take, so it saw nodes behind a cut
link. Leaders now send each shard's condition in their report, only while the controller lacks that version. The steady
state sends nothing. The merged map also caps the sum of serving shards, in which an old and a new leader could hide an
unavailable shard.

## Handovers

One sample, 10 s after a promotion from single replicas, showed 85 of 256 shards unavailable: the leaderships of one of three nodes. Six reruns on real
processes, polled for 25 s each, showed none. Pausing a node for 1 s gave exactly 85 for about 0.1 s, five seconds later, while a write to every shard succeeded.
The node was getting its leaderships back, and the old leaders had reported before it. That the first sample had this cause is an inference.

| Option | Judgment |
|---|---|
| A new leader reports at once | Shortens the gap to one tick, and does not close it |
| The old leader keeps counting the shard | Its counts also drive mode switches and moves |
| The status keeps the report from before a handover until it expires, for the shards that no other names | Chosen. No claim gets older than `ReportTimeout` |

`promotion_ready` dropped during the same gap. It now uses those reports too, if they show no lagging or unconfirmed shard. That was not enough: a new leader
also counts as lagging until the other site answers it. A leadership that leaves a node and returns between two of its reports can still show as unavailable once.

## Restarts

The dashboard showed unavailable shards during a rolling restart. On real processes with 3 s between the stop and the start, polled every
20 ms, it never did. With an immediate start, the simulation showed 4 of 12 shards in its first seed. There were two causes:

- A node that transferred its leaderships and restarted between two reports left no handover, because a new process cleared the session.
- The shard map ignored handovers, so it could be red beside a count of 0.

With both fixed, 100 seeds of `TestRollingRestartShowsNoUnavailableShard` pass.

## Advice and old verdicts

Directly after a promotion, shards elect leaders and the new controller has heard no node. The advice for any unavailable shard was then `dr import`.
A timer on the unavailability was rejected: a large removal can keep one shard busy for longer than any constant. The advice now depends on
evidence: a restart only if a storage node has been silent for 2 s or its disk has stalled, and `dr import` only in `waiting_for`, for shards without a replica.

The verdict of the last promotion stood in green above the headline for the whole generation. It is now below it, neutral and dated, and
without the sentence "No acknowledged write is lost".

## What the simulation found

`test/sim/check_status.go` compares five statuses a second with the replicas and the frames really delivered. Its first
version failed 13 of 200 fault seeds. Two causes were in the new code:

- A process that had never heard a controller counted as answered while its monotonic clock was small.
- A new leader presumes that its members are current, so the shard counted as protected.

The check was also wrong. It sampled connectivity every 20 ms, and required all of a shard's connections and its
leadership at one instant. No failure detector can promise that on a flapping link. It now requires each fact within the bound.

Reading the code for that bound showed two more faults, which `TestStatusAfterPause` reproduces. A resumed controller took
queued reports as fresh. A resumed node discounts its pause, and reported peers that had been dead for 10 s. Both now wait
out one timeout before they claim anything.

With those fixes, 700 fault seeds and 700 promotion seeds violated no status claim. Seven of the promotion seeds ended early
on other checks.

A later sweep of 600 fault seeds and 600 promotion seeds found one more false claim. A resumed node counts no serving shard, but still lists its earlier ones. The status
takes the lower of the summed counts and the merged lists, and an election in another shard inflated the sum at that moment, so both were too high.
The list of a node that counts no serving shard is now ignored.
