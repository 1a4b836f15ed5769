# A forced recovery dropped the entries of a running third voter

**Found by** a model-run independent test of the journal's open limits.

**How it showed.** Behind a cut link, `dr recover` dropped acknowledged writes of shards whose third voter was running.

**Cause.** No recovery chose a log-only replica.

**Fix.** If its entries connect to the best replica with data, the recovery makes both the voters. The third voter is elected, sends its entries and hands
over. Otherwise the report names it among the missing members. On real processes, with one primary node down, a cut link, and then the loss of the
leader and the secondary voter, the released binary dropped 38 of 200 writes and this one none.

The case that was first reported, the loss of both primary replicas at once, still drops its async writes. Its third voter does not hold them: it frees
each entry that both primary replicas have. In a simulation of that case its log started at index 307 with an empty archive, and the secondary's
ended at index 3. Keeping the whole outage would not suffice either, because the voter joins some seconds after the cut.
The freed entries can remain in its log files until those are reused: a run on real processes found all 15 dropped keys there.

**Elsewhere.** An import refuses without a confirmation; see bug-import-counts-superseded-stores.md.

**Test.** `TestRecoveryKeepsWritesOfThirdVoter` and `TestRecoveryChoosesLogOnlyReplicaOnlyIfItsEntriesConnect`.

**Cost.** Such a shard serves only once its replica with data has received those entries.
