# A blocked wide transaction kept its node's turn

- **Found by** a model-run independent test of dc4230ee.
- **How it showed.** One client repeated a settlement that named a shard without a majority. All settlements on healthy shards of that node timed out.
- **Cause.** The first wide request kept the turn while it only probed that shard, and each retry extended it. One that waited for an undecided key did the same.
- **Fix.** A request that waits for an outage or a lock gives up its turn, and queues again once its first shards have voted. If it has sent all prepares, it is aborted first. See the [design](../design/lock-waits.md).
- **Tests.** `TestBlockedWideTransactionsDelayNoOthers`, `TestRandomStalledIntents`.
