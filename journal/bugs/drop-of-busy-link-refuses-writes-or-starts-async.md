# One drop of a busy link refused writes or started async

**Found by** a model-run independent test, with 6 nodes, 256 shards and drops of 3 s at random phases.

**How it showed.** With writes at 70% of the link, 19 of 20 drops failed writes at 100 Mbit/s. At 1 Gbit/s, 8 of 8 started async. At 30%, 100 drops at each rate did neither.

**Causes.**

1. No acknowledgment counted as a response on the data path. An [earlier fix](backlog-of-drop-crosses-link-twice.md) omitted those in lazy frames, to exclude learners. But that flag means that the receiver has nothing to sync, which holds for every acknowledgment.
   A voter whose probe waited 2 s behind the backlog was degraded, and the backlog crossed again to the learners. The earlier test's backlog took 1.9 s.
2. A checkpoint logs all unapplied entries again in one burst. At 1 Gbit/s that alone was up to 12 batches, and a node refuses writes above 8. It happened on tmpfs, and each traced refusal of this kind fell within a checkpoint.
3. The transport dropped frames above 32 MiB for one connection, and a leader had about 85 MiB to send. A shard whose probe was dropped needs further passes through the backlog, and counts as blocked after 6.6 s.

**Fix.**

1. The leader takes the sender's role from the shard's configuration, so nothing changes on the wire. A voter's acknowledgments count while another peer of its site is late too, or for 15 s after both have become reachable.
   Counting them always was tried first. A voter with a fifth of the bandwidth that it needed then kept its vote.
   One of 20 simulated drops still swapped the voters, through the timeout of 0.6 s for the only late peer. It is now 2 s in the first 5 s after such an outage. The runs below precede that change.
2. Backpressure omits the batches that a checkpoint has opened.
3. In sync, the connections across the link share 256 MiB more.

**Tests.** `TestVoterThatAcknowledgesBacklogKeepsVotes`, `TestOnlyNewEntriesCauseBackpressure` and `TestOnlySyncFramesAcrossLinkShareLargerBacklog` each fail without their fix.
`TestSecondaryVoterThatAcknowledgesSlowlyIsReplaced` passes before and after, and fails if acknowledgments always count.

**Runs.** The data was on tmpfs. Of the writes, 90% (100 Mbit/s) or 99% (1 Gbit/s) were rejected conditional puts, whose values cross the link. Each drop came 0.5 to 2.5 s after the previous backlog had ended, unless stated. Other work shared the 32 cores.

| Fixes | Link and writes | Drops | With failed writes | Mode changes | Load average |
|---|---|---|---|---|---|
| 1 | 100 Mbit/s, 70% | 8 | 0 | 0 | 78 |
| 1 | 1 Gbit/s, 70% | 3 | 3 | 3 | 84 |
| 1, and a form of 2 that marked no batch | The same | 2 | 2 | 2 | 94 |
| 1, 2, and a fixed bound of 256 MiB | The same | 4 | 0 | 0 | 82 |
| All | The same | 8 | 1 | 0 | 65 |
| All, stopped early | The same | 4 | 3 | 2 | 296 |
| All, stopped early | 100 Mbit/s, 70% | 7 | 3 | 2 | 311 |
| All with prints, stopped early | The same | 3 | 3 | 0 | 377 |
| All | 100 Mbit/s, 30% | 100 | 0 | 0 | 239 |
| All, with the timeout of 2 s | 100 Mbit/s, 70% | 58 | 1 | 0 | 178 |
| The same, and 7 s more between the drops | 1 Gbit/s, 70% | 48 | 6 | 5 | 183 |

The last two series waited up to 60 s before each drop for a load average below 150. Two of their seven failed drops had one below 120, so a shortage of CPU is not proven to be the only cause. No run lost a write or gave a wrong answer.

**Cost.** Up to 256 MiB more memory on a leader during a backlog in sync, and one lookup in the configuration for each acknowledgment of a learner. The CPU time was not measured.
A voter that is slow by itself within 15 s after a link outage keeps its vote until then, unless another connection rules out the link. That was [a regression](narrow-voter-keeps-votes-after-drop.md) at first.
If the link returns far too narrow, more writes end as `timeout` with an unknown outcome, and fewer are refused. With values of 1 MB and a link that fell from 1 Gbit/s to 60 Mbit/s, a model-run test counted 11, 42 and 20 timeouts, against 0, 11 and 3 before. The totals of failed writes were similar. The suspected cause is the suspension of the byte window during a drop, which was not verified.

**Open.**

- The backlog of a drop counts as saturation for 6.6 s after its end. A further drop in that time does not suspend the byte window, and writes can be refused: `TestKnownIssueDropSoonAfterBacklogRefusesWrites`.
  No fix was tried. Without that rule, the backlogs of successive drops would add up, and start async instead.
- The slowest write of a drop at 70% takes 5.4 to 6.7 s, and a shard counts as blocked after 6.6 s without a commit. With ten runnable threads for each core, the backlog crossed more slowly and async started.
- Secondary nodes can mark a primary node as degraded, because the responses to their probes wait behind its backlog. That was seen in the logs, and its effect was not examined.
