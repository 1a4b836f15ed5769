# `top` attributed a transfer to its home shard

- **Found by** a model-run independent test.
- **Symptom.** Beside multi-tag transactions, the hottest key had a wrong shard, and its own shard was not listed.
- **Cause.** A sample took the request's shard, which for such a transaction is the home.
- **Fix.** The sample takes the shard of its random key. Its weight is the inverse of the probability of that shard, so a transaction counts once for each shard that it writes, and once for the node.
- **Test.** `TestMultiTagTransactionCountsForEachWrittenShard`, and the mutation `hotspot-written-shard`.
- **Cost.** One hash for each write of a sampled multi-tag transaction.

**A regression.** The row then had the node of the home. A model-run test found that. It now has the leader of its shard, or the first node of the layout that answers (`TestTopNamesLeaderOfHotShardBesideTransfers`).
