# Catch-up doubles the latency of writes on nodes without spare CPU (open)

**Found by** [the outage runs](../runs/outage-latency.md) on two-core machines.

**Cause.** A source sent its backlog within 30 s, or at 20 MiB/s, however late its writes were. It now yields (`TestCatchUpYieldsToLateWritesWithoutStarving`), and
the backlog is [cheap to send](../design/ranges.md) and [kept apart from the writes](../design/isolation.md). [A cheaper async mode](../design/async-cost.md) did not lower the ratio, which is still above 2 at 80% of the peak. The rest of this entry is the earlier attempt.

**Attempt.** We let the source yield down to a rate that just finishes, and shrank its responses to match. Three primary nodes shared one core and three secondary nodes another,
with 9,000 `payment-lifecycle` operations/s and a backlog of 820 MB. Other programs kept the load average between 30 and 139. Each ratio is one run: the median of the seconds' p99, relative to sync before the cut.

| Required rate | Catch-up | Its worst 10 s | Heal to sync, s | Failed operations |
|---|---|---|---|---|
| Unchanged | 4.0, 2.3, 2.7, 2.8 | 6.9, 3.3, 3.7, 4.2 | 33, 31, 33, 31 | None |
| Twice the growth of the log | 5.5 | 6.7 | 27 | None |
| 1 MiB/s plus 1.5 times the growth of the pulled shards, in entries | 2.1, 2.2 | 5.8, 3.6 | 69, 67 | None |
| The same in bytes | 2.0, 2.5, 1.9, 3.2 | 5.3, 7.0, 6.3, 86 | 125, 133, 122, 147 | 0, 0, 0, 31,136 |
| The same, and a busy source makes up for late iterations | 3.4, 4.1, 2.5 | 31, 125, 6.7 | 124, 166, 112 | 12,950, 37,372, 0 |
| Control without a cut | 1.1 | 2.0 | | None |

One more pair ran at load averages of 4 to 11. The unchanged code had 4.0, and 6.3 at worst, in 33 s. The last variant had 2.8 and 5.7 in 136 s.

At 6,000 operations/s the unchanged code had 1.5 in 22 s. The last two variants had 0.7 (after a disturbed baseline), 2.3 (with 30,519 failures) and 1.6, in 57 to 127 s.
At 5,000 the unchanged code had 1.3 in 28 s. At 15,000 the last variant finished a smaller backlog in 71 s, with a ratio of 10 and 43,625 failures. No run had an unknown outcome.

**Why it failed.** The primary core was 56% busy in sync, about 80% in async with third voters, and 85 to 99% in a slowed catch-up. Any rate that finishes must exceed the writes, and takes nearly all of the rest.
The attempt quadrupled the time in which writes are in one site, and did not keep the promise, so it was dropped.

**Not tried.** Refusing writes because they are late. The p99 includes failed operations and their retries, so refusing over 1% cannot lower it.
