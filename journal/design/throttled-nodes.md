# Throttled nodes

## Problem

A node that lost 70% of its CPU time [kept its leaderships](../bugs/throttled-node-keeps-leaderships.md). The limiter starts to refuse 1.5 to 2 s after such an onset, so the roles must have moved by then.
A node that is saturated by its own load must keep them: an earlier rule that moved those [halved the peak](slow-and-silent-nodes.md#a-slow-node).

## The signal

Six nodes with one core each and 2,000 shards, on a machine that other programs kept at a load average of 35 to 130. The ranges are those of samples of 0.5 s.

| Primary node | Share of the time with an overdue tick | CPU time, cores | Its partners' CPU time |
|---|---|---|---|
| 90,000 writes/s | 0 to 3%; up to 15% with pauses of 6% of the time | 0.6 to 0.9 | The same |
| The closed-loop peak, 134,000 writes/s | 1 to 15% | 0.8 to 1.0 | The same |
| Three busy loops on its core | 25 to 91% | 0.25 | 0.55 to 0.9 |
| The same after its handover | 15 to 45% | 0.25 | |
| Paused for 7 of every 10 ms | 7 to 51% | 0.4 | 0.55 to 0.9 |

Tick delay alone overlaps with that of load, and CPU time alone is also low at a node that waits for a peer. Together they separate the cases. The delay persists after the handover, so it also decides the return.
A pause in which the process used no CPU time needs no comparison of CPU times, which covers idle clusters.

| Option | Judgment |
|---|---|
| Hand over when this node has a backlog and its partners have none | Not built. The window of a closed loop gathers at the slowest node, however small the difference |
| Steal time, run queue delay or pressure from `/proc` | They miss pauses and quotas, or count the node's own threads. [Steal time](#steal-time) was added later |
| A thread that spins and measures its gaps | Not built. It starts only while the process runs, and a relieved node stays below its quota |
| **Tick delay and CPU time against the partners' medians** | A verdict 0.5 to 0.9 s after the onset, and 1.6 s in one run; before, 8 to 12 s |

Three refinements followed:

- With several processors the other threads make up for the event loop. A node on three cores that was paused for 70% of the time still used 0.6 to 0.7 against 1.25, close to the limit of 75%. So a backlog with
  less throughput than the partners' also counts. In two runs of three, a healthy node then became slow during the burst of its partner's handover, with 12% of tick delay.
  That rule now needs 20%, and partners without a backlog. Beside a slow partner, every verdict needs a margin of 20%.
- Jitter that had just begun made a node slow before its partners had announced theirs, in the simulation and at a secondary node. A verdict without a backlog now waits 0.5 s, and a neighbor's backlog needs a margin of 15%.
- `TestBusyHostChangesNoRole` pauses all nodes at random. It failed in 3 of 50 seeds, as it had before, because a node that had not paused was blamed for late heartbeats. Ignoring the exchanges that a peer's
  announced pause explains made that 5 of 50: it also lowered the partners' counts. Expecting episodes from the partners' tick delay made it 2 of 50.

## The handover

| Evidence | Change | Result |
|---|---|---|
| 64 transfers a tick need 11 ticks, and those take 100 ms or more | No pacing during a backlog | 667 leaderships move in 0.1 to 0.6 s |
| The verdict can follow the first refusals, and a limit also refuses what would be redirected | No refusals for 3 s, and twice the window | Not measured alone |
| One iteration can outlast the timeout of a transfer, whose repetition waits 1.2 s | A slow node extends that timeout | Not measured alone |
| With pauses of 700 ms a second, the short window holds one pause, which is omitted | A backlog also lowers the margin of the long window | A verdict after 2 s instead of 3 |

## Two throttled partners

Their common shards have no healthy primary voter. A leader in the other site would still wait for one of them. In a site of three nodes those are half of their shards, and with the default scatter width a quarter.
A handover also saves less than we assumed: at the peak, following a write costs about 8 µs and leading it 13, and the node still follows every shard that it has given away.

Two of three primary nodes at 30%, with 50,000 writes/s for 8 or 12 s. The changes are cumulative.

| Change | Failed writes | Longest stall, s |
|---|---|---|
| The verdict alone | 2,416; 22,196 | 5.9; 3.8 |
| No handover to a partner with half of this node's tick delay. Removed: the second node's delay was often still low | 85,674; 29,503 | 7.7; 2.1 |
| A slow node with a backlog drops the entries that no client waits for | 64,540; 0 | 6.9; 5.8 |
| **It also pauses its catch-up, and returns a slow partner's own leaderships** | 0; 0; 0 | 1.1; 4.1; 3.2 |

The long stalls followed a handover to the partner just before that partner's own verdict. A node therefore waits for a heartbeat of its successor that answers its verdict.
Dropping entries and pausing the catch-up are removed, because [the lag delayed failovers](../bugs/postponed-following-delays-failover.md). The measurements here precede that removal.

## Result

One primary node is paused for 70% of the time, in pauses with a mean of 30 ms, at 80,000 writes/s for 10 s. The other nodes pause for 6%. The machine's load average was 80 to 120.

| | Failed writes | Longest stall, s |
|---|---|---|
| dc4230ee, alternately | 178,702; 228,099; 193,804 | 3.3; 6.7; 4.6 |
| This design, alternately | 0; 0; 0 | 4.8; 2.5; 5.6 |
| Two more runs | 0; 0 | 0.6; 2.1 |
| At 70,000 writes/s for 35 s, with and without the others' pauses | 0; 0 | 1.1; 1.5 |
| Two of the three nodes, at 50,000 writes/s | 0 | 2.7 |

Each throttled node handed over once. In the runs with 4.8 and 5.6 s, the latency was above 2 s before the fault, while builds shared the generator's cores. In the run with 0.6 s, the node had
already handed over before the fault: by mistake, a node of a second cluster shared its core. That other node got no verdict, and refused 34,435 writes in 3.4 s. Its partners ran on contended
cores, so their tick delay probably hid its own; that was not traced. The target of 2 s is not met in every run: the verdict takes 0.5 to 1.3 s, and the queue must then be redirected by the throttled node itself.

## Steal time

Signals modelled the fault above, and real hosts behave differently. On 60 virtual machines, one primary node lost 56 to 74% of its time for minutes. Without roles its tick delay was 0 to 8%, so it took them back.
With them it used 1.1 cores by its own count, because the guest counts steal time as CPU time. It had no verdict for 38 s, and refused 58,314 writes.

The kernel's steal time separates that case. These are the medians of a leader's own share of a write, without the wait for a voter, over all 2 s samples of the 30 primary nodes.

| Steal time | Below 10% | 20 to 30% | 40 to 50% | 50 to 60% | 60 to 70% |
|---|---|---|---|---|---|
| 60,000 writes/s | 0.9 ms | 2.3 ms | 5.9 ms | 10 ms | 21 ms |
| 200,000 to 250,000 writes/s | 3.3 ms | 7.7 ms | 22 ms | 43 ms | 120 ms |

A node is therefore also throttled after two seconds above 50%, if that is 25 points above its partners. It stays so above 35%. `TestStealTimeDecidesWithoutLateTicks` and `TestRelievedNodeStaysSlowWhileItsTimeIsStolen` show both.

## Limits

- A quota that the relieved node does not reach is invisible. The node then takes its roles back after 20 s, and hands over again, with twice the wait each time up to 320 s.
- A processor that is slow but always available, or a hypervisor that reports no steal time, is found only by its throughput, and only while its CPU time stays below 125% of its partners'.
- Two throttled nodes of three cannot carry the load in async, where a majority needs one of them: 39,207 of their writes failed at 35,000 writes/s.
- Before cluster version 6, heartbeats carry no load, and only late heartbeats count.
