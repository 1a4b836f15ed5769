# Five mutations survived their tests

**Found by** `test/mutation/run`. Each cause was in a test, and the product is unchanged.

| Mutation | Cause | Fix |
|---|---|---|
| `announced-retirement`, `removed-learner` | With some seeds, the old leader removed the learner before it was killed. | `TestUninformedLeaderDoesNotPromoteRemovedLearner` keeps that leader uninformed, forces the election's result, and asserts the members. |
| `floor-stalled-node` | The test relied on a node's return before the floor passed it. | `TestExhaustedDiskDoesNotStopFloor` holds the floor until that return. |
| `snapshot-only-commit` | Nodes store commit indexes every 100 ms, so the scenario did not need the mechanism. A lost commit message still does. | `TestRestartedSecondarySiteServesSnapshotAboveCommitIndex` drops that message. |
| `expiry-starts-async` | The test read a key that it had not written. | `TestKeyExpiresInIdleShardWithoutSecondaryReplicas` counts the keys with a `ttl` before and after. |
