# A forced recovery dropped the entries of a running third voter

**Found by** a model-run independent test of the journal's open limits.

**How it showed.** Behind a cut link, `dr recover` dropped acknowledged writes of shards whose third voter was running.

**Cause.** No recovery chose a log-only replica.

**Fix.** If its entries connect to the best replica with data, the recovery makes both the voters. The third voter is elected, sends its entries and hands
over. Otherwise the report names it among the missing members. On real processes, with one primary node down, a cut link, and then the loss of the
leader and the secondary voter, the released binary dropped 38 of 200 writes and this one none.

The case that was first reported, the loss of both primary replicas at once, needed [another fix](third-voter-frees-outage-writes.md).

**Elsewhere.** An import refuses without a confirmation; see bug-import-counts-superseded-stores.md.

**Test.** `TestRecoveryKeepsWritesOfThirdVoter` and `TestRecoveryChoosesLogOnlyReplicaOnlyIfItsEntriesConnect`.

**Cost.** Such a shard serves only once its replica with data has received those entries.
