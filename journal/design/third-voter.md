# A temporary third voter

## Problem

Without the other site a shard needed both primary voters. On 60 machines at 60,000 writes/s, one reboot behind a cut link stopped 1,333 shards and failed
136,000 writes. After a fire that state lasts for weeks.

## Log-only or full

Both ran on 8 processes with 2,667 shards (667 leaders a node) at 4,000 writes/s. The full variant is the same code with one assignment removed from
`observeRetain`, so that the new member pulls an ordinary snapshot. One run each, on a shared 32-core machine at a load average of 52 to 65: times and
sizes are usable, latencies are rough.

| Data | Third voter | Cut to protected | p99 of the worst second, before and meanwhile | Growth of the primary site's disks in 18 s |
|---|---|---|---|---|
| 42 MB | log-only | 9.7 s | 19 and 32 ms | 408 MB |
| | full | 10.0 s | 18 and 48 ms | 615 MB |
| 420 MB | log-only | 9.1 s | 13 and 23 ms | 272 MB |
| | full | 11.2 s | 21 and 60 ms | 725 MB |

At these sizes the timer dominates. By calculation, a node that takes half of 267 GB at the in-site limit of 128 MiB/s needs 17 minutes. So the voter
starts log-only. What that gives up: after a second failure the shard has one copy of its data. Therefore a dead primary node is repaired after 35 s outside sync
mode, and a voter that outlives `repair_after` copies the data in place. The 35 s is a compromise: a longer reboot starts moves that were not needed, and in one run the
rebalancing afterwards took 80 s.

## Choices

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| How does a replica know that it has no data? | Its configuration: a truncation or its own removal would make it pass for an empty full replica. A bit of its ID: it could not become full in place, which a site of three nodes needs | A flag in the applied state, which travels with every snapshot and log description |
| Does it count as its site in sync? | Yes, as the starting design had it. A write on it and the secondary voter survives the loss of the secondary only if a primary disk returns as well. After a switchover, a promotion would have to merge two logs | No. That schedule cannot arise, and the verdict needed no change. With both primary replicas down the cluster goes async |
| How does a shorter full voter get its entries? | A transfer outside Raft | It wins the election, replicates and hands over. Spin finds a deadlock without that |
| How does the vote cross sites? | Promote, then demote, as a switchover does. Four voters need three, so the new member could stop the shard | One joint step |
| What starts it? | The absence of a node | 5 s without protection, which also covers a gray link, a long catch-up and a refill |
| Who picks the host? | The controller | A function of the topology. A leader contacts six candidates, and only when it needs one |

## What failed

- The planner of repairs counted a majority in the layout. With one replica and a third voter it saw none, so it never repaired the shards that needed it most.
- A voter that sent heartbeats and acknowledged nothing counted as protection until it was 1,024 entries behind. It is now stalled after five retries.
- "A bounded log" was first read as "subject to the archive limit". Ordinary random seeds passed (900 of 900), because few faults outlast the timer. A sweep that starts
  with a long fault lost a shard in 3 of 1,100 seeds: the limit trimmed what the absent voter lacked, and the only full copy was damaged. A full replica's archive
  only saves a snapshot; this one is a copy of acknowledged writes. Sparing only complete archives was not enough, since a restart forgets the retain index.
  The archive is now bounded by the repair, not by a size.
- Reading the code for those seeds showed that a restarted voter could also restart its log at an entry that it held. The model allows a restart only beyond its log.
- The first model deadlocked, wrongly: it omitted that a voter whose demotion is uncommitted still campaigns. With 5 entries it has 13 million states and no
  violation.

## Pacing

At the usual 64 steps a tick, 667 leaders were protected 7.7 s after the cut, and the worst second's p99 rose from 9 to 36 ms. Two alternating runs each of a quarter of that
pace, and of skipping the flush when a voter joins, differed by less than the machine's noise. The steps now run at a third of the pace, since the time is available. That the p99
stays within 1.5 times the steady one is not shown.

Planning was a cost too. A shard that waited for its turn was planned in every tick: without that, the worst p99 at 3,333 leaders a node was 63 instead of 152 ms, in one
run each. And a shard with a third voter never matches its layout, so every write planned it again. Both now keep their last result.

A run on 60 machines showed two leadership moves that only hurt. When the link returned, leaders handed over to a partner that had seen it first; that rule no longer
applies in async mode. A returning node got leaderships while it still pulled its backlog, with stalls of 2 s; it now gets them afterwards. These causes are inferred from
the timeline, and the run has not been repeated.

## Slow nodes

A second run on 60 machines had slow nodes. The causes below come from its logs, and simulation tests reproduce them. That run has not been repeated.

**Protection took 16.5 s**, with a plateau at 1,566 shards. Three nodes declared themselves slow 7 to 8 s after the cut, during the steps, and handed over. The 5 s timer
belonged to a leadership, so each successor waited again, and first removed the learner that its predecessor had added. The timer now starts when the voter was last
heard. The first suspects, the two machines that were slow later, were not marked slow at that time. Treating a log-only learner as proof of an expired timer was rejected: a
new leader would undo a withdrawal. So a handover still restarts the timer if the missing voter keeps echoing heartbeats.

Reading found three more waits. The steps took 4.9 s at 1,334 leaders and 3.2 s at 667; their pace is now proportional. A degraded node was never a host, even if it was the
only one. A transfer that waited for its target's backlog blocked the addition of the voter; the addition now comes first.

**A restart stalled writes for 1.7 s.** The partner led both nodes' shards and had declared itself slow. Its handover was urgent, which bypassed the pacing and the wait for
the backlog, so up to 1,334 leaderships could move 0.4 s after the restart. Third voters were not being withdrawn. A slow leader still commits, so its handover is now paced,
and needs a successor that has been healthy for 5 s and pulls nothing. Only requests and notices show that: with responses too, a slow node that pulls would never hand over.

## A lost write, found by review

The review is model-labelled. The partner stops acknowledging but is less than 1,024 entries behind, so writes commit on the leader and the third voter. That voter's node is drained.
Its successor's log starts after those writes, and the leader and the two third voters are a majority of both configurations. The old one was then deleted, with the second copy.
Losing the leader's disk lost acknowledged writes. A log-only learner is now removed only once two members with data hold the latest configuration entry
(`TestReplacedThirdVoterKeepsSecondCopy`). The Spin model was not extended to this schedule.

## Stalls during a one-site repair

On 60 machines, a repair behind a cut link stalled the writes of a few shards for 3.5 to 7.2 s. A replica dropped all Raft messages from the start of a snapshot install until
the end of its flush. Where the repair's destination was the third voter, every commit needed that replica. It waited for the running flush and then for its own.
A replica that pulls a state while it votes now accepts its current leader's appends during the install. It applies nothing meanwhile, so they have the same result as appends
that arrived earlier. A log-only snapshot still suspends the replica, because it may discard the log.

With the flush blocked for 3 s, the stall was 3 s, and is now below the probe interval of 0.1 s (`TestThirdVoterAcknowledgesDuringInstall`). In 6 simulations with 64 shards,
transfers at 128 KiB/s, flushes of 0.8 s and a slow node, it fell from 1.4 to 1.6 s to at most 0.2 s. Those showed no stall from the pull queue, the shared install flush or an early promotion.
The run on 60 machines has not been repeated, and did not record flush durations. Its two longest stalls ended 8 s apart, which is the delay of the shared flush, so a second cause is possible.
