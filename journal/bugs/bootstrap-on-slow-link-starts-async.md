# Creating many shards on a slow link started async

- **Found by** [model-run repeats of a catch-up](async-on-thin-link-or-short-drop.md): 9 of 10 runs with 10,000 shards on 10 Mbit/s.
- **Symptom.** In one more run, async started 5 s after the creation, with 9,509 blocked shards. Sync-recover followed 10 s later.
- **Cause.** All shards elect their first leader at once. They sent over 9 MiB each way, which filled the link for 8 s. Each leader's first entry waited behind that, and counted as a stalled write.
- **Fix.** A shard that has never committed is not blocked for a minute, while it reaches a voter in the other site and no request waits for it. A request ends that at once, so the bound on its stall is unchanged.
- **Real processes.** Six nodes, 10,000 shards and 10 Mbit/s: async in 2 of 2 runs before, and in 0 of 3 after.
- **Tests.** sim: `TestBootstrapOnSlowLinkStaysInSync`, `TestNewShardWithoutFirstCommitStartsAsync`.
- **Cost.** An idle new cluster whose link passes only heartbeats starts async a minute later.
- **Elsewhere.** The elections after a restart or a failover keep the short limit: their shards have clients, and can have uncommitted writes.
