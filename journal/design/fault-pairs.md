# Pairs of faults

**Problem.** Each single fault had a test, but ordinary pairs stopped writes without telling the operator what to do.

`test/sim/pairs` runs 10 faults in every order, 0, 1 and 10 s apart. Both hit voters of one shard. If a write fails, a simulated operator runs the first command that the
status prints, with exactly its arguments. The expected results are parsed from the manual's table, so the two cannot differ.

| Run | Cases of 300 that failed writes without a printed command |
|---|---|
| The first, with the new planned stop | 72: 57 with a full disk, 6 with a lost controller quorum and a link fault, and 9 with a lost majority |
| After the fixes for those | 0. 15 need `dr recover` or `dr recover-controllers` |

One of them was unknown: if the controllers lose their quorum during a link drop of 3 s, writes still fail after the link returns, because nodes attach to each other
again only with a commit of the controllers.

All 300 cases take 5.4 core-minutes. The default run has the 155 with a gap of 1 s or, in one order, 0 s, and takes 2.7. A cell that names a command also accepts no failure,
because a change of a few milliseconds can decide that.

Two things are outside the matrix. A switchover of 4 shards ends within 1 s, so a separate test injects each fault while its shards move. And `dr recover` behind a cut link is
refused until the secondary's leases have expired, a second or two after the status first prints it; only the sample on real processes showed that.
