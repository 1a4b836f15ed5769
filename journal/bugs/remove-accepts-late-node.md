# `node remove` accepted the late node that had a shard's last writes

- **Found by** a model-labelled reading, in the search for [other mistakes like that of `dr readmit`](readmit-ignores-disconnected-node.md). A run on real processes confirmed it.
- **Symptom.** Both secondary nodes of a shard missed a promotion. The one with the last writes returned, and `node drain` and `node remove` accepted it without a confirmation of data loss.
  `dr readmit` of the other then dropped 50 of 51 acknowledged writes, although the first still ran.
- **Cause.** A node that is up, is in no layout and reports no replica skipped every check. A late node has its replicas in a quarantined store, which a removed node cannot offer.
- **Fix.** While a shard has no layout, the removal or retirement of a late node needs `--confirm-data-loss`. That already held for one that is down.
- **Elsewhere.** `node purge` and `node rebuild` refuse while any shard is unavailable. Other quarantined stores are read by `dr import` and `dr reconcile` from their directories, which a removal leaves unchanged.
- **Test.** sim: `TestLateNodeIsNotRemovedWhileShardIsUnavailable`.
- **Cost.** The refusal also covers a late node that has none of the unavailable shards.
