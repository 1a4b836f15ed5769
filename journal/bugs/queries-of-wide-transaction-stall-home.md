# Two transactions across thousands of shards stall the cluster

- **Found by** a model-run independent test.
- **Symptom.** With 20,000 shards, two clients sent transactions of 10,000 additions and 10,000 conditions. A node counted as down, thousands of leaderships moved, and unrelated puts failed after 8.1 s.
- **Cause.** Each shard with an old intent queries the home every 250 ms, and each answer decoded the whole list of votes. For 12,600 shards one round took the event loop longer than that interval.
- **Fix.** The home's table indexes a long list of votes at its first query. In one run on a busy machine, all 56 transactions then succeeded, and the slowest put took 0.7 s.
- **Test.** `TestQueryDoesNotDecodeAllVotes`.
- **Cost.** One map for each wide decision that is queried, until it is forgotten.
