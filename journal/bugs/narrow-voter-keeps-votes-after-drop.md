# A voter with a narrow path kept its votes after a link drop

**Found by** a model-run independent test of [the fix for drops of a busy link](drop-of-busy-link-refuses-writes-or-starts-async.md), which caused it.

**How it showed.** 6 nodes carried 64 Mbit/s of writes on a link of 1 Gbit/s. During a drop of 3 s, the path to one secondary node fell to 6 Mbit/s.
Async started in 7 of 7 runs, each with 32 to 98 `overloaded` writes. Before that fix, async started in 2 of 7 runs, and no write failed.

**Cause.** For 15 s after an outage, each acknowledgment counted as a response to a probe, however few bytes it covered. The comparison with other connections began only after 5 s, and the shards counted as blocked after 3.6 s.

**Fix.** Each node measures the mean rate at which a backlog has crossed, and announces it to its site in the padding of its probes, where earlier releases ignore it.
A voter is degraded if it has been late for 1 s right after the outage, no other peer of its site is late, and a connection that is punctual again was three times as fast.

| Option | Result |
|---|---|
| Ignore acknowledgments, as before | 2 of 3 runs started async. It also brings back the earlier bug |
| Ignore them only for a slow voter | Not built: it acts after 2 s, like the first option |
| Compare only the connections of one node | 3 of 3 runs started async and failed writes. Each leader had only one busy connection |
| Compare those of the whole site | 0 of 6 runs started async or failed a write |

**Test.** `TestVoterWithNarrowPathAfterDropIsReplaced` fails without the fix.

**Drops with writes at 70% of the link**, in the order of the runs, on 32 shared cores:

| Build | Link | Drops | With failed writes | Mode changes | Load average |
|---|---|---|---|---|---|
| With the fix | 100 Mbit/s | 5 | 0 | 0 | 128 |
| With the fix, beside builds and a second cluster | 1 Gbit/s | 4 | 4 | 3 | 264 |
| Without | 1 Gbit/s | 3 | 0 | 0 | 251 |
| With the fix | 1 Gbit/s | 3 | 0 | 0 | 212 |

In the second row, no leader degraded a secondary node until 28 s after the start of the last drop, so the new rule did not cause those failures.

**Open.**

- The slowest write took 4.9 to 7.2 s in the 6 runs, although the voter was degraded 1.4 s after the link's return in the two whose logs were read. The cause was not examined.
- If no other connection across the link has a backlog, nothing rules out the link, and the voter keeps its votes for up to 15 s.
