# A catch-up gave more work to sources that were all busy

**Found by** the [measurement of the catch-up](../design/async-cost.md#the-final-build-on-a-quiet-machine), as a regression of the moves off slow sources.

**How it showed.** At 80% of the peak, on nodes with one core, write p99 in catch-up was twice that of dc4230ee, and writes were refused.

**Cause.** A puller inferred from its own waits which source had capacity. Busy sources saturate in turn, so transfers moved to a follower that was just as busy, where each costs twice as much.
Each response of 1 MiB also held the source's only processor for 5 to 12 ms.

**Fix.** A source says in each result whether its writes are late while it has no spare capacity. For 10 s it then gets requests of 96 KiB and no transfers of other sources. That replaces the puller's count of saturated sources.

**Test.** `TestSourceIsBusyWhileItsWritesAreLate`, `TestSourcesThatAreBusyInTurnKeepTheirTransfers`, `TestBusySourceKeepsNoTransfersOfSlowLeader` and `TestBusySourceGetsSmallRequests`.

**Measurements.** `bench/catch-up.py --rate 48000 --sync-seconds 15 --cut-seconds 25 --timeout-seconds 35` ran on tmpfs, with four clusters side by side on 32 cores, in three rounds that alternated with dc4230ee.
The figures are write p99 in catch-up in ms, and an asterisk marks a run with refused writes. In the rounds in parentheses the host was overloaded, and sync p99 was 160 to 420 ms on dc4230ee and 57 to 91 ms on the variants.
In all others, it was 52 to 94 ms on dc4230ee and 43 to 82 ms on the variants.

| First series, each change alone | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| dc4230ee | (924\*, 531\*, 801\*, 809\*) | 199, 161, 151, 204 | 181, 153, 159, 205 |
| Before the fix | 398\*, 398\* | 240\*, 425\* | 323, 231 |
| No moves | 334\*, 210 | 161\*, 221\* | 189, 243 |
| Requests of 256 KiB | 285, 403 | 178, 206 | 307, 188 |
| No required rate after 12 s. It left 380 to 1,330 MB of the backlog, instead of at most 90 | 371\*, 503\* | 285, 448 | 153, 173\* |

| Second series, with the source's flag | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| dc4230ee | (969\*, 782\*, 1,190\*, 1,177\*) | 195, 247, 237\*, 207 | 219, 176, 171, 166 |
| Requests of 256 KiB | (849\*, 340\*) | 326, 233 | 126, 202 |
| **Requests of 96 KiB** | (343\*, 307) | 161, 209 | 123, 226 |
| 256 KiB, also if the source then falls behind | (672\*, 322) | 175, 274 | 128, 159 |
| The same, with every source counted as busy | (313, 215) | 214, 205 | 170, 134 |

The chosen variant has the p99 of dc4230ee again, within the spread of these few runs. Its multiples of the sync p99 are 2.9, 4.5, 2.5 and 3.9, against 2.7 to 3.9 on dc4230ee, so the promise of 2 is still broken at this load.

**Cost.** Before `upgrade finalize` no source sends the flag, so pullers then move no transfers, as in dc4230ee. After 35 s, 100 to 600 MB of the backlog remained, against 90 to 530 on dc4230ee.
