# A leader outside the layout was never found or repaired

- **Found by** a model-run independent test of the core.
- **Symptom.** In a long link outage, two partner nodes died 10 s apart. About 8% of the puts failed from then on, although every shard had a leader, and the repair stopped.
- **Cause.** The shard's majority was two third voters, which no layout names. The router asked only the layout's nodes. The planner inferred a majority from the
  layout's nodes too, and from whether one of them led any shard with a third voter.
- **Fix.** The planner takes the shards that the leaders report as served, and that inference is deleted. While both primary nodes of a layout are suspected, the router also
  asks the other nodes of that site, any of which can host a third voter, for the leader and for snapshot reads. It connects to them in the background, so no call waits for one after the loss of the site.
- **Elsewhere.** [Backups had the same mistake](restore-misses-leader-outside-layout.md). A client retries until the repair, 35 s after the first failure, if other
  moves have changed the list of hosts entirely.
- **Tests.** `TestRouterFindsLeaderOutsideLayout`, `TestRouterFindsSnapshotOutsideLayout`, `TestShardWithLeaderOutsideLayoutIsRepaired`.
- **Cost.** Up to six more connections for each such layout. The controller leader reads the lists of served shards four times a second.
