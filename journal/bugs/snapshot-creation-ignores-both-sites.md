# Snapshot creation ignored the requirement of both sites

**Found by** an independent test of the clients (model-labelled).

**How it showed.** Behind a cut link, `POST /v1/snapshot` with `Twinkv-Require-Both-Sites: true` returned a token whose snapshot had single-site writes.

**Cause.** The client did not send the flag with that query, and the coordinator did not read it.

**Fix.** Outside sync, the coordinator refuses the request while the floor is stale, and otherwise answers once the floor has reached the snapshot. An earlier coordinator ignores the flag, so the client
fails with `secondary_unavailable` if an answer from outside sync lacks `BothSites`.

**Elsewhere.** `FindSnapshot` sends no flag either. It returns no data, and each read of its result checks both sites.

**Tests.** `TestBothSitesSnapshotCreationWaitsForFloor` and `TestCreateSnapshotRequiresBothSites`.

**Cost.** Outside sync, such a creation waits up to 2 s, and fails while the leader of shard 0 has an earlier binary. Proxies and Go clients of earlier releases keep the fault.
